package nodedir

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMinEvidenceTimeIsValidWhateverTheClock(t *testing.T) {
	config := DefaultConfig()
	config.Name, config.Validator.MinEvidenceTimeUnixSeconds = "node", time.Now().Add(time.Hour).Unix()
	require.NoError(t, config.validate())
	config.Validator.MinEvidenceTimeUnixSeconds = time.Now().UnixMilli()
	require.ErrorContains(t, config.validate(), "validator.min_evidence_time_unix_s")
}
