package compute

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/maren-ledger/maren/internal/execution"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// snapshot is the state after a finalized round. A reference to it is one to its version.
type snapshot struct {
	heldState
	round uint64
	proof *pb.RoundProof
	// freshness is the newest proof that the runtime had no later round, or nil.
	freshness atomic.Pointer[pb.TipProof]
	// logged is closed once the round log holds this round and all earlier ones.
	logged chan struct{}
	// roleHolders caches the accounts that have a role. The role rows bound its size.
	roleHolders sync.Map
	// roleLists likewise caches the roles of accounts that have read within scopes.
	roleLists sync.Map
	overloads overloadCache
}

func newSnapshot(state heldState, proof *pb.RoundProof) *snapshot {
	return &snapshot{
		heldState: state, round: state.header.GetInput().GetRound(), proof: proof,
		logged: make(chan struct{}),
	}
}

func (s *snapshot) retain() *snapshot {
	s.version.Retain()
	return s
}

func (s *snapshot) release() { s.version.Release() }

func (s *snapshot) hasRole(account protocol.PublicKey) (bool, error) {
	if _, found := s.roleHolders.Load(account); found {
		return true, nil
	}
	hasRole, err := execution.HasAnyRole(s.version, account)
	if hasRole {
		s.roleHolders.Store(account, nil)
	}
	return hasRole, err
}

func (s *snapshot) listRoles(account protocol.PublicKey) ([]string, error) {
	if cached, found := s.roleLists.Load(account); found {
		return cached.([]string), nil
	}
	roles, err := execution.ListRoles(s.version, account)
	if err == nil && len(roles) > 0 {
		s.roleLists.Store(account, roles)
	}
	return roles, err
}

// snapshotSet is all that clients can see of a replica. It has its own lock, so that reads do not
// wait for the Machine.
type snapshotSet struct {
	mutex sync.Mutex
	// tip is nil while the replica does not serve, for the reason in refusal.
	tip     *snapshot
	refusal error
	// replaced is closed at the next change of tip.
	replaced chan struct{}
	// servedRound is the round of the newest tip so far.
	servedRound uint64
	// pinned holds the rounds of unfinished paged reads.
	pinned map[uint64]*pinnedSnapshot
	// firstPageTime is when the latest paged read began.
	firstPageTime time.Time
	// recent holds replaced tips at their round modulo its length.
	recent            [maxRecentRounds]*snapshot
	keepsRecentRounds bool
}

func (s *snapshotSet) publishTip(tip *snapshot) { s.replaceTip(tip.retain(), nil) }

func (s *snapshotSet) replaceTip(tip *snapshot, refusal error) {
	s.mutex.Lock()
	previous := s.tip
	if previous != nil {
		s.pinStandbyRound(previous)
		s.keepRecentRound(previous)
	}
	s.tip, s.refusal = tip, refusal
	if s.replaced != nil {
		close(s.replaced)
	}
	s.replaced = make(chan struct{})
	if tip != nil {
		s.servedRound = tip.round
	}
	s.mutex.Unlock()
	if previous != nil {
		previous.release()
	}
}

// waitForRound also returns if the replica stops serving.
func (s *snapshotSet) waitForRound(round uint64, timeout <-chan time.Time) {
	for {
		s.mutex.Lock()
		isDone, replaced := s.tip == nil || s.tip.round >= round, s.replaced
		s.mutex.Unlock()
		if isDone {
			return
		}
		select {
		case <-replaced:
		case <-timeout:
			return
		}
	}
}

func (s *snapshotSet) isServing() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.tip != nil
}

func (s *snapshotSet) getServedRound() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.servedRound
}

// acquireTip returns a reference to the newest snapshot, or the reason why the replica does not serve.
func (s *snapshotSet) acquireTip() (*snapshot, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.tip == nil {
		return nil, s.refusal
	}
	return s.tip.retain(), nil
}
