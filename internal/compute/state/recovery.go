package state

import (
	"fmt"
	"time"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Recovery merges rounds into one step until they reach one of these bounds.
const (
	maxMergedRounds = 1024
	maxMergedBytes  = 4 * protocol.MaxBatchBytes
)

// recoverTip replays the rounds that the state lost in a crash.
func (s *Storage) recoverTip() (*Snapshot, error) {
	for hasMore := true; hasMore; {
		var err error
		if hasMore, err = s.replayLostRounds(); err != nil {
			return nil, err
		}
	}
	version := s.State.AcquireLatest()
	header, proof, err := s.Log.GetStateProof(version.Number())
	if err := roundlog.IgnoreNotFound(err); err != nil {
		return nil, err
	}
	// A log drops damaged rounds at its end, unless a record of its durable end covers them.
	if version.Number() > 0 && (err != nil || !version.Root().Equal(header.Output.StateRoot)) {
		return nil, fmt.Errorf("%w: round log has no round=%d with state_root=%s", store.ErrCorrupt, version.Number(), version.Root())
	}
	tip := NewSnapshot(RoundState{Header: header, Version: version}, proof)
	close(tip.logged)
	return tip, nil
}

// replayLostRounds commits the next rounds of the log, if they lead to the root of the last of them.
func (s *Storage) replayLostRounds() (hasMore bool, err error) {
	parent := s.State.AcquireLatest()
	defer parent.Release()
	// The write logs do not rebuild an initial state.
	if root := s.config.InitialStateRoot; parent.Number() == 0 && len(root) > 0 && !parent.Root().Equal(root) {
		return false, nil
	}
	rounds, err := s.readRounds(parent.Number() + 1)
	if err != nil || len(rounds) == 0 {
		return false, err
	}
	version, err := ApplyRounds(parent, rounds...)
	if err != nil {
		return false, err
	}
	defer version.Release()
	s.State.LimitFileTimes(time.UnixMilli(rounds[0].Header.Input.TimeUnixMs))
	return true, s.State.CommitDurably(version)
}

// readRounds returns the headers and write logs of one commit's rounds.
func (s *Storage) readRounds(number uint64) (rounds []*pb.RoundData, err error) {
	for sizeBytes := 0; len(rounds) < maxMergedRounds && sizeBytes < maxMergedBytes; number++ {
		data, err := s.Log.GetData(number)
		if err != nil {
			return rounds, roundlog.IgnoreNotFound(err)
		}
		rounds = append(rounds, &pb.RoundData{Header: data.Header, WriteLog: data.WriteLog})
		sizeBytes += len(data.WriteLog)
	}
	return rounds, nil
}
