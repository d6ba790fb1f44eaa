package compute

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Recovery merges rounds into one commit until they reach one of these bounds.
const (
	maxMergedRounds = 1024
	maxMergedBytes  = protocol.MaxBatchBytes
)

// recoverTip replays the rounds that the state lost in a crash.
func (s *storage) recoverTip() (*snapshot, error) {
	for hasMore := true; hasMore; {
		var err error
		if hasMore, err = s.replayLostRounds(); err != nil {
			return nil, err
		}
	}
	version := s.state.AcquireLatest()
	header, proof, err := s.log.GetStateProof(version.Number())
	if err := ignoreNotFound(err); err != nil {
		return nil, err
	}
	// Pebble drops damaged rounds at the end of its write-ahead log, unless a checksum file covers them.
	if version.Number() > 0 && (err != nil || !version.Root().Equal(header.Output.StateRoot)) {
		return nil, fmt.Errorf("%w: round log has no round=%d with state_root=%s", store.ErrCorrupt, version.Number(), version.Root())
	}
	tip := newSnapshot(heldState{header: header, version: version}, proof)
	close(tip.logged)
	return tip, nil
}

// replayLostRounds commits the next rounds of the log, if they lead to the root of the last of them.
// That root covers every row, and no state in between is ever stored or served.
func (s *storage) replayLostRounds() (hasMore bool, err error) {
	parent := s.state.AcquireLatest()
	defer parent.Release()
	writeLogs, err := s.readWriteLogs(parent.Number() + 1)
	if err != nil || len(writeLogs) == 0 {
		return false, err
	}
	last, _, err := s.log.GetProof(parent.Number() + uint64(len(writeLogs)))
	if err != nil {
		return false, err
	}
	version, err := parent.ApplySequence(writeLogs)
	if err != nil {
		return false, fmt.Errorf("apply write logs of first_round=%d last_round=%d: %w", parent.Number()+1, last.Input.Round, err)
	}
	defer version.Release()
	if !version.Root().Equal(last.Output.StateRoot) {
		return false, fmt.Errorf("write logs of first_round=%d last_round=%d give state_root=%s, expected %x",
			parent.Number()+1, last.Input.Round, version.Root(), last.Output.StateRoot)
	}
	return true, s.state.Commit(version)
}

func (s *storage) readWriteLogs(round uint64) (writeLogs []*pb.WriteLog, err error) {
	for sizeBytes := 0; len(writeLogs) < maxMergedRounds && sizeBytes < maxMergedBytes; round++ {
		writeLog, err := s.log.GetWriteLog(round)
		if err != nil {
			return writeLogs, ignoreNotFound(err)
		}
		writeLogs, sizeBytes = append(writeLogs, writeLog), sizeBytes+proto.Size(writeLog)
	}
	return writeLogs, nil
}
