package governance

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSecondRotationKeepsTheUnpublishedBallot(t *testing.T) {
	members, _ := createFounders(t, "a")
	ballotPath := filepath.Join(t.TempDir(), "rotation.json")
	retiredPath, err := members[0].RotateKey(ballotPath)
	require.NoError(t, err)
	expected, err := os.ReadFile(ballotPath)
	require.NoError(t, err)

	_, err = members[0].RotateKey(ballotPath)
	require.ErrorContains(t, err, retiredPath)
	actual, err := os.ReadFile(ballotPath)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	require.NoError(t, os.Remove(retiredPath))
	_, err = members[0].RotateKey(ballotPath)
	require.NoError(t, err)
}
