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

// Position is a consensus round.
type Position struct {
	Height int64
	Round  int32
}

// Compare orders positions by height, then by round.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Height, other.Height), cmp.Compare(p.Round, other.Round))
}

// backlog holds one peer's newest messages for rounds that consensus has not reached, which it would drop.
type backlog struct {
	mutex     sync.Mutex
	messages  []heldMessage
	sizeBytes int
}

type heldMessage struct {
	due       Position
	sizeBytes int
	deliver   func()
}

// DeliverAt runs deliver once consensus has reached due.
func (p *Path) DeliverAt(sender *Peer, due Position, sizeBytes int, deliver func()) {
	held := &sender.backlog
	held.mutex.Lock()
	held.messages = append(held.messages, heldMessage{due, sizeBytes, deliver})
	held.sizeBytes += sizeBytes
	for len(held.messages) > maxBacklogMessages || held.sizeBytes > maxBacklogBytes {
		held.sizeBytes -= held.messages[0].sizeBytes
		held.messages = held.messages[1:]
	}
	held.mutex.Unlock()
	if current := p.consensus.GetPosition(); due.Compare(current) <= 0 {
		held.deliverDue(current)
	}
}

// DeliverDue must be called whenever consensus has reached a new position.
func (p *Path) DeliverDue(current Position) {
	for _, sender := range p.peers.getIndex().byName {
		sender.backlog.deliverDue(current)
	}
}

func (b *backlog) deliverDue(current Position) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.messages = slices.DeleteFunc(b.messages, func(message heldMessage) bool {
		isDue := message.due.Compare(current) <= 0
		if isDue && message.due.Height == current.Height {
			message.deliver()
		}
		if isDue {
			b.sizeBytes -= message.sizeBytes
		}
		return isDue
	})
}
