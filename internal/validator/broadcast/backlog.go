package broadcast

import (
	"cmp"
	"slices"
	"sync"

	"github.com/maren-ledger/maren/protocol"
)

// A backlog has room for all that a hub forwards in a height or two.
const (
	maxBacklogMessages = 2 * protocol.MaxValidators
	maxBacklogBytes    = 2 * protocol.MaxBlockBytes
)

// position is a consensus round.
type position struct {
	height int64
	round  int32
}

func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.height, other.height), cmp.Compare(p.round, other.round))
}

// backlog holds one peer's newest messages for rounds that consensus has not reached, which it would drop.
type backlog struct {
	mutex     sync.Mutex
	messages  []heldMessage
	sizeBytes int
}

type heldMessage struct {
	due       position
	sizeBytes int
	deliver   func()
}

// deliverAt runs deliver once consensus has reached due.
func (p *Path) deliverAt(sender *peer, due position, sizeBytes int, deliver func()) {
	held := &sender.backlog
	held.mutex.Lock()
	held.messages, held.sizeBytes = append(held.messages, heldMessage{due, sizeBytes, deliver}), held.sizeBytes+sizeBytes
	for len(held.messages) > maxBacklogMessages || held.sizeBytes > maxBacklogBytes {
		held.messages, held.sizeBytes = held.messages[1:], held.sizeBytes-held.messages[0].sizeBytes
	}
	held.mutex.Unlock()
	if current := p.pacer.getPosition(); due.compare(current) <= 0 {
		held.deliverDue(current)
	}
}

func (b *backlog) deliverDue(current position) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.messages = slices.DeleteFunc(b.messages, func(message heldMessage) bool {
		isDue := message.due.compare(current) <= 0
		if isDue && message.due.height == current.height {
			message.deliver()
		}
		if isDue {
			b.sizeBytes -= message.sizeBytes
		}
		return isDue
	})
}
