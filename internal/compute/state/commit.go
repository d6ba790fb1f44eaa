package state

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/maren-ledger/maren/internal/storage/store"
)

// A commit writes each changed row and page once, with one sync of its records. Larger ones therefore save
// writes and cleaning, and leave more to replay after a crash.
const (
	// The log is pruned about every pruningInterval, and the state committed before every ticksPerCommit-th time.
	pruningInterval = 15 * time.Second
	ticksPerCommit  = 4
	// A commit starts early at about commitBytes of write logs, or once its pages are as large as the page cache.
	commitBytes = 48 << 20
	// maxQueuedCommits bounds what is not committed yet, as a multiple of those two limits.
	maxQueuedCommits = 4
)

func (s *Storage) getCommitPageBytes() int {
	// A tiny cache must not cause a commit after every round.
	const minBytes = 8 << 20
	return max(minBytes, cmp.Or(s.config.Store.PageCacheBytes, store.DefaultPageCacheBytes))
}

func (s *Storage) isCommitFull() bool {
	return s.queue.getBacklog().commitPercent >= int(s.commitPercent.Load())
}

// commitUntilClosed also prunes, since each commit makes write logs unnecessary.
func (s *Storage) commitUntilClosed() error {
	ticker := time.NewTicker(addJitter(pruningInterval))
	defer ticker.Stop()
	for tickCount := rand.N(ticksPerCommit); ; {
		if err := s.pruneLog(); err != nil {
			return err
		}
		s.startIndexMerge()
		select {
		case <-s.closing:
			return nil
		case <-s.hasFullCommit:
		case <-s.hasNewRetention:
			ticker.Reset(addJitter(computePruningInterval(s.GetErasureDeadline())))
		case <-ticker.C:
			tickCount++
		}
		if tickCount >= ticksPerCommit || s.isCommitFull() {
			tickCount = 0
			s.commitPercent.Store(int32(addJitter(100)))
			if err := s.commitLoggedRounds(); err != nil {
				return err
			}
		}
	}
}

// commitLoggedRounds syncs the log first, so that the state is never ahead of it after a power loss.
func (s *Storage) commitLoggedRounds() error {
	newest, end := s.queue.takeLogged()
	if newest == nil {
		// This removes the retired segments that a reader had pinned at the last commit.
		return s.State.Flush()
	}
	defer newest.Release()
	if err := s.syncLog(end); err != nil {
		return err
	}
	s.committedUnixMs.Store(newest.Header.Input.TimeUnixMs)
	if err := s.limitStateFileTimes(s.State.GetDurableNumber() + 1); err != nil {
		return err
	}
	if err := s.State.CommitDurably(newest.Version); err != nil {
		return err
	}
	s.queue.advanceStage(&s.queue.committed, end)
	return nil
}

func (s *Storage) storeQueuedRounds() error {
	if err := s.appendQueuedRounds(); err != nil {
		return err
	}
	return s.commitLoggedRounds()
}
