//go:build s3

package roundlog

import (
	"math"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/objectstore"
	"github.com/maren-ledger/maren/internal/storage/objectstore/objectstoretest"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// BenchmarkS3 reads 480 MB of rounds of the size that 4,600 tx/s give, from the disk and then from a server.
func BenchmarkS3(b *testing.B) {
	const roundCount, outcomeCount, resultBytes = 4000, 460, 224
	bucket, err := objectstore.NewS3Bucket(objectstoretest.StartServer(b).Config)
	require.NoError(b, err)
	log, err := Open(filepath.Join(b.TempDir(), "rounds"), protocol.NewChain("test"), store.Options{})
	require.NoError(b, err)
	defer func() { require.NoError(b, log.Close()) }()
	log.directory.minSegmentBytes = maxReceiptSegmentBytes
	require.NoError(b, log.AttachArchive(ArchiveConfig{Path: b.TempDir(), Store: objectstore.New(bucket, 64<<20)}))
	for number := uint64(1); number <= roundCount; number++ {
		round, results := buildRound(number), generateBytes(number, outcomeCount*resultBytes)
		round.Data.Outcomes = nil
		for index := range outcomeCount {
			id := generateID(number, index)
			outcome := &pb.Outcome{TransactionId: id[:], Result: results[index*resultBytes:][:resultBytes]}
			round.Data.Outcomes = append(round.Data.Outcomes, protocol.Marshal(outcome))
		}
		require.NoError(b, appendReceipts(log.receipts, writeAtOnce, round))
	}
	require.NoError(b, log.receipts.sealAllSegments())
	require.NoError(b, log.AppendRound(buildRound(roundCount+1)))
	runReads := func(location string) {
		b.Run(location+"/receipt", func(b *testing.B) {
			for b.Loop() {
				expected, found := 1+rand.N[uint64](roundCount), uint64(0)
				for number, err := range log.FindRounds(generateID(expected, 0), func(int) {}) {
					require.NoError(b, err)
					_, err = log.GetOutcomes(number)
					require.NoError(b, err)
					found = number
					break
				}
				require.Equal(b, expected, found)
			}
		})
		b.Run(location+"/scan", func(b *testing.B) {
			b.SetBytes(roundCount * outcomeCount * 260)
			for b.Loop() {
				for number := range uint64(roundCount) {
					round, err := log.GetOutcomes(number + 1)
					require.NoError(b, err)
					require.Len(b, round.Outcomes, outcomeCount)
				}
			}
		})
	}
	runReads("disk")
	startTime := time.Now()
	require.NoError(b, log.MaintainArchive(b.Context(), ArchivePolicy{MovesSegments: true, DurableRound: roundCount + 1, MinTimeUnixMs: math.MinInt64}))
	b.Logf("moved size_bytes=%d in %v", log.GetArchiveStatus().SizeBytes, time.Since(startTime))
	require.Len(b, log.receipts.listSegments(), 1)
	runReads("store")
}
