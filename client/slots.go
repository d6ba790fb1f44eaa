package client

// workSlots bounds the callers that run inside the Client at once. A caller holds a slot except while
// it waits for the network.
//
// One block wakes thousands of callers. Without the bound they queue on one mutex, and the garbage
// collector's time to shrink their stacks is quadratic in the length of that queue. A channel's queue
// has no such cost. See journal/client.md.
type workSlots chan struct{}

const workSlotCount = 64

func (s workSlots) acquireSlot() { s <- struct{}{} }

func (s workSlots) releaseSlot() { <-s }

// waitWithoutSlot requires a slot, and holds one again when it returns.
func (s workSlots) waitWithoutSlot(wait func() error) error {
	s.releaseSlot()
	defer s.acquireSlot()
	return wait()
}
