package roundlog

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/verify"
)

// localSegment is a sealed segment of the receipts or of the backfill.
type localSegment struct {
	segment
	source *stream
}

// readUnchanged fails if pruning has deleted or rewritten the segment.
func (s localSegment) readUnchanged(read func(*segmentReader) error) error {
	isUnchanged := false
	err := s.source.readSegment(s.number, func(reader *segmentReader) error {
		if isUnchanged = reader.describeMember() == s.describeMember(); !isUnchanged {
			return nil
		}
		return read(reader)
	})
	if err == nil && !isUnchanged {
		return fmt.Errorf("file=%s was pruned during its move", s.source.getFileName(s.number, true))
	}
	return err
}

// planVolume returns the oldest movable segments, once all of them exceed maxLocalBytes. It leaves half of that, so
// that volumes are large and few.
func (l *Log) planVolume(durableRound, maxLocalBytes uint64) (members []localSegment, _ error) {
	// A write log is incomplete without its round's receipts, and nothing that applies rounds may wait for the store.
	replayable, err := measureStreams(0, l.writeLogs)
	if err != nil {
		return nil, err
	}
	if mayMove, err := l.hasRoundFrom(durableRound); err != nil || !mayMove {
		return nil, err
	}
	l.placeholderMutex.Lock()
	placeholders := l.placeholders
	l.placeholderMutex.Unlock()
	var localBytes, indexBytes uint64
	for _, source := range []*stream{l.receipts, l.backfill} {
		for _, held := range source.listSegments() {
			index, _ := slices.BinarySearch(placeholders, held.FirstRound)
			awaitsProof := index < len(placeholders) && placeholders[index] <= held.LastRound
			if held.isSealed && !held.isEmpty() && !awaitsProof && held.LastRound < min(durableRound, replayable.FirstRound) {
				members, localBytes = append(members, localSegment{held, source}), localBytes+uint64(held.sizeBytes)
			}
		}
	}
	if localBytes <= maxLocalBytes {
		return nil, nil
	}
	slices.SortFunc(members, func(a, b localSegment) int { return cmp.Compare(a.FirstRound, b.FirstRound) })
	for count, member := range members {
		if indexBytes += uint64(member.idTable.SizeBytes); count == maxIndexMembers || indexBytes > maxIndexBytes || localBytes <= maxLocalBytes/2 {
			return members[:count], nil
		}
		localBytes -= uint64(member.sizeBytes)
	}
	return members, nil
}

// moveSegments records the objects as garbage, uploads them, records them as stored, and only then deletes the files. A
// crash thus leaves no object unknown, and each round in at least one location.
func (l *Log) moveSegments(ctx context.Context, members []localSegment) error {
	a := &l.archive
	if err := createDirectory(a.directory.fs, a.Path); err != nil {
		return err
	}
	created, err := describeVolume(members)
	if err != nil {
		return err
	}
	if err := a.saveVolume(created.withStates(func(uint32, volumeMember) memberState { return memberGarbage })); err != nil {
		return err
	}
	segments := make([]segment, len(members))
	for position, member := range members {
		segments[position] = member.segment
		if err := member.readUnchanged(func(reader *segmentReader) error {
			return a.Store.Upload(ctx, a.getObject(created, uint32(position)), reader.file)
		}); err != nil {
			return err
		}
	}
	if err := a.writeVolumeIndex(ctx, created, segments, func(position int, read func(*segmentReader) error) error {
		return members[position].readUnchanged(read)
	}); err != nil {
		return err
	}
	if err := a.saveVolume(created.withStates(func(uint32, volumeMember) memberState { return memberStored })); err != nil {
		return err
	}
	return l.deleteMovedSegments(members)
}

// describeVolume returns a volume with new keys and without an index.
func describeVolume(members []localSegment) (*volume, error) {
	created := &volume{members: make([]volumeMember, len(members))}
	binary.BigEndian.PutUint64(created.ID[:], uint64(time.Now().UnixNano()))
	rand.Read(created.ID[8:])
	for position, local := range members {
		member := &created.members[position]
		member.Segment = local.describeMember()
		rand.Read(member.Key[:])
		if err := local.readUnchanged(func(reader *segmentReader) error {
			entries, err := reader.listEntries(0, math.MaxUint64)
			if err != nil {
				return err
			}
			var runs []roundRun
			for _, stored := range entries {
				runs = appendRun(runs, roundRun{stored.Round, stored.Round, uint32(position)})
			}
			created.runs = append(created.runs, runs...)
			newest := entries[len(entries)-1]
			encoded, err := reader.readBody(newest.Block)
			if err != nil {
				return err
			}
			block := &pb.SignedBlock{}
			err = proto.Unmarshal(encoded, block)
			member.NewestUnixMs = max(newest.TimeUnixMs, verify.GetBlockTime(block).UnixMilli())
			return err
		}); err != nil {
			return nil, err
		}
	}
	return created, nil
}

func (l *Log) deleteMovedSegments(members []localSegment) error {
	if err := l.directory.replaceFile(archiveMarkName, nil); err != nil {
		return err
	}
	// A start finds the marks that FillGap has moved by the segments of the backfill.
	l.gapMutex.Lock()
	err := l.saveGaps()
	l.gapMutex.Unlock()
	for _, source := range []*stream{l.receipts, l.backfill} {
		if err != nil {
			break
		}
		source.pruneMutex.Lock()
		err = source.deleteSealedSegments(func(held segment) bool {
			return slices.ContainsFunc(members, func(moved localSegment) bool {
				return moved.source == source && moved.describeMember() == held.describeMember()
			})
		})
		source.pruneMutex.Unlock()
	}
	return err
}
