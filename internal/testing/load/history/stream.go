package history

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/fnv"
)

// maxLagMs bounds a lag, so that its microseconds cannot overflow.
const maxLagMs = maxTimeUs / 1000

// Position is that of a transaction in a runtime.
type Position struct {
	Round uint64 `json:"round"`
	Index uint32 `json:"index"`
}

// Compare orders positions as a runtime executes them.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Round, other.Round), cmp.Compare(p.Index, other.Index))
}

func (p Position) String() string { return fmt.Sprintf("%d.%d", p.Round, p.Index) }

// Ending is how a subscriber ended.
type Ending string

const (
	// Complete means that the subscriber has passed every round that its process has recorded.
	Complete Ending = "complete"
	// Unfinished means that it was still behind at the timeout.
	Unfinished Ending = "unfinished"
	// Stalled means that it stopped reading on purpose.
	Stalled Ending = "stalled"
)

// EventDigest summarizes a sequence of events.
type EventDigest struct {
	Count int    `json:"count"`
	Hash  uint64 `json:"hash,string"`
}

// AddEvent appends the event with the given result of HashEvent.
func (d *EventDigest) AddEvent(eventHash uint64) {
	// The odd factor makes the hash depend on the order.
	const factor = 0x9e3779b97f4a7c15
	d.Count++
	d.Hash = d.Hash*factor + eventHash
}

// HashEvent takes an object with data and name, with sorted members, no whitespace and minimal string escapes.
func HashEvent(position Position, event []byte) uint64 {
	var encoded [12]byte
	binary.BigEndian.PutUint64(encoded[:], position.Round)
	binary.BigEndian.PutUint32(encoded[8:], position.Index)
	hash := fnv.New64a()
	hash.Write(encoded[:])
	hash.Write(event)
	return hash.Sum64()
}

// LagCount is a lag in milliseconds, and the number of consecutive events that had it.
type LagCount [2]int64

// StreamRange is what a subscriber received of the transactions from From up to, but excluding, To.
type StreamRange struct {
	Subscriber int    `json:"subscriber"`
	Part       uint16 `json:"part,omitzero"`
	Runtime    string `json:"runtime"`
	Account    string `json:"account"`
	// Sequence counts the subscriber's ranges from 0.
	Sequence int         `json:"sequence"`
	From     Position    `json:"from"`
	To       Position    `json:"to"`
	Events   EventDigest `json:"events"`
	// Lags omits the events before the timed phase, and those of a late subscriber until it has caught up.
	Lags []LagCount `json:"lags,omitempty"`
	// Ending is set in the last range only, as are the remaining fields.
	Ending Ending `json:"ending,omitzero"`
	IsLate bool   `json:"late,omitzero"`
	// CatchUpMs is the time that a late subscriber took to pass the newest round of its process.
	CatchUpMs int64 `json:"catch_up_ms,omitzero"`
}

func (s *StreamRange) validate() error {
	if s.Ending != "" && s.Ending != Complete && s.Ending != Unfinished && s.Ending != Stalled {
		return fmt.Errorf("ending=%.80q, expected %s, %s or %s", s.Ending, Complete, Unfinished, Stalled)
	}
	if s.CatchUpMs < 0 || s.CatchUpMs > maxLagMs {
		return fmt.Errorf("catch_up_ms=%d is outside [0, %d]", s.CatchUpMs, int64(maxLagMs))
	}
	remainingCount := int64(s.Events.Count)
	for _, lag := range s.Lags {
		if lag[0] < 0 || lag[0] > maxLagMs || lag[1] < 1 || lag[1] > remainingCount {
			return fmt.Errorf("lag=%v, expected milliseconds in [0, %d] and a count in [1, %d]", lag, int64(maxLagMs), remainingCount)
		}
		remainingCount -= lag[1]
	}
	return nil
}
