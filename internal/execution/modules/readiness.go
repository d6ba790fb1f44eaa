package modules

import (
	"slices"
	"time"
)

// pendingCodeTimeout bounds the time for which a peer that stalls its answers can keep a started node unready
// because of code that is not in force.
const pendingCodeTimeout = 2 * maxTransferTimeout

// codeState is the result of the search for a module's code. Of the peers' answers, the highest value counts.
type codeState int

const (
	codeStored codeState = iota
	// codeAbsent means that every peer has denied holding the code.
	codeAbsent
	// codeUnreachable means that only peers that do not answer may hold it.
	codeUnreachable
	// codeRequested means that a request is in progress, or has timed out.
	codeRequested
)

// AwaitsCodeInForce reports whether the directory lacks the code in force, and a peer may hold it. It is false
// once the directory has code that will replace it, or a silent peer would block that upgrade.
func (s *Set) AwaitsCodeInForce() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hasReplacement := slices.ContainsFunc(s.modules, func(m *module) bool { return m.codeState == codeStored && slices.Contains(s.pinned, m.Key) })
	return s.isCodeInForceDamaged() || !hasReplacement && slices.ContainsFunc(s.inForce, func(m *module) bool { return m.codeState > codeAbsent })
}

// IsLoadingUrgentCode reports whether rounds need a module that is being compiled, or that a peer may still deliver.
func (s *Set) IsLoadingUrgentCode() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.modules, func(m *module) bool {
		return isClosed(m.urgent) && !isClosed(m.compiled) && m.codeState != codeAbsent
	})
}

// IsReady reports whether the code in force can run, and the other pinned modules that answering peers hold are
// stored. The latter counts only until the first true result, or an upgrade would make all hosts unready at once.
func (s *Set) IsReady() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isCodeInForceDamaged() || slices.ContainsFunc(s.inForce, func(m *module) bool { return !isClosed(m.compiled) }) {
		return false
	}
	isRequested := func(m *module) bool { return m.codeState == codeRequested && slices.Contains(s.pinned, m.Key) }
	if time.Now().Before(s.pendingCodeDeadline) && slices.ContainsFunc(s.modules, isRequested) {
		return false
	}
	s.pendingCodeDeadline = time.Time{}
	return true
}

func (s *Set) setCodeState(m *module, state codeState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	m.codeState = state
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
