package state

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyARecentRetentionThatAppliesDeletesObjects(t *testing.T) {
	s := newStorage(Config{AwaitsRetention: true})
	require.EqualValues(t, math.MinInt64, s.getArchivePolicy().MinTimeUnixMs)
	blockTime := time.Now()
	for _, retention := range []Retention{
		{Duration: time.Hour, BlockTime: blockTime, IsArchive: true},
		{Duration: time.Hour, BlockTime: blockTime, IsFrozen: true},
		{Duration: time.Hour, BlockTime: blockTime.Add(-maxArchiveStatusAge)},
	} {
		s.SetRetention(retention)
		require.EqualValues(t, math.MinInt64, s.getArchivePolicy().MinTimeUnixMs, "%+v", retention)
	}
	s.SetRetention(Retention{Duration: time.Hour, BlockTime: blockTime})
	require.Equal(t, blockTime.Add(-time.Hour).UnixMilli(), s.getArchivePolicy().MinTimeUnixMs)
	require.False(t, s.getArchivePolicy().MovesSegments)
}
