package api

import (
	"sync"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// maxRecentHeaderHashes covers about seven minutes of a busy runtime, in 128 KiB.
const maxRecentHeaderHashes = 4096

// recentHeaderHashes lets a client with a long pause between its requests check, without a validator, that the chain
// still has its highest verified round. It is safe for concurrent use.
type recentHeaderHashes struct {
	mutex sync.Mutex
	// hashes are those of consecutive rounds, up to lastRound.
	hashes    []protocol.Hash
	lastRound uint64
}

func (h *recentHeaderHashes) addHash(round uint64, hash protocol.Hash) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if round != h.lastRound+1 {
		h.hashes = nil
	}
	h.hashes = append(h.hashes[max(0, len(h.hashes)+1-maxRecentHeaderHashes):], hash)
	h.lastRound = round
}

func (h *recentHeaderHashes) findHash(round uint64) (hash protocol.Hash, found bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if round > h.lastRound || h.lastRound-round >= uint64(len(h.hashes)) {
		return hash, false
	}
	return h.hashes[uint64(len(h.hashes))-1-(h.lastRound-round)], true
}

// findVerifiedHashes must precede the handling of the requests. requestOverheadBytes covers the entries.
func (s *Service) findVerifiedHashes(requests []*pb.Request, responses *outbox) {
	for _, request := range requests {
		if request.VerifiedRound == 0 {
			continue
		}
		if hosted := s.findRuntime(request.Runtime); hosted != nil {
			if hash, found := hosted.headerHashes.findHash(request.VerifiedRound); found {
				responses.addVerifiedHash(request.Id, hash)
			}
		}
	}
}

func (o *outbox) addVerifiedHash(requestID uint64, hash protocol.Hash) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.verifiedHashes == nil {
		o.verifiedHashes = map[uint64]protocol.Hash{}
	}
	o.verifiedHashes[requestID] = hash
}

// attachVerifiedHashes requires the mutex. Only an answer with a proof gets its hash, so a caller without a role gets none.
func (o *outbox) attachVerifiedHashes(taken []queuedResponse) {
	for _, queued := range taken {
		if hash, found := o.verifiedHashes[queued.response.Id]; found {
			delete(o.verifiedHashes, queued.response.Id)
			if queued.response.RoundProof != nil {
				queued.response.VerifiedHeaderHash = hash[:]
			}
		}
	}
}
