package protocol

// ProofWindow remembers the last SessionProofCount round proofs of one session, each with a
// value. The node calls Add for every round_proof that it sends and the client for every one
// that it receives, both in stream order, so that both ends evict the same entries.
//
// The zero value is empty. A ProofWindow is not safe for concurrent use.
type ProofWindow[Value any] struct {
	entries map[roundID]windowEntry[Value]
	// ring holds the rounds in order of insertion, the oldest at nextSlot.
	ring     [SessionProofCount]roundID
	nextSlot int
}

type roundID struct {
	runtime string
	round   uint64
}

type windowEntry[Value any] struct {
	value Value
	// slot is the round's newest position in the ring; a round sent twice occupies two.
	slot int
}

// Get returns the value of a round in the window. It does not affect the order of eviction.
func (w *ProofWindow[Value]) Get(runtime string, round uint64) (value Value, found bool) {
	entry, found := w.entries[roundID{runtime, round}]
	return entry.value, found
}

// Add records a round proof, and evicts the oldest one if the window is full.
func (w *ProofWindow[Value]) Add(runtime string, round uint64, value Value) {
	if w.entries == nil {
		w.entries = map[roundID]windowEntry[Value]{}
	}
	slot, id := w.nextSlot, roundID{runtime, round}
	if oldest := w.ring[slot]; w.entries[oldest].slot == slot {
		delete(w.entries, oldest)
	}
	w.ring[slot], w.entries[id] = id, windowEntry[Value]{value: value, slot: slot}
	w.nextSlot = (slot + 1) % SessionProofCount
}
