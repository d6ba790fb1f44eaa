package cli

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/ledger"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestNodeUpdateCopiesNoAddressOfAnotherDirectory(t *testing.T) {
	buildRegistration := func(address string, sequence uint64, keys ledger.NodeKeys) *pb.NodeRegistration {
		node, err := governance.DecodeRegistration(ledger.RequestRegistration(protocol.NewChain("test"), &pb.NodeRegistration{Address: address, Sequence: sequence}, keys))
		require.NoError(t, err)
		return node
	}
	own, staged, foreign := nodedir.GenerateKeys(true), nodedir.GenerateKeys(true), nodedir.GenerateKeys(true)
	partlyStaged, partlyForeign := own, own
	partlyStaged.Consensus, partlyForeign.Consensus = staged.Consensus, foreign.Consensus
	for _, test := range []struct {
		current, pending ledger.NodeKeys
		expectedAddress  string
	}{{own, staged, "pending"}, {own, partlyStaged, "pending"}, {foreign, own, "pending"}, {own, foreign, "current"}, {own, partlyForeign, "current"}} {
		command := newNodeUpdateCommand()
		command.SetErr(io.Discard)
		base, err := selectBaseRegistration(command, buildRegistration("current", 1, test.current), buildRegistration("pending", 2, test.pending), own, staged)
		require.NoError(t, err)
		require.Equal(t, test.expectedAddress, base.Address)
		require.EqualValues(t, 2, base.Sequence)
	}

	for flag, isValidator := range map[string]bool{"consensus-address": true, "runtimes": false} {
		command, current := newNodeUpdateCommand(), buildRegistration("current", 1, nodedir.GenerateKeys(isValidator))
		keys := nodedir.GenerateKeys(isValidator)
		for _, name := range []string{"address", flag} {
			_, err := selectBaseRegistration(command, current, nil, keys)
			require.ErrorContains(t, err, "give --address and --"+flag)
			require.NoError(t, command.Flags().Set(name, "value"))
		}
		_, err := selectBaseRegistration(command, current, nil, keys)
		require.NoError(t, err)
	}
}
