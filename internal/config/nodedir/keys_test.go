package nodedir

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStagedKeysReplaceOnlyTheirKindAndOnlyOnPromotion(t *testing.T) {
	path, original := t.TempDir(), GenerateKeys(true)
	require.NoError(t, writeKeys(path, original))
	require.ErrorContains(t, StageKey(path, "operator"), `no key of kind="operator"`)
	require.NoError(t, StageKey(path, "consensus"))
	next, err := ReadNextKeys(path)
	require.NoError(t, err)
	require.Equal(t, original.Node, next.Node)
	require.NotEqual(t, original.Consensus, next.Consensus)

	require.NoError(t, StageKey(path, "consensus"), "a second request must keep the key of the first")
	current, err := ReadKeys(path)
	require.NoError(t, err)
	require.Equal(t, original, current)

	require.NoError(t, PromoteKeys(path))
	current, err = ReadKeys(path)
	require.NoError(t, err)
	require.Equal(t, next, current)
	require.Empty(t, ListStagedKeys(path))
}
