package comet

import (
	"testing"

	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func BenchmarkVerifyFetchedBlock(b *testing.B) {
	c := newCluster(b, 100, 0)
	receiver := c.openProcess(c.nodes[0])
	defer receiver.close()
	state := receiver.engine.machine.GetState()
	block := must(state.MakeBlock(1, nil, &types.Commit{}, nil, state.Validators.Proposer.Address))
	parts := must(block.MakePartSet(types.BlockPartSizeBytes))
	commit := &types.Commit{Height: 1, BlockID: types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}}
	for index, n := range sortByAddress(c.nodes) {
		commit.Signatures = append(commit.Signatures, types.NewCommitSigAbsent())
		if index <= 2*len(c.nodes)/3 {
			key := convertPrivateKey(n.keys.Consensus)
			commit.Signatures[index] = types.CommitSig{BlockIDFlag: types.BlockIDFlagCommit, ValidatorAddress: key.PubKey().Address(), Timestamp: block.Time}
			commit.Signatures[index].Signature = must(key.Sign(commit.VoteSignBytes(testChainID, int32(index))))
		}
	}
	for b.Loop() {
		receiver.engine.verified.current, receiver.engine.verified.previous = nil, nil
		_, err := receiver.engine.pusher.verifyCandidate(state, committedBlock{block, parts, commit})
		require.NoError(b, err)
	}
}
