package fastpath

import (
	"cmp"
	"slices"
	"sync"
)

// maxBacklogMessages covers a proposal and two votes for each of a few heights.
const maxBacklogMessages = 12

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
	mutex    sync.Mutex
	messages []heldMessage
}

type heldMessage struct {
	due     position
	deliver func()
}

// deliverAt runs deliver once consensus has reached due.
func (p *Path) deliverAt(sender *peer, due position, deliver func()) {
	held := &sender.backlog
	held.mutex.Lock()
	if len(held.messages) == maxBacklogMessages {
		held.messages = slices.Delete(held.messages, 0, 1)
	}
	held.messages = append(held.messages, heldMessage{due, deliver})
	held.mutex.Unlock()
	held.deliverDue(p.pacer.getPosition())
}

func (b *backlog) deliverDue(current position) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.messages = slices.DeleteFunc(b.messages, func(message heldMessage) bool {
		isDue := message.due.compare(current) <= 0
		if isDue && message.due.height == current.height {
			message.deliver()
		}
		return isDue
	})
}
