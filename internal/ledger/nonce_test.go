package ledger_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func (f *fixture) signNonce(node string, consensusKey *protocol.PrivateKey) []byte {
	return f.signNonceWithKeys(node, ledger.NodeKeys{Node: f.NodeKeys[node].Node, Consensus: consensusKey})
}

func (f *fixture) signNonceWithKeys(node string, keys ledger.NodeKeys) []byte {
	status := &pb.NodeStatus{}
	f.ReadRow(protocol.TableStatuses.Key(node), status)
	statement := &pb.NodeStatement{Node: node, Sequence: status.GetStatement().GetSequence() + 1, Nonce: make([]byte, protocol.NonceSize)}
	signed := f.Chain.SignMessage(keys.Node, protocol.DomainStatement, ledger.SignNonce(f.Chain, statement, keys.Consensus))
	return protocol.Marshal(&pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Statement{Statement: signed}})
}

func (f *fixture) findKeyWithoutNonce(node string) []byte {
	key, err := ledger.FindKeyWithoutNonce(f.State, node)
	require.NoError(f.t, err)
	return key
}

func TestValidatorGetsPowerOnlyAfterItsNonce(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 3})
	f.enactProposal(f.buildValidatorAddition("v", "operator-4"))
	key := f.NodeKeys["v"].Consensus
	f.commitBlock(f.SignStatement("v", 1))
	f.requireInvalidBlock("invalid consensus_signature", f.signNonce("v", f.DeriveKey("other")))
	f.requireInvalidBlock("no key of the node awaits one", f.signNonce("validator-0", f.NodeKeys["validator-0"].Consensus))
	for range 2 {
		require.Empty(t, f.runToActivation().ValidatorUpdates)
		require.Equal(t, f.Validators, f.ReadSummary().Validators)
		require.Equal(t, key.PublicBytes(), f.findKeyWithoutNonce("v"))
	}
	require.Zero(t, f.ReadSummary().ValidatorSetChangeCount)

	f.commitBlock(f.signNonce("v", key))
	require.Nil(t, f.findKeyWithoutNonce("v"))
	require.Equal(t, []ledger.ValidatorUpdate{{ConsensusKey: key.Public(), Power: 1}}, f.runToActivation().ValidatorUpdates)
	require.EqualValues(t, 1, f.ReadSummary().ValidatorSetChangeCount)
}

func TestReplacedKeyLosesPowerEvenIfItsSuccessorHasNoNonce(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 2})
	oldKeys, newKeys := f.NodeKeys["validator-0"], f.DeriveValidatorKeys("new")
	f.commitBlock(f.signUpdate("validator-0", newKeys))
	require.Equal(t, []ledger.ValidatorUpdate{{ConsensusKey: oldKeys.Consensus.Public()}}, f.runToActivation().ValidatorUpdates)
	f.requireInvalidBlock("only 2 of 4 validators", f.signUpdate("validator-1", f.DeriveValidatorKeys("second")))

	f.NodeKeys["validator-0"] = newKeys
	f.commitBlock(f.signNonce("validator-0", newKeys.Consensus))
	require.Equal(t, []ledger.ValidatorUpdate{{ConsensusKey: newKeys.Consensus.Public(), Power: 1}}, f.runToActivation().ValidatorUpdates)
	require.EqualValues(t, 2, f.ReadSummary().ValidatorSetChangeCount)
}

func TestNewDirectoryRepeatsItsNonceWhileItsRotationIsPending(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 3})
	keys := f.DeriveValidatorKeys("moved")
	f.commitBlock(f.signUpdate("validator-0", keys))
	for range 2 {
		f.commitBlock(f.signNonceWithKeys("validator-0", keys))
		require.Nil(t, f.findKeyWithoutNonce("validator-0"))
	}
	f.requireInvalidBlock("invalid signature", f.signNonce("validator-0", keys.Consensus))
	require.Len(t, f.runToActivation().ValidatorUpdates, 2)
	f.requireInvalidBlock("no key of the node awaits one", f.signNonceWithKeys("validator-0", keys))
}

func TestOldDirectoryPublishesNoncesWhileItsRotationIsPending(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	f.BlockInterval = 5 * time.Second
	keys := f.DeriveValidatorKeys("moved")
	f.commitBlock(f.signUpdate("validator-0", keys))
	f.commitBlock(f.SignStatement("validator-0", 1))
	f.requireInvalidBlock("replaced node key", f.SignStatement("validator-0", 2))

	t.Log("an early statement stays in the pool, and does not exclude the new key's nonce")
	pool, early, proof := f.Ledger.NewPool(), f.SignStatement("validator-0", 2), f.signNonceWithKeys("validator-0", keys)
	f.fillPool(pool, early, proof)
	require.Equal(t, [][]byte{proof}, f.selectTransactions(math.MaxInt, pool.List()...))
	f.commitBlock()
	require.NoError(t, pool.Prune(f.State))
	require.Contains(t, pool.List(), early)
	f.commitBlock(early)
}

func TestProtocol2RefusesASecondConsensusSignature(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 2})
	keys := f.DeriveValidatorKeys("rotated")
	f.commitBlock(f.signUpdate("validator-0", keys))
	f.commitBlock(f.signNonce("validator-0", keys.Consensus))
	f.requireInvalidBlock("no key of the node awaits one", f.signNonce("validator-0", keys.Consensus))
}
