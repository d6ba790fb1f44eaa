package compute

import (
	"sync"

	"github.com/maren-ledger/maren/internal/storage/store"
)

// durableRound is the highest round that a replica's log has synced.
type durableRound struct {
	mutex    sync.Mutex
	changed  sync.Cond
	round    uint64
	isClosed bool
}

func newDurableRound() *durableRound {
	d := &durableRound{}
	d.changed.L = &d.mutex
	return d
}

func (d *durableRound) setRound(round uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.round = round
	d.changed.Broadcast()
}

// close states that no further round becomes durable.
func (d *durableRound) close() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isClosed = true
	d.changed.Broadcast()
}

func (d *durableRound) waitForRound(round uint64) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for d.round < round {
		if d.isClosed {
			return store.ErrClosed
		}
		d.changed.Wait()
	}
	return nil
}
