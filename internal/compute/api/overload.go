package api

import (
	"errors"
	"sync"
	"time"

	"github.com/maren-ledger/maren/internal/compute/state"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// overloadLifetime bounds how long a refusal is repeated if no round is finalized. Expiry frees the pool too.
	overloadLifetime = 50 * time.Millisecond
	// minRetryAfter is the least delay for which a refusal with the code OVERLOADED asks.
	minRetryAfter = overloadLifetime
	// For overloadMemory after a refusal, a caller's transactions are checked in chunks of overloadedChunkSubmissions.
	// Only the chunk that fills the pool has signatures checked in vain.
	overloadMemory             = time.Second
	overloadedChunkSubmissions = 32
)

func (c *caller) getChunkSize() int {
	if refusalTime := c.refusalTime.Load(); refusalTime != nil && time.Since(*refusalTime) < overloadMemory {
		return overloadedChunkSubmissions
	}
	return MaxChunkSubmissions
}

// overloadCache repeats the pool's refusal of an account before the signature check and the replica's
// lock, in whose queues a refusal would wait for seconds. Each snapshot has its own, since a finalized
// round makes room. It holds only accounts with a role, so the state bounds it.
type overloadCache struct {
	refusals *sync.Map // protocol.PublicKey to cachedRefusal
}

func getOverloadCache(tip *state.Snapshot) *overloadCache {
	return &overloadCache{refusals: &tip.Refusals}
}

type cachedRefusal struct {
	err        error
	expiryTime time.Time
}

// recordRefusal takes a client's verified submission that the pool has refused.
func (c *overloadCache) recordRefusal(now time.Time, s *submission) {
	if refusal, _ := errors.AsType[*protocol.RefusalError](s.err); s.hasRole && refusal.Code == pb.RefusalCode_REFUSAL_CODE_OVERLOADED {
		c.refusals.Store(s.transaction.Account, cachedRefusal{s.err, now.Add(overloadLifetime)})
		s.outbox.caller.overloadedAccounts.Store(s.transaction.Account, nil)
		s.outbox.caller.refusalTime.Store(new(now))
	}
}

// isCoveredByOverloadCache is false for an overdue transaction, which the pool may hold already, and for a
// caller that has shown no signature of the account, which must not learn of its backlog. A throttled account
// has no such exemption.
func (s *submission) isCoveredByOverloadCache() bool {
	return s.isThrottled || s.isFromClient() && !s.request.Overdue && s.hasCallerSeenOverload()
}

func (s *submission) hasCallerSeenOverload() bool {
	_, found := s.outbox.caller.overloadedAccounts.Load(s.transaction.Account)
	return found
}

func (c *overloadCache) findRefusal(s *submission) error {
	if !s.isCoveredByOverloadCache() {
		return nil
	}
	switch cached, found := c.refusals.Load(s.transaction.Account); {
	case !found || !time.Now().Before(cached.(cachedRefusal).expiryTime):
		return nil
	case !s.hasCallerSeenOverload():
		return s.refuseRepetition()
	default:
		return cached.(cachedRefusal).err
	}
}
