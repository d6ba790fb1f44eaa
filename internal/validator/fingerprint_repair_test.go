package validator

import (
	"context"
	"encoding/binary"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const testGapEnd = 2*fingerprintPageHeights + 100

// buildFingerprintArchive holds the fingerprints from firstHeight to testGapEnd. Each is its height plus offset.
func buildFingerprintArchive(t *testing.T, firstHeight, offset uint64) archive {
	records := openTestArchive(t, vfs.NewMem())
	var list fingerprintList
	for height := firstHeight; height <= testGapEnd; height++ {
		list = binary.BigEndian.AppendUint64(list, height+offset)
	}
	require.NoError(t, records.saveFingerprints(firstHeight, list))
	require.NoError(t, records.saveFingerprintGapEnd(firstHeight))
	return records
}

func copyFingerprints(t *testing.T, target archive, sources ...archive) (isComplete bool, downloadedBytes int) {
	copier := fingerprintCopier{archive: target, validatorCount: len(sources) + 1}
	archives := map[string]archive{}
	for index, source := range sources {
		archives[strconv.Itoa(index)] = source
		copier.sources = append(copier.sources, &fingerprintSource{name: strconv.Itoa(index)})
	}
	copier.fetchPage = func(_ context.Context, source string, request *pb.FingerprintsRequest) (*pb.Fingerprints, error) {
		response, err := archives[source].buildFingerprintsResponse(request)
		downloadedBytes += len(response.GetPage())
		return response, err
	}
	isComplete, err := copier.copyPages(t.Context())
	require.NoError(t, err)
	return isComplete, downloadedBytes
}

func readFingerprint(t *testing.T, records archive, height uint64) uint64 {
	value, err := records.loadFingerprint(height)
	require.NoError(t, err)
	return decodeNumber(value[:])
}

func TestFingerprintIsCopiedOnlyFromOverAThirdOfTheValidators(t *testing.T) {
	const partialHeight = fingerprintPageHeights + 7
	forged, complete, partial := buildFingerprintArchive(t, 1, 1), buildFingerprintArchive(t, 1, 0), buildFingerprintArchive(t, partialHeight, 0)
	target := buildFingerprintArchive(t, testGapEnd, 0)

	copyFingerprints(t, target, forged, complete)
	require.Zero(t, readFingerprint(t, target, partialHeight))

	isComplete, _ := copyFingerprints(t, target, forged, partial, complete)
	require.False(t, isComplete)
	require.Zero(t, readFingerprint(t, target, partialHeight-1))
	require.EqualValues(t, partialHeight, readFingerprint(t, target, partialHeight))

	isComplete, downloadedBytes := copyFingerprints(t, target, complete, complete, complete)
	require.True(t, isComplete)
	require.Equal(t, 2*fingerprintPageBytes, downloadedBytes, "each page with a gap is sent once")
	for height := uint64(1); height <= testGapEnd; height += 51 {
		require.Equal(t, height, readFingerprint(t, target, height))
	}
	isComplete, _ = copyFingerprints(t, target)
	require.True(t, isComplete, "a later start needs no source")
}

func TestFingerprintsAreCopiedOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond, maxPassCount = 32 << 10, 3
		source, target := buildFingerprintArchive(t, 1, 0), buildFingerprintArchive(t, testGapEnd, 0)
		fetchPage := func(ctx context.Context, _ string, request *pb.FingerprintsRequest) (*pb.Fingerprints, error) {
			response, err := source.buildFingerprintsResponse(request)
			if err := wait.Sleep(ctx, time.Duration(len(response.GetPage()))*time.Second/bytesPerSecond); err != nil {
				return nil, err
			}
			return response, err
		}
		timeouts := map[string]time.Duration{}
		for range maxPassCount {
			copier := fingerprintCopier{
				archive: target, validatorCount: 4, sources: []*fingerprintSource{{name: "first"}, {name: "second"}}, fetchPage: fetchPage, timeouts: timeouts,
			}
			_, err := copier.copyPages(t.Context())
			require.NoError(t, err)
		}
		isComplete, _ := copyFingerprints(t, target)
		require.True(t, isComplete)
	})
}

func TestBlocksOfAnEarlierReleaseGetFingerprints(t *testing.T) {
	const baseHeight = 63
	first := &pb.BlockEvidence{
		Block: &pb.SignedBlock{Header: &pb.BlockHeader{Height: baseHeight}}, ConsensusKeys: [][]byte{protocol.GeneratePrivateKey().PublicBytes()},
	}
	records := secondChain{timeOffsets: []time.Duration{1, 2, 3}}.buildArchive(t, "test", first)
	expected, _, err := records.loadFingerprintPage(0)
	require.NoError(t, err)
	keys := protocol.NewPrefixRange([]byte(fingerprintPrefix))
	require.NoError(t, records.DeleteRange(keys.Start, keys.End, pebble.NoSync))

	require.NoError(t, records.indexStoredBlocks())
	page, _, err := records.loadFingerprintPage(0)
	require.NoError(t, err)
	require.Equal(t, expected, page)
	gapEnd, err := records.loadFingerprintGapEnd()
	require.NoError(t, err)
	require.EqualValues(t, baseHeight, gapEnd)
}
