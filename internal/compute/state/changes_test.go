package state

import (
	"crypto/rand"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// appendLargeRound appends a round with random receipts and changes of the given sizes.
func appendLargeRound(t *testing.T, log *roundlog.Log, number uint64, receiptBytes, changeBytes int) {
	generateBytes := func(sizeBytes int) []byte {
		data := make([]byte, sizeBytes)
		rand.Read(data)
		return data
	}
	header := &pb.RoundHeader{Input: &pb.RoundInput{Round: number, TimeUnixMs: time.Now().UnixMilli()}}
	commitment := &pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Commitment{Commitment: &pb.Commitment{Header: header}}}
	outcome := &pb.Outcome{TransactionId: generateBytes(protocol.HashSize), Result: generateBytes(receiptBytes)}
	writeLog := &pb.WriteLog{
		Writes: []*pb.Write{{Key: []byte("akey"), Value: generateBytes(changeBytes)}},
		Salt:   generateBytes(protocol.SaltSize), ApplicationSalt: generateBytes(protocol.SaltSize),
	}
	require.NoError(t, log.AppendRound(roundlog.Round{
		Data: &pb.RoundData{Header: header, WriteLog: protocol.Marshal(writeLog), Outcomes: [][]byte{protocol.Marshal(outcome)}},
		Proof: &pb.RoundProof{
			Commitment: &pb.IncludedCommitment{LedgerTransaction: protocol.Marshal(commitment), Path: &pb.MerklePath{}},
			Block:      &pb.SignedBlock{Header: &pb.BlockHeader{Height: number}},
		},
	}))
}

// openLogStorage returns a Storage without a state or writers, whose receipts may take 1 MiB.
func openLogStorage(t *testing.T, disk vfs.FS) *Storage {
	config := newTestConfig(t, mocknet.NewChain(t, ledgertest.Config{}, time.Now))
	config.Directory.FS, config.Retention.ReceiptRetentionMiB = disk, 1
	s := newStorage(config)
	var err error
	s.Log, err = roundlog.Open("rounds", config.Chain, store.Options{FS: disk})
	require.NoError(t, err)
	return s
}

func TestChangesDoNotCountTowardTheSizeLimitOfTheReceipts(t *testing.T) {
	const roundCount = 20
	files := vfs.NewMem()
	s := openLogStorage(t, files)
	for number := uint64(1); number <= roundCount; number++ {
		appendLargeRound(t, s.Log, number, 100_000, 300_000)
	}
	require.NoError(t, s.Log.Close())
	s = openLogStorage(t, files)
	defer func() { require.NoError(t, s.Log.Close()) }()
	for range 20 {
		require.NoError(t, s.pruneBySettings(&Retention{}, roundCount))
	}
	firstRound, err := s.Log.GetFirstRound()
	require.NoError(t, err)
	require.EqualValues(t, roundCount-9, firstRound, "1 MiB holds ten receipts")
}

func TestChangesWithoutDiskSpaceGoBeforeTheirReceipts(t *testing.T) {
	const roundCount, changeBytes = 20, 1 << 20
	s := openLogStorage(t, vfs.NewMem())
	defer func() { require.NoError(t, s.Log.Close()) }()
	for number := uint64(1); number <= roundCount; number++ {
		appendLargeRound(t, s.Log, number, 100, changeBytes)
		require.NoError(t, s.Log.PruneWriteLogs(number, 0))
	}
	require.NoError(t, s.Log.Sync())
	require.NoError(t, s.dropExcessChanges(roundCount, math.MaxUint64, 0))
	history, err := s.Log.MeasureHistory()
	require.NoError(t, err)
	require.Greater(t, history.ChangeBytes, uint64(roundCount*changeBytes))

	require.NoError(t, s.dropExcessChanges(roundCount, 1<<20, 18*changeBytes))
	history, err = s.Log.MeasureHistory()
	require.NoError(t, err)
	require.InDelta(t, 15*changeBytes, history.SizeBytes, 3*changeBytes)
	for number, hasChanges := range map[uint64]bool{1: false, roundCount: true} {
		round, err := s.Log.GetOutcomes(number)
		require.NoError(t, err)
		require.Len(t, round.Outcomes, 1)
		require.Equal(t, hasChanges, round.Data.ApplicationWrites != nil)
	}
}
