package nodedir

import (
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachRetentionLimitHasItsOwnDefault(t *testing.T) {
	const week = 7 * 24 * time.Hour
	for settings, expected := range map[string]struct {
		duration time.Duration
		maxBytes uint64
	}{
		"":                           {week, 64 << 30},
		"receipt_retention_mib = 1":  {week, 1 << 20},
		"receipt_retention_mib = 0":  {week, math.MaxUint64},
		"receipt_retention = '168h'": {week, 64 << 30},
		"receipt_retention = '1h'\nreceipt_retention_mib = 1": {time.Hour, 1 << 20},
	} {
		path := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(path, configFileName), []byte("format_version = 1\nname = 'node'\n[compute]\n"+settings), 0o600))
		config, err := ReadConfig(path)
		require.NoError(t, err)
		require.Equal(t, expected.duration, config.Compute.ReceiptRetention.Duration, settings)
		require.Equal(t, expected.maxBytes, config.Compute.GetMaxReceiptBytes(), settings)
	}
}

func TestOnlyTheDefaultSizeLimitGrowsWithTheDisk(t *testing.T) {
	config := DefaultConfig().Compute
	require.EqualValues(t, 1<<40, config.SelectMaxReceiptBytes(1<<40))
	require.EqualValues(t, 64<<30, config.SelectMaxReceiptBytes(1<<30))
	config.ReceiptRetentionMiB = 1024
	require.EqualValues(t, 1<<30, config.SelectMaxReceiptBytes(1<<40))
}
