package ledger_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

var referenceConfig = ledgertest.Config{
	ValidatorCount: 100, ComputeNodeCount: 500, OperatorCount: 40,
	Runtimes: ledgertest.GenerateNames("runtime", 40), RuntimesPerNode: 2, PrimarySize: 7, BackupSize: 5,
}

// copyToStore returns the fixture's state in the store that validators use.
func (f *fixture) copyToStore(b *testing.B) *store.Version {
	database, err := store.Open(b.TempDir(), f.Chain, store.Options{})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, database.Close()) })
	log := &pb.WriteLog{}
	for _, row := range f.listRows(protocol.KeyRange{}) {
		log.Writes = append(log.Writes, &pb.Write{Key: row.Key, Value: row.Value})
	}
	version, err := database.AcquireLatest().Apply(log)
	require.NoError(b, err)
	require.NoError(b, database.Commit(version))
	return version
}

// BenchmarkBlock measures the consensus thread: applying a block and computing its application hash.
// The pool has verified every signature and proof before, except in the "unverified" cases.
func BenchmarkBlock(b *testing.B) {
	f := newFixture(b, referenceConfig)
	f.declareReady(f.ComputeNodes...)
	measureBlock := func(name string, isVerified bool, transactions [][]byte) {
		b.Run(name, func(b *testing.B) {
			state, block := f.copyToStore(b), f.BuildBlock(f.selectTransactions(math.MaxInt, transactions...)...)
			for b.Loop() {
				if !isVerified {
					f.Ledger.PurgeVerificationCache()
				}
				result, err := f.Ledger.ApplyBlock(state, block)
				require.NoError(b, err)
				next, err := state.Apply(result.WriteLog)
				require.NoError(b, err)
				next.Release()
			}
		})
	}
	var commitments [][]byte
	for index, runtime := range referenceConfig.Runtimes {
		commitments = append(commitments, f.buildChain(runtime, f.ReadCommittees(runtime).Current, (130+index)/40, "round")...)
	}
	measureBlock("empty", true, nil)
	measureBlock("130-commitments", true, commitments)
	measureBlock("130-commitments-unverified", false, commitments)
	b.Run("130-commitments-selection", func(b *testing.B) {
		for state := f.copyToStore(b); b.Loop(); {
			selected, err := f.Ledger.SelectTransactions(state, f.BuildBlock(commitments...), math.MaxInt)
			require.NoError(b, err)
			require.Len(b, selected, 130)
		}
		b.ReportMetric(float64(len(commitments[129])), "bytes/commitment")
	})
	b.Run("130-commitments-pooling-without-signatures", func(b *testing.B) {
		for state := f.copyToStore(b); b.Loop(); {
			pool := f.Ledger.NewPool()
			for _, commitment := range commitments {
				_, err := pool.Add(state, commitment)
				require.NoError(b, err)
			}
		}
	})
	measureBlock("4-dealings", true, f.buildBeaconTransactions(f.Validators...))
	measureBlock("4-dealings-unverified", false, f.buildBeaconTransactions(f.Validators...))
	require.NoError(b, f.RunUntil(func(summary *pb.LedgerSummary) bool { return f.Time.UnixMilli() == summary.EpochStartUnixMs+14_000 }))
	measureBlock("seal", true, nil)
	f.runToPhase(phaseRevealing)
	measureBlock("34-reveals-and-election", true, f.buildBeaconTransactions(f.Validators...))
	measureBlock("34-reveals-and-election-unverified", false, f.buildBeaconTransactions(f.Validators...))
	f.runToPhase(phaseElected)
	f.commitBlock()
	f.BlockInterval = time.Minute
	measureBlock("activation", true, nil)
	measureBlock("27-ballots-and-activation", true, f.signBallots(f.buildProposal(f.parseAction(`"remove_member": "operator-39"`))))
}

// BenchmarkBeaconEpoch measures all that one of 100 validators does for one epoch: it deals, reveals,
// verifies every message that any validator sends, and applies every block.
func BenchmarkBeaconEpoch(b *testing.B) {
	f := newFixture(b, referenceConfig)
	start := f.forkChain(b)
	var sent, included [][][]byte
	includedBytes := 0
	for f.ReadSummary().Epoch == 1 {
		candidates := f.buildBeaconTransactions(f.Validators...)
		selected := f.selectTransactions(math.MaxInt, candidates...)
		f.commitBlock(selected...)
		sent, included, includedBytes = append(sent, candidates), append(included, selected), includedBytes+len(slices.Concat(selected...))
	}
	dealer := start.ReadSummary().Validators[66]
	for b.Loop() {
		validator, pool := start.forkChain(b), f.Ledger.NewPool()
		f.Ledger.PurgeVerificationCache()
		for index, candidates := range sent {
			validator.buildBeaconTransactions(dealer)
			validator.fillPool(pool, candidates...)
			validator.commitBlock(included[index]...)
			require.NoError(b, pool.Prune(validator.State))
		}
	}
	b.ReportMetric(float64(includedBytes), "ledger-bytes/op")
}
