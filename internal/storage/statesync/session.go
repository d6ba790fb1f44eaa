package statesync

import (
	"time"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

type requester struct{ peer, runtime string }

// session is a Server's record of one requester. The Server's mutex guards it.
type session struct {
	requestCount int
	retained     *retention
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
	if *s.sessions[from] == (session{}) {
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
	retained := s.sessions[from].retained
	if retained == nil || retained.version.Number() != number {
		return nil
	}
	retained.timer.Reset(min(protocol.CheckpointIdleTimeout, time.Until(retained.deadline)))
	return retained.version.Retain()
}

// retainVersion takes over a reference, and drops the requester's previous one.
func (s *Server) retainVersion(from requester, version *store.Version) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	owner, added := s.sessions[from], &retention{version: version, deadline: time.Now().Add(protocol.MaxCheckpointLifetime)}
	if previous := owner.retained; previous != nil {
		previous.timer.Stop()
		previous.version.Release()
	}
	owner.retained = added
	added.timer = time.AfterFunc(protocol.CheckpointIdleTimeout, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if owner.retained == added {
			owner.retained = nil
			version.Release()
			s.deleteIfUnused(from)
		}
	})
}
