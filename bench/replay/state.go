//go:build linux

package main

import (
	"errors"
	"slices"
)

// These limits are those of a compute node.
const (
	commitLogBytes   = 48 << 20
	maxQueuedCommits = 4
)

// position counts the write logs and the uncommitted pages up to a version.
type position struct{ logBytes, pageBytes int }

// replicaState commits in the background while rounds are applied, as a compute node does.
type replicaState struct {
	store           stateStore
	tip             stateVersion
	commitPageBytes int
	// recent holds up to keptVersionCount replaced tips, as the seats of a runtime with scopes do for 5 s.
	recent           []stateVersion
	keptVersionCount int

	applied, committing, committed position
	// commitResult is nil unless a commit is in progress.
	commitResult chan error
}

func openState(directory string, cacheBytes int) (*replicaState, error) {
	opened, err := openStore(directory, cacheBytes)
	if err != nil {
		return nil, err
	}
	return &replicaState{store: opened, tip: opened.acquireLatest(), keptVersionCount: keptVersionCount, commitPageBytes: cacheBytes / 2}, nil
}

// advanceTip takes over the reference to version. It blocks while the commits are too far behind.
func (s *replicaState) advanceTip(version stateVersion, logBytes int) error {
	if s.recent = append(s.recent, s.tip); len(s.recent) > s.keptVersionCount {
		// A node releases those of one second together.
		s.releaseRecent(1 + s.keptVersionCount/5)
	}
	s.tip = version
	s.applied = position{logBytes: s.applied.logBytes + logBytes, pageBytes: version.GetPageByteCount()}
	if len(s.commitResult) > 0 || s.hasUncommitted(maxQueuedCommits) {
		if err := s.waitForCommit(); err != nil {
			return err
		}
	}
	if s.commitResult == nil && s.hasUncommitted(1) {
		s.startCommit()
	}
	return nil
}

func (s *replicaState) releaseRecent(count int) {
	for _, version := range s.recent[:count] {
		version.Release()
	}
	s.recent = slices.Delete(s.recent, 0, count)
}

func (s *replicaState) hasUncommitted(commitCount int) bool {
	return s.applied.logBytes-s.committed.logBytes >= commitCount*commitLogBytes ||
		s.applied.pageBytes-s.committed.pageBytes >= commitCount*s.commitPageBytes
}

func (s *replicaState) startCommit() {
	version, result := s.tip.retain(), make(chan error, 1)
	s.committing, s.commitResult = s.applied, result
	go func() {
		err := s.store.commitDurably(version)
		version.Release()
		result <- err
	}()
}

func (s *replicaState) waitForCommit() error {
	if s.commitResult == nil {
		return nil
	}
	err := <-s.commitResult
	s.committed, s.commitResult = s.committing, nil
	return err
}

func (s *replicaState) close() error {
	err := errors.Join(s.waitForCommit(), s.store.commitDurably(s.tip))
	s.releaseRecent(len(s.recent))
	s.tip.Release()
	return errors.Join(err, s.store.Close())
}
