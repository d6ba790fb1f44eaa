package attestation

import (
	"encoding/binary"
	"sync"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// A generation records at most this many queries. Further ones are answered without a record, so that
// no account can cause the refusal of another's.
const (
	maxRecordedQueries           = 1 << 18
	maxRecordedQueriesPerAccount = maxRecordedQueries / 8
)

// queryRounds binds each signed query to the round at which a host first forwarded it. It is safe for
// concurrent use, and its zero value is empty.
type queryRounds struct {
	mutex sync.Mutex
	// A generation lasts for a query's maximum lifetime.
	current, previous map[uint64]uint64
	countsByAccount   map[protocol.PublicKey]int
	rotationTime      time.Time
}

// bindRound refuses a query that is bound to another round.
func (r *queryRounds) bindRound(query *Query, round uint64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now := time.Now(); now.After(r.rotationTime) {
		r.previous, r.current = r.current, map[uint64]uint64{}
		r.countsByAccount = map[protocol.PublicKey]int{}
		r.rotationTime = now.Add(protocol.MaxCredentialLifetime)
	}
	hashPrefix := binary.BigEndian.Uint64(query.Hash[:])
	boundRound, found := r.current[hashPrefix]
	if !found {
		boundRound, found = r.previous[hashPrefix]
	}
	if found && boundRound != round {
		return protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_BEHIND,
			"scoped_query was forwarded at round=%d, and needs a new nonce for round=%d", boundRound, round)
	}
	if !found && len(r.current) < maxRecordedQueries && r.countsByAccount[query.Account] < maxRecordedQueriesPerAccount {
		r.current[hashPrefix] = round
		r.countsByAccount[query.Account]++
	}
	return nil
}
