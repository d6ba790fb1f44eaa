package ledger_test

import (
	"errors"
	"math"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

type recordedBlock struct {
	state  store.Reader
	block  ledger.Block
	result *ledger.Result
}

// recordHistory returns three epochs with every kind of transaction. Some names are prefixes of others.
func recordHistory(t testing.TB) (f *fixture, history []recordedBlock) {
	f = newGenesisFixture(t, ledgertest.Config{ValidatorCount: 7, ComputeNodeCount: 12, Runtimes: []string{"k", "kv", "kv.2"}})
	f.BlockInterval = 4 * time.Second
	proposeBlock := func(required ...[]byte) {
		block := f.BuildBlock(f.selectTransactions(math.MaxInt, append(f.buildBeaconTransactions(f.Validators...), required...)...)...)
		require.Subset(t, block.Transactions, required)
		state := f.State
		history = append(history, recordedBlock{state, block, f.commitBlock(block.Transactions...)})
	}
	var statements [][]byte
	for _, node := range f.ComputeNodes[2:] {
		statements = append(statements, f.SignStatement(node, 1, "k", "kv", "kv.2"))
	}
	proposeBlock(statements...)
	for f.ReadSummary().Epoch < 1 {
		proposeBlock()
	}
	proposeBlock(slices.Concat(f.buildChain("kv", f.getCommittee(), 2, "round"), f.buildChain("k", f.ReadCommittees("k").Current, 2, "round"))...)
	proposeBlock(f.SignEvidence(f.getCommittee(), f.ReadTip("kv"), 1), f.SignStatement("compute-1", 1, "kv"), f.signUpdate("validator-0", f.DeriveValidatorKeys("new")))
	for f.ReadSummary().BeaconPhase != phaseRevealing {
		proposeBlock()
	}
	ballots := f.signBallots(f.buildProposal(
		f.parseAction(`"reinstate_node": %q`, f.getCommittee().Members[1].Node),
		f.parseAction(`"remove_member": "operator-1"`),
		f.parseAction(`"retire_runtime": "k"`),
		f.buildValidatorAddition("added", "operator-10"),
	))
	proposeBlock(ballots...)
	proposeBlock(append(f.signProbeAnswers(f.ComputeNodes...), ballots[len(ballots)-1])...)
	proposeBlock(f.signNonce("added", f.NodeKeys["added"].Consensus))
	for f.ReadSummary().Epoch < 3 {
		proposeBlock()
	}
	return f, history
}

func TestReplayWithEmptyCachesGivesIdenticalResults(t *testing.T) {
	f, history := recordHistory(t)
	require.Contains(t, f.readRegistry().Nodes, "compute-11")
	for range 10 {
		replica, err := ledger.New(f.Genesis)
		require.NoError(t, err)
		for _, recorded := range slices.Backward(history) {
			result, err := replica.ApplyBlock(recorded.state, recorded.block)
			require.NoError(t, err)
			require.True(t, proto.Equal(recorded.result.WriteLog, result.WriteLog), "height=%d", recorded.block.Height)
			require.Equal(t, recorded.result.ValidatorUpdates, result.ValidatorUpdates)
		}
	}
}

// failingReader fails the one read that follows successCount others.
type failingReader struct {
	store.Reader
	successCount int
}

func (r *failingReader) Get(key []byte) ([]byte, bool, error) {
	if r.successCount--; r.successCount == -1 {
		return nil, false, syscall.EMFILE
	}
	return r.Reader.Get(key)
}

func (r *failingReader) Scan(keys protocol.KeyRange, visit func(key, value []byte) bool) error {
	if r.successCount--; r.successCount == -1 {
		return syscall.EMFILE
	}
	return r.Reader.Scan(keys, visit)
}

func TestFailedReadIsNeverAVerdict(t *testing.T) {
	t.Parallel()
	f, history := recordHistory(t)
	for _, recorded := range history {
		for successCount := 0; ; successCount++ {
			reader := &failingReader{recorded.state, successCount}
			_, err := f.Ledger.ApplyBlock(reader, recorded.block)
			if reader.successCount >= 0 {
				break
			}
			require.ErrorIs(t, err, syscall.EMFILE, "height=%d success_count=%d", recorded.block.Height, successCount)
			require.NotErrorAs(t, err, new(*ledger.InvalidBlockError))
		}
	}
}

func TestStateOfAnotherGenesisIsRefused(t *testing.T) {
	f, other := newFixture(t, ledgertest.Config{}), newFixture(t, ledgertest.Config{Seed: 1})
	_, err := f.Ledger.ApplyBlock(other.State, other.BuildBlock())
	require.ErrorContains(t, err, "another format version or genesis")
}

// requireConsistentVerdict checks that a transaction cannot stop a validator, and that proposing,
// pooling and applying agree about it.
func requireConsistentVerdict(t *testing.T, stateMachine *ledger.Ledger, recorded recordedBlock, transaction []byte) {
	recorded.block.Transactions = [][]byte{transaction}
	_, applyErr := stateMachine.ApplyBlock(recorded.state, recorded.block)
	_, isInvalid := errors.AsType[*ledger.InvalidBlockError](applyErr)
	_, poolErr := stateMachine.NewPool().Add(recorded.state, transaction)
	if !isInvalid {
		require.NoError(t, errors.Join(applyErr, poolErr))
	}
	selected, err := stateMachine.SelectTransactions(recorded.state, recorded.block, math.MaxInt)
	require.NoError(t, err)
	require.Equal(t, isInvalid, len(selected) == 0)
}

func FuzzTransaction(fuzzer *testing.F) {
	f, history := recordHistory(fuzzer)
	for index, recorded := range history {
		for _, transaction := range recorded.block.Transactions {
			fuzzer.Add(uint8(index), transaction)
		}
	}
	fuzzer.Fuzz(func(t *testing.T, index uint8, transaction []byte) {
		requireConsistentVerdict(t, f.Ledger, history[int(index)%len(history)], transaction)
	})
}

// FuzzProposal signs its input, so that mutations reach the rules behind the signature.
func FuzzProposal(fuzzer *testing.F) {
	f := newFixture(fuzzer, ledgertest.Config{ValidatorCount: 5})
	for _, action := range []*pb.GovernanceAction{
		f.buildValidatorAddition("added", "operator-5"), f.buildRuntimeCreation("new", f.Operators...), f.buildRuntimeUpgrade(4),
		f.buildMemberUpdate("operator-0", "region-0", f.DeriveKey("new")), f.parseAction(`"remove_member": "operator-1"`),
		f.parseAction(`"remove_node": "compute-0"`), f.parseAction(`"set_hosts": {"runtime": "kv"}`), f.parseAction(`"set_parameters": {}`),
	} {
		fuzzer.Add(protocol.Marshal(f.buildProposal(action)))
	}
	fuzzer.Fuzz(func(t *testing.T, encoded []byte) {
		if proposal := (&pb.GovernanceProposal{}); proto.Unmarshal(encoded, proposal) == nil {
			requireConsistentVerdict(t, f.Ledger, recordedBlock{state: f.State, block: f.BuildBlock()}, f.SignBallot("operator-0", proposal))
		}
	})
}
