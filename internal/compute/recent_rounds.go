package compute

import "time"

const (
	// recentRoundLifetime is how long a seat can attest at a round after the next one has replaced it.
	recentRoundLifetime = 5 * time.Second
	// maxRecentRounds shortens that time above 50 rounds per second.
	maxRecentRounds = 256
)

// setKeepsRecentRounds enables keepRecentRound, which only a runtime with scopes pays for.
func (s *snapshotSet) setKeepsRecentRounds(isEnabled bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.keepsRecentRounds = isEnabled
}

// keepRecentRound keeps a replaced tip readable for the queries of hosts that lag. It requires the mutex.
func (s *snapshotSet) keepRecentRound(replaced *snapshot) {
	if !s.keepsRecentRounds {
		return
	}
	slot := &s.recent[replaced.round%maxRecentRounds]
	if *slot != nil {
		// Releasing a version frees its part of the trie, for which no reader should wait.
		go (*slot).release()
	}
	*slot = replaced.retain()
	time.AfterFunc(recentRoundLifetime, func() {
		s.mutex.Lock()
		isHeld := *slot == replaced
		if isHeld {
			*slot = nil
		}
		s.mutex.Unlock()
		if isHeld {
			replaced.release()
		}
	})
}

// findRecentRound returns nil if the round is not held. It requires the mutex.
func (s *snapshotSet) findRecentRound(round uint64) *snapshot {
	if recent := s.recent[round%maxRecentRounds]; recent != nil && recent.round == round {
		return recent
	}
	return nil
}
