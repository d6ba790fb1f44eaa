package nodedir

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAKeyThatIsBeingRotatedMayBeDamaged(t *testing.T) {
	path, keys := t.TempDir(), GenerateKeys(true)
	require.NoError(t, writeKeys(path, keys))
	require.NoError(t, os.Truncate(getKeyPath(path, "beacon"), 0))
	_, err := ReadOwnKeys(path, []string{"node"})
	require.ErrorContains(t, err, beaconKeyFileName)
	keySets, err := ReadOwnKeys(path, []string{"beacon"})
	require.NoError(t, err)
	require.Len(t, keySets, 2)
	for _, own := range keySets {
		require.Equal(t, keys.Consensus.Public(), own.Consensus.Public())
	}
}

func TestDamagedKeyWithAnIntactSuccessorIsAccepted(t *testing.T) {
	path := t.TempDir()
	require.NoError(t, writeKeys(path, GenerateKeys(true)))
	require.NoError(t, os.Truncate(getKeyPath(path, "beacon"), 0))
	require.NoError(t, StageKey(path, "beacon"))
	_, err := ReadOwnKeys(path, nil)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(getKeyPath(path, "beacon")+stagedSuffix, 0))
	_, err = ReadOwnKeys(path, nil)
	require.ErrorContains(t, err, stagedSuffix)
}
