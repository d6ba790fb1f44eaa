package cpuload

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadTimesCountsBusyAndIdleTime(t *testing.T) {
	times, err := ReadTimes()
	require.NoError(t, err)
	require.Positive(t, times.Busy)
	require.Greater(t, times.Total, times.Busy)
}
