package home

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/protocol"
)

func TestFirstAttemptIsForgottenOnlyWhenBothClocksAgree(t *testing.T) {
	h := &Home{Path: t.TempDir()}
	start := time.UnixMilli(1_800_000_000_000)
	later := start.Add(FirstAttemptRetention + time.Hour)
	recordAttempt := func(keyIndex byte, localTime, blockTime time.Time) time.Time {
		recorded, err := h.RecordFirstAttempt(protocol.Hash{0, keyIndex}, localTime, blockTime)
		require.NoError(t, err)
		return recorded
	}
	require.Equal(t, start, recordAttempt(1, start.Add(-FirstAttemptRetention), start))
	recordAttempt(2, later, start)
	recordAttempt(3, start, later)
	require.Equal(t, start, recordAttempt(1, later, later))
	recordAttempt(4, later, later)
	require.Equal(t, later, recordAttempt(1, later, later))
}
