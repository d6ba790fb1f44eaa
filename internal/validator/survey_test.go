package validator

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestValidatorWaitsUntilItsClockReachesMinEvidenceTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		v := &validator{directory: &nodedir.Directory{Genesis: &pb.Genesis{}}, logger: slog.New(slog.NewTextHandler(&log, nil))}
		minTime := time.Now().Add(time.Minute)
		v.directory.Config.Validator.MinEvidenceTimeUnixSeconds = minTime.Unix()
		require.NoError(t, v.waitForStartTime(t.Context()))
		require.WithinRange(t, time.Now(), minTime, minTime.Add(surveyInterval))
		require.Contains(t, log.String(), "waiting for min_evidence_time_unix_s")
	})
}
