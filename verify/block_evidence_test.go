package verify_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/verify"
)

func TestBlockEvidenceNeedsAQuorumWithOverAThirdOfTheTrustedKeys(t *testing.T) {
	chain := newTestChain(t, ledgertest.Config{})
	lightClient := newLightClient(t, chain.Genesis)
	former := lightClient.BuildBlockEvidence(chain.CommitBlock().Signed)
	require.NoError(t, lightClient.AddValidatorSetChanges([]*pb.ValidatorSetChange{chain.ReplaceValidators("a", 4)}))
	current := lightClient.BuildBlockEvidence(chain.CommitBlock().Signed)
	checkEvidence := func(evidence *pb.BlockEvidence, trustedKeys ...[]byte) error {
		return verify.CheckBlockEvidence(lightClient.Chain(), evidence, trustedKeys)
	}
	signerKey, otherKeys := current.ConsensusKeys[current.Block.Precommits[0].ValidatorIndex], former.ConsensusKeys

	require.NoError(t, checkEvidence(current, current.ConsensusKeys...))
	require.NoError(t, checkEvidence(current, signerKey, otherKeys[0]))
	require.ErrorContains(t, checkEvidence(current, signerKey, otherKeys[0], otherKeys[1]), "at most a third")
	require.ErrorContains(t, checkEvidence(former, current.ConsensusKeys...), "at most a third")
	for name, alter := range map[string]func(*pb.BlockEvidence){
		"height":    func(e *pb.BlockEvidence) { e.Block.Header.Height++ },
		"quorum":    func(e *pb.BlockEvidence) { e.Block.Precommits = e.Block.Precommits[:2] },
		"other set": func(e *pb.BlockEvidence) { e.ConsensusKeys = e.ConsensusKeys[:3] },
		"short key": func(e *pb.BlockEvidence) { e.ConsensusKeys[0] = nil },
		"no keys":   func(e *pb.BlockEvidence) { e.ConsensusKeys = nil },
		"no block":  func(e *pb.BlockEvidence) { e.Block = nil },
	} {
		altered := proto.CloneOf(current)
		alter(altered)
		require.Error(t, checkEvidence(altered, current.ConsensusKeys...), name)
	}
}
