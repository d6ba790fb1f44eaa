package statesync

import (
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// maxRetainedVersions is the number of one requester's backups that can overlap.
const maxRetainedVersions = 4

type requester struct{ peer, runtime string }

// session is a Server's record of one requester. The Server's mutex guards it.
type session struct {
	requestCount int
	// retained is ordered from the least to the most recently used.
	retained []*retention
}

// retention keeps a version for a requester that needs all chunks from the same one. An old version
// holds memory and disk space that grow with later writes, so it is kept for a limited time.
type retention struct {
	version  *store.Version
	deadline time.Time
	timer    *time.Timer
}

func (s *Server) beginRequest(from requester) (accepted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sessions[from] == nil {
		s.sessions[from] = &session{}
	}
	if s.sessions[from].requestCount == protocol.MaxChunkRequests {
		return false
	}
	s.sessions[from].requestCount++
	return true
}

func (s *Server) endRequest(from requester) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sessions[from].requestCount--
	s.deleteIfUnused(from)
}

func (s *Server) deleteIfUnused(from requester) {
	if owner := s.sessions[from]; owner.requestCount == 0 && len(owner.retained) == 0 {
		delete(s.sessions, from)
	}
}

// acquireVersion must be called between beginRequest and endRequest.
func (s *Server) acquireVersion(from requester, request *pb.ChunkRequest, acquire AcquireFunc) (*store.Version, error) {
	if retained := s.acquireRetained(from, request.Version); retained != nil {
		return retained, nil
	}
	version, err := acquire(request.Version)
	if err == nil && request.Retain {
		s.retainVersion(from, version.Retain())
	}
	return version, err
}

func (s *Server) acquireRetained(from requester, number uint64) *store.Version {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if retained := s.sessions[from].useRetention(number); retained != nil {
		return retained.version.Retain()
	}
	return nil
}

// useRetention returns nil if the version is not retained, and otherwise restarts its idle timeout.
func (s *session) useRetention(number uint64) *retention {
	index := slices.IndexFunc(s.retained, func(retained *retention) bool { return retained.version.Number() == number })
	if index < 0 {
		return nil
	}
	retained := s.retained[index]
	s.retained = append(slices.Delete(s.retained, index, index+1), retained)
	retained.timer.Reset(min(protocol.CheckpointIdleTimeout, time.Until(retained.deadline)))
	return retained
}

func (s *session) releaseRetention(index int) {
	s.retained[index].timer.Stop()
	s.retained[index].version.Release()
	s.retained = slices.Delete(s.retained, index, index+1)
}

// retainVersion takes over a reference. Past maxRetainedVersions, it drops the least recently used one.
func (s *Server) retainVersion(from requester, version *store.Version) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	owner, added := s.sessions[from], &retention{version: version, deadline: time.Now().Add(protocol.MaxCheckpointLifetime)}
	if owner.useRetention(version.Number()) != nil {
		// The new reference replaces that one, with a new deadline.
		owner.releaseRetention(len(owner.retained) - 1)
	} else if len(owner.retained) == maxRetainedVersions {
		owner.releaseRetention(0)
	}
	owner.retained = append(owner.retained, added)
	added.timer = time.AfterFunc(protocol.CheckpointIdleTimeout, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if index := slices.Index(owner.retained, added); index >= 0 {
			owner.releaseRetention(index)
			s.deleteIfUnused(from)
		}
	})
}
