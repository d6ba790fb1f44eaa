package nodedir

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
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

	// A key that is staged after the request must not hold back the promotion of the requested one.
	require.NoError(t, StageKey(path, "beacon"))
	promotedCount, err := PromoteKeys(path, &pb.NodeRegistration{
		NodeKey:   next.Node.PublicBytes(),
		Validator: &pb.ValidatorKeys{ConsensusKey: next.Consensus.PublicBytes(), BeaconKey: next.Beacon.PublicBytes()},
	})
	require.NoError(t, err)
	require.Equal(t, 1, promotedCount)
	current, err = ReadKeys(path)
	require.NoError(t, err)
	require.Equal(t, next, current)
	require.Equal(t, []string{"beacon"}, ListStagedKeys(path))
}
