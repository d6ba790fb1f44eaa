package ledger_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestInvalidRegistrationsAreRejected(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	keys := ledger.NodeKeys{Node: f.DeriveKey("new")}
	for expectedCause, edit := range map[string]func(*pb.NodeRegistration, *ledger.NodeKeys){
		"does not match":       func(node *pb.NodeRegistration, _ *ledger.NodeKeys) { node.Name = "../x" },
		"expected host:port":   func(node *pb.NodeRegistration, _ *ledger.NodeKeys) { node.Address = "127.0.0.1" },
		`name="other" is not`:  func(node *pb.NodeRegistration, _ *ledger.NodeKeys) { node.Runtimes = []string{"other"} },
		"belongs to operator":  func(node *pb.NodeRegistration, _ *ledger.NodeKeys) { node.Name = "compute-1" },
		"expected more than 1": func(node *pb.NodeRegistration, _ *ledger.NodeKeys) { node.Name = "compute-0" },
		"removes a validator":  func(node *pb.NodeRegistration, _ *ledger.NodeKeys) { node.Name = "validator-0" },
		"only governance adds": func(_ *pb.NodeRegistration, keys *ledger.NodeKeys) { *keys = f.DeriveValidatorKeys("new") },
		"is or was a key":      func(_ *pb.NodeRegistration, keys *ledger.NodeKeys) { *keys = f.NodeKeys["compute-0"] },
	} {
		node, keys := &pb.NodeRegistration{Name: "new", Operator: "operator-0", Sequence: 1, Address: "127.0.0.1:0"}, keys
		if edit(node, &keys); keys.Consensus != nil {
			node.Validator = &pb.ValidatorKeys{ConsensusAddress: node.Address}
		}
		f.requireInvalidBlock(expectedCause, f.SignRegistration(node, keys))
	}
	f.requireInvalidBlock("invalid signature", flipLastBit(f.signUpdate("compute-0", keys)))
	f.requireInvalidBlock("possession of beacon_key", flipLastBit(f.signUpdate("validator-0", f.DeriveValidatorKeys("new"))))
}

func TestValidatorKeysChangeAtTheActivationAndOneAtATime(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 3})
	oldKeys, newKeys := f.NodeKeys["validator-0"], f.DeriveValidatorKeys("new")
	f.commitBlock(f.signUpdate("validator-0", newKeys))
	f.requireInvalidBlock("only 2 of 4 validators", f.signUpdate("validator-1", f.DeriveValidatorKeys("second")))
	require.True(t, oldKeys.MatchRegistration(f.readRegistry().Nodes["validator-0"].Registration))

	f.commitBlock(f.signNonceWithKeys("validator-0", newKeys))
	f.Validators = f.Validators[:2]
	expected := []ledger.ValidatorUpdate{{ConsensusKey: oldKeys.Consensus.Public()}, {ConsensusKey: newKeys.Consensus.Public(), Power: 1}}
	require.Equal(t, expected, f.runToActivation().ValidatorUpdates)
	f.requireInvalidBlock("invalid signature", f.SignStatement("validator-0", 2))
	f.requireInvalidBlock("is or was a key", f.signUpdate("validator-0", oldKeys))
	f.NodeKeys["validator-0"] = newKeys
	f.advanceEpoch()
}

func TestRemovedNodeCannotBeRestoredByReplay(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	registration := f.signUpdate("compute-0", f.NodeKeys["compute-0"])
	f.commitBlock(registration)
	f.commitBlock(f.SignBallot("operator-0", f.buildProposal(f.parseAction(`"remove_node": "compute-0"`))))
	f.requireInvalidBlock("is or was a key", registration)
}

func TestChangesOfAnOperatorAreBoundedPerEpoch(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	for range protocol.MaxChangesPerEpoch {
		f.commitBlock(f.signUpdate("compute-0", f.NodeKeys["compute-0"]))
	}
	f.requireInvalidBlock("max_changes_per_epoch", f.signUpdate("compute-0", f.NodeKeys["compute-0"]))
	f.advanceEpoch()
	f.commitBlock(f.signUpdate("compute-0", f.NodeKeys["compute-0"]))
}

func TestStatementsAreSequential(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	first, second := f.SignStatement("compute-0", 1), f.SignStatement("compute-0", 2)
	f.requireInvalidBlock("expected 1", second)
	f.requireInvalidBlock("already has a statement", first, second)
	f.commitBlock(first)
	f.requireInvalidBlock("expected 2", first)
	f.commitBlock(second)
}

func TestInvalidGenesisIsRejected(t *testing.T) {
	for expectedCause, edit := range map[string]func(*pb.Genesis){
		"validator_count=3":       func(genesis *pb.Genesis) { genesis.Nodes = genesis.Nodes[1:] },
		"invalid signature":       func(genesis *pb.Genesis) { genesis.ChainId = "other" },
		"duplicate name":          func(genesis *pb.Genesis) { genesis.Nodes[5] = genesis.Nodes[4] },
		"is or was a key":         func(genesis *pb.Genesis) { genesis.Operators[1].PublicKey = genesis.Operators[0].PublicKey },
		"epoch_duration_ms=0":     func(genesis *pb.Genesis) { genesis.Parameters = nil },
		"backup_size=62":          func(genesis *pb.Genesis) { genesis.Runtimes[0].BackupSize = 62 },
		"signature_count=1":       func(genesis *pb.Genesis) { genesis.OperatorSignatures = make([][]byte, 1) },
		"has not signed genesis_": func(genesis *pb.Genesis) { genesis.OperatorSignatures = make([][]byte, 6) },
	} {
		genesis := ledgertest.NewNetwork(ledgertest.Config{}).Genesis
		edit(genesis)
		require.ErrorContains(t, ledger.ValidateGenesis(genesis), expectedCause)
	}
	concentrated := ledgertest.NewNetwork(ledgertest.Config{ValidatorCount: 6, OperatorCount: 5})
	require.ErrorContains(t, ledger.ValidateGenesis(concentrated.Genesis), "holds 2 of 6 validators")
}

func TestEverySequenceHasASuccessor(t *testing.T) {
	signSequence := func(f *fixture, sequence uint64) []byte {
		node := f.readRegistry().Nodes["compute-0"].Registration
		node.Sequence = sequence
		return f.SignRegistration(node, f.NodeKeys["compute-0"])
	}
	for _, sequence := range []uint64{1 << 47, 1<<63 - 1, 1 << 63, math.MaxUint64} {
		f := newFixture(t, ledgertest.Config{ProtocolVersion: 1})
		old := signSequence(f, 2)
		f.commitBlock(old, signSequence(f, sequence))
		f.upgradeProtocol()
		for range 3 {
			f.requireInvalidBlock("expected more than", old)
			f.requireInvalidBlock("expected a time", signSequence(f, math.MaxUint64))
			sequence = ledger.ComputeNextSequence(sequence, f.Time)
			f.commitBlock(signSequence(f, sequence))
		}
	}
}

func TestKeysOfSmallOrderAreRefused(t *testing.T) {
	// The identity point as R and zero as S sign any message for such a key.
	weakKey, signature := make([]byte, protocol.PublicKeySize), make([]byte, protocol.SignatureSize)
	signature[0] = 1
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 1})
	signWeakUpdate := func(edit func(*pb.NodeRegistration, *pb.SignedRegistration)) []byte {
		node, keys, weak := f.readRegistry().Nodes["validator-0"].Registration, f.NodeKeys["validator-0"], &pb.SignedRegistration{}
		node.Sequence++
		edit(node, weak)
		hash := f.Chain.Hash(protocol.DomainRegistration, protocol.Marshal(node))
		signed := &pb.SignedRegistration{
			Body: protocol.Marshal(node), OperatorSignature: f.OperatorKeys["operator-0"].Sign(hash),
			NodeSignature: keys.Node.Sign(hash), ConsensusSignature: keys.Consensus.Sign(hash), BeaconKeyProof: keys.Beacon.ProvePossession(hash),
		}
		proto.Merge(signed, weak)
		return protocol.Marshal(&pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Registration{Registration: signed}})
	}
	creation := f.buildRuntimeCreation("new", f.Operators...)
	creation.GetCreateRuntime().Admins = [][]byte{weakKey}
	member := &pb.Contribution{Operator: &pb.Operator{Name: "new", Region: "region-0", PublicKey: weakKey}}
	admission := &pb.GovernanceAction{Kind: &pb.GovernanceAction_AdmitMember{AdmitMember: &pb.Signed{Body: protocol.Marshal(member), Signature: signature}}}
	upgraded := f.forkChain(t)
	upgraded.upgradeProtocol()
	for field, transaction := range map[string][]byte{
		"admins":     f.SignBallot("operator-0", f.buildProposal(creation)),
		"public_key": f.SignBallot("operator-0", f.buildProposal(admission)),
		"node_key": signWeakUpdate(func(node *pb.NodeRegistration, signed *pb.SignedRegistration) {
			node.NodeKey = weakKey
			signed.NodeSignature = signature
		}),
		"consensus_key": signWeakUpdate(func(node *pb.NodeRegistration, signed *pb.SignedRegistration) {
			node.Validator.ConsensusKey = weakKey
			signed.ConsensusSignature = signature
		}),
	} {
		f.forkChain(t).commitBlock(transaction)
		upgraded.requireInvalidBlock(protocol.CheckPublicKey(field, weakKey).Error(), transaction)
	}
}

func TestMemberAloneCannotReplaceItsSuspendedNode(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	f.commitBlock(f.signNewComputeNode("spare", "operator-5"))
	f.enactProposal(f.parseAction(`"suspend_node": "compute-5"`))
	f.commitBlock(f.signOwnRemoval("operator-5", "compute-5"))
	require.True(t, f.readRegistry().Nodes["compute-5"].GetSuspended())

	replacement := f.signNewComputeNode("replacement", "operator-5", "kv")
	f.requireInvalidBlock(`suspended node="compute-5"`, replacement)
	spare := f.readRegistry().Nodes["spare"].Registration
	spare.Sequence++
	spare.Runtimes = []string{"kv"}
	f.requireInvalidBlock(`suspended node="compute-5"`, f.SignRegistration(spare, f.NodeKeys["spare"]))
	f.commitBlock(f.signNewComputeNode("other", "operator-4", "kv"))

	f.enactProposal(f.parseAction(`"remove_node": "compute-5"`))
	f.commitBlock(replacement)
}
