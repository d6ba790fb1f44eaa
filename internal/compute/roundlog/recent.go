package roundlog

import (
	"slices"
	"sync"

	"github.com/maren-ledger/maren/protocol"
)

// Followers fetch each round within a second, and clients that change nodes ask for its receipts.
const (
	maxRecentRounds = 2 * protocol.MaxPipelineDepth
	maxRecentBytes  = 2 * protocol.MaxRoundDataBytes
)

// recentRounds holds the rounds that were appended last. It is safe for concurrent use.
type recentRounds struct {
	mutex sync.Mutex
	// rounds is in the order of appending, and has no decoded outcomes.
	rounds    []Round
	sizeBytes int
}

func (c *recentRounds) addRound(round Round) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.rounds = append(c.rounds, Round{Data: round.Data, Proof: round.Proof, applicationWrites: round.applicationWrites})
	c.sizeBytes += round.CountDataBytes()
	for len(c.rounds) > maxRecentRounds || c.sizeBytes > maxRecentBytes {
		c.sizeBytes -= c.rounds[0].CountDataBytes()
		c.rounds = slices.Delete(c.rounds, 0, 1)
	}
}

func (c *recentRounds) findRound(number uint64) (Round, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, round := range slices.Backward(c.rounds) {
		if round.getNumber() == number {
			return round, true
		}
	}
	return Round{}, false
}

func (c *recentRounds) removeRounds(firstRound, endRound uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.rounds = slices.DeleteFunc(c.rounds, func(round Round) bool {
		isRemoved := firstRound <= round.getNumber() && round.getNumber() < endRound
		if isRemoved {
			c.sizeBytes -= round.CountDataBytes()
		}
		return isRemoved
	})
}
