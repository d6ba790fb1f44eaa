package ledger_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func (f *fixture) signLargestStatement(node string) []byte {
	status := &pb.NodeStatus{}
	f.ReadRow(protocol.TableStatuses.Key(node), status)
	signed := f.Chain.SignMessage(f.NodeKeys[node].Node, protocol.DomainStatement, &pb.NodeStatement{
		Node: node, Sequence: status.GetStatement().GetSequence() + 1, Nonce: make([]byte, protocol.NonceSize),
		CompiledWasmHashes: slices.Repeat([][]byte{make([]byte, protocol.HashSize)}, protocol.MaxCompiledModules),
	})
	return protocol.Marshal(&pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Statement{Statement: signed}})
}

func (f *fixture) addNodes(operator string, nodeCount int) (nodes []string) {
	nodes = ledgertest.GenerateNames("extra", nodeCount)
	for _, name := range nodes {
		f.commitBlock(f.signNewComputeNode(name, operator))
	}
	return nodes
}

// signKeyChanges returns registrations of one node, each of which makes the ledger check all its runtimes.
func (f *fixture) signKeyChanges(count int, runtimes ...string) (transactions [][]byte) {
	for index := range uint64(count) {
		node := &pb.NodeRegistration{Name: "extra", Operator: "operator-0", Address: "127.0.0.1:0", Runtimes: runtimes, Sequence: index}
		transactions = append(transactions, f.SignRegistration(node, ledger.NodeKeys{Node: f.DeriveKey(fmt.Sprint(index))}))
	}
	return transactions
}

// Each flood is a list of correctly signed transactions of one kind, and must exceed that kind's budget.
var floods = map[string]func(f *fixture) [][]byte{
	"commitment": func(f *fixture) [][]byte {
		return f.buildChain("kv", f.getCommittee(), protocol.MaxPooledRounds, "round")
	},
	"evidence": func(f *fixture) [][]byte {
		return [][]byte{f.SignEvidence(f.getCommittee(), f.finalizeRound(), 4), f.SignEvidence(f.getCommittee(), f.finalizeRound(), 4)}
	},
	"statement": func(f *fixture) (transactions [][]byte) {
		for _, node := range f.addNodes("operator-0", 20) {
			transactions = append(transactions, f.signLargestStatement(node))
		}
		return transactions
	},
	"dealing": func(f *fixture) [][]byte {
		return append(f.buildBeaconTransactions("validator-0"), f.buildBeaconTransactions("validator-0")...)
	},
	"reveal": func(f *fixture) [][]byte {
		f.runToPhase(phaseRevealing)
		return append(f.buildBeaconTransactions("validator-0"), f.buildBeaconTransactions("validator-0")...)
	},
	"registration": func(f *fixture) [][]byte { return f.signKeyChanges(200, "kv") },
	"ballot": func(f *fixture) (transactions [][]byte) {
		for _, node := range f.addNodes("operator-0", 100) {
			transactions = append(transactions, f.signOwnRemoval("operator-0", node))
		}
		return transactions
	},
	"version_marker": func(f *fixture) [][]byte {
		*f = *newFixture(f.t, ledgertest.Config{ProtocolVersion: 1})
		f.runToHalt()
		return [][]byte{encodeMarker(2), encodeMarker(2)}
	},
}

func TestEveryKindOfTransactionHasABudgetThatEndsAFlood(t *testing.T) {
	kinds := (&pb.LedgerTransaction{}).ProtoReflect().Descriptor().Fields()
	for index := range kinds.Len() {
		kind := string(kinds.Get(index).Name())
		t.Run(kind, func(t *testing.T) {
			require.True(t, ledger.HasBudget(kind))
			require.Contains(t, floods, kind)
			f := newFixture(t, ledgertest.Config{})
			f.commitBlock()
			flood := floods[kind](f)
			admittedCount := len(f.selectTransactions(math.MaxInt, flood...))
			require.Positive(t, admittedCount)
			require.Less(t, admittedCount, len(flood))
			f.requireInvalidBlock("", flood[:admittedCount+1]...)
		})
	}
}

func TestStatementsOfAllNodesOfAnOperatorShareOneQuota(t *testing.T) {
	const blockCount = 100
	f := newFixture(t, ledgertest.Config{})
	nodes := f.addNodes("operator-0", 64)
	f.BlockInterval = 200 * time.Millisecond
	pool := f.Ledger.NewPool()
	includedBytes := 0
	for index := range blockCount {
		for _, node := range nodes[index%32*2:][:2] {
			if _, err := pool.Add(f.State, f.signLargestStatement(node)); err != nil {
				require.ErrorContains(t, err, "max_pooled_operator_bytes")
			}
		}
		require.LessOrEqual(t, len(slices.Concat(pool.List()...)), protocol.MaxPooledOperatorBytes)
		selected := f.selectTransactions(protocol.MaxBlockBytes, pool.List()...)
		includedBytes += len(slices.Concat(selected...))
		f.commitBlock(append(selected, f.signVersions("compute-1", nil))...)
		require.NoError(t, pool.Prune(f.State))
	}
	expectedBytes := protocol.StatementBurstCost + blockCount*f.BlockInterval.Seconds()*protocol.StatementCostPerSecond
	require.InDelta(t, expectedBytes, includedBytes, float64(len(f.signLargestStatement(nodes[0]))))
	f.commitBlock(f.signOwnRemoval("operator-0", nodes[0]))
}

func TestChangesOfAnOperatorWaitForItsQuotaAndOthersDoNot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{OperatorCount: 6, ComputeNodeCount: 400})
	f.BlockInterval = time.Millisecond
	changes := f.signKeyChanges(protocol.MaxChangesPerEpoch)
	for len(f.selectTransactions(math.MaxInt, changes[0])) > 0 {
		f.commitBlock(changes[0])
		changes = changes[1:]
	}
	f.requireInvalidBlock(`operator="operator-0" has exhausted its change quota`, changes[0])
	f.commitBlock(f.signUpdate("compute-1", f.NodeKeys["compute-1"]))
	f.BlockInterval = time.Second
	f.commitBlock(changes[0])
}

// scanCounter counts the passes over tables, which dominate the cost of a change.
type scanCounter struct {
	store.Reader
	scanCount int
}

func (c *scanCounter) Scan(keys protocol.KeyRange, visit func(key, value []byte) bool) error {
	c.scanCount++
	return c.Reader.Scan(keys, visit)
}

func TestForgedChangeIsRejectedBeforeItIsApplied(t *testing.T) {
	for _, version := range []uint32{1, 2} {
		f := newFixture(t, ledgertest.Config{ProtocolVersion: version})
		f.OperatorKeys["operator-0"] = f.DeriveKey("forger")
		for _, forged := range [][]byte{f.signUpdate("compute-0", f.NodeKeys["compute-0"]), f.signOwnRemoval("operator-0", "compute-0")} {
			state := &scanCounter{Reader: f.State}
			_, err := f.Ledger.ApplyBlock(state, f.BuildBlock(forged))
			require.ErrorContains(t, err, "invalid signature")
			require.Zero(t, state.scanCount)
		}
	}
}

// BenchmarkChanges measures the costliest block of one operator's registrations. Its time should be
// near MaxBlockChangeCost microseconds.
func BenchmarkChanges(b *testing.B) {
	for _, version := range []uint32{1, 2} {
		b.Run(fmt.Sprint("protocol=", version), func(b *testing.B) {
			config := referenceConfig
			config.ProtocolVersion = version
			f := newFixture(b, config)
			f.declareReady(f.ComputeNodes...)
			changes := f.signKeyChanges(protocol.MaxChangesPerEpoch, config.Runtimes...)
			var invalid *ledger.InvalidBlockError
			for state := f.copyToStore(b); b.Loop(); {
				_, err := f.Ledger.ApplyBlock(state, f.BuildBlock(append(changes, nil)...))
				require.ErrorAs(b, err, &invalid)
			}
			b.ReportMetric(float64(invalid.TransactionIndex), "changes/op")
		})
	}
}
