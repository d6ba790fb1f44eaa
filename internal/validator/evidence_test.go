package validator

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

func TestLostBlockConflictsAfterItsHeightIsPruned(t *testing.T) {
	const ownHeight = 100_000
	v := &validator{chain: protocol.NewChain("test"), archive: openTestArchive(t, vfs.NewMem())}
	buildHeader := func(height uint64, timeSeconds int64) *pb.BlockHeader {
		return &pb.BlockHeader{Height: height, TimeUnixNs: time.Unix(timeSeconds, 0).UnixNano()}
	}
	// The second chain starts at height=11, after an outage of 90 s.
	chain := []*pb.BlockHeader{buildHeader(9, 9), buildHeader(10, 10), buildHeader(11, 100), buildHeader(12, 101), buildHeader(13, 200)}
	var previousTime time.Time
	for _, header := range chain {
		block := &pb.SignedBlock{Header: header}
		require.NoError(t, v.archive.saveResumingBlock(block, previousTime))
		previousTime = verify.GetBlockTime(block)
	}
	for _, header := range append(chain, buildHeader(8, 8), buildHeader(14, 201)) {
		_, conflict := v.findConflictingBlock(&pb.BlockEvidence{Block: &pb.SignedBlock{Header: header}}, ownHeight)
		require.NoError(t, conflict, "height=%d", header.Height)
	}
	own, conflict := v.findConflictingBlock(&pb.BlockEvidence{Block: &pb.SignedBlock{Header: buildHeader(12, 12)}}, ownHeight)
	require.ErrorIs(t, conflict, verify.ErrFork)
	require.EqualValues(t, 11, own.Header.Height)
}
