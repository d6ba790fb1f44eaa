package roundlog

import (
	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// A round's changes share the record of its receipts. This file lets a limit on the receipts leave them out.

// changeOverheadBytes covers the salt, the hash and the framing of a pb.ApplicationWrites.
const changeOverheadBytes = protocol.SaltSize + protocol.HashSize + 16

// estimateChangeBytes compresses the changes alone, which takes no less space than they do beside the outcomes.
func estimateChangeBytes(changes *pb.ApplicationWrites) uint32 {
	if changes == nil {
		return 0
	}
	sizeBytes := s2.EstimateBlockSize(changes.Encoded)
	if sizeBytes < 0 {
		sizeBytes = len(changes.Encoded)
	}
	return uint32(sizeBytes + changeOverheadBytes)
}

// DropOldestChanges rewrites the oldest segment that has changes without them, if it is sealed and ends below
// durableRound. Its error may be store.ErrLowDiskSpace.
func (l *Log) DropOldestChanges(durableRound uint64) (isDropped bool, _ error) {
	var owner *stream
	var oldest segment
	for _, source := range []*stream{l.receipts, l.backfill} {
		source.pruneMutex.Lock()
		defer source.pruneMutex.Unlock()
		for _, held := range source.listSegments() {
			isCandidate := held.isSealed && held.changeBytes > 0 && source.getFloor() <= held.LastRound && held.LastRound < durableRound
			if isCandidate && (owner == nil || held.FirstRound < oldest.FirstRound) {
				owner, oldest = source, held
			}
		}
	}
	if owner == nil {
		return false, nil
	}
	if err := store.CheckFreeSpace(l.directory.fs, l.directory.path, 2*uint64(oldest.sizeBytes)); err != nil {
		return false, err
	}
	return true, owner.rewriteSegment(oldest, owner.getFloor(), func(payload []byte) ([]byte, error) {
		decoded := &pb.RoundData{}
		err := proto.Unmarshal(payload, decoded)
		decoded.ApplicationWrites = nil
		return protocol.Marshal(decoded), err
	})
}
