package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
	f := newFixture(t, ledgertest.Config{})
	oldKeys, newKeys := f.NodeKeys["validator-0"], f.DeriveValidatorKeys("new")
	f.commitBlock(f.signUpdate("validator-0", newKeys))
	f.requireInvalidBlock("only 2 of 4 validators", f.signUpdate("validator-1", f.DeriveValidatorKeys("second")))
	require.True(t, oldKeys.MatchRegistration(f.readRegistry().Nodes["validator-0"].Registration))

	f.commitBlock(f.signNonce("validator-0", newKeys.Consensus))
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
