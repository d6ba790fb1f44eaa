package broadcast

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

const (
	// keepaliveInterval is the time between two keepalives, each to another peer. announcementInterval
	// replaces it while a peer may lack this validator's preferred block interval.
	keepaliveInterval    = time.Second
	announcementInterval = 50 * time.Millisecond
	// preferenceInterval is the least time between two computations of that preference, whose inputs change no faster.
	preferenceInterval = 500 * time.Millisecond
	// minIntervalChange is the least change of the preferred block interval that is announced.
	minIntervalChange = 5 * time.Millisecond
)

// intervalAnnouncement is this validator's preferred block interval.
type intervalAnnouncement struct {
	intervalUs atomic.Uint32
	// informedCount is the number of keepalives since intervalUs changed or a peer connected.
	informedCount atomic.Int64
}

// maintainLinks sends a batch without messages to one peer after the other. It states the preferred
// block interval, and opens the link before its peer becomes a hub or the proposer.
func (p *Path) maintainLinks(ctx context.Context) {
	previous := p.options.Name
	updates := rate.Sometimes{Interval: preferenceInterval}
	for delay := announcementInterval; wait.Sleep(ctx, delay) == nil; {
		updates.Do(p.updateAnnouncement)
		peers := p.peers.getIndex().byName
		if next := findSuccessor(peers, previous); next != nil {
			next.sender.Send(&pb.ConsensusBatch{BlockIntervalUs: p.announcement.intervalUs.Load()})
			previous = next.name
		}
		informedCount := p.announcement.informedCount.Add(1)
		delay = announcementInterval
		if informedCount >= int64(len(peers)) {
			delay = keepaliveInterval
		}
	}
}

// findSuccessor returns the peer that follows name in cyclic order, or nil if there is none.
func findSuccessor(peers map[string]*Peer, name string) *Peer {
	var first, next *Peer
	for _, peer := range peers {
		if first == nil || peer.name < first.name {
			first = peer
		}
		if peer.name > name && (next == nil || peer.name < next.name) {
			next = peer
		}
	}
	return cmp.Or(next, first)
}

func (p *Path) updateAnnouncement() {
	if p.options.GetPreferredInterval == nil {
		return
	}
	preferred := p.options.GetPreferredInterval()
	announced := time.Duration(p.announcement.intervalUs.Load()) * time.Microsecond
	if (preferred - announced).Abs() >= minIntervalChange {
		p.announcement.intervalUs.Store(uint32(preferred.Round(minIntervalChange).Microseconds()))
		p.announcement.informedCount.Store(0)
	}
}

// ComputeMedianInterval returns the median of the validators' preferred block intervals. Each comes over
// its sender's own link, and this validator's value stands in for a missing one, so fewer than half of
// the validators cannot move the result outside the range of the others.
func (p *Path) ComputeMedianInterval() time.Duration {
	ownUs := p.announcement.intervalUs.Load()
	peers := p.peers.getIndex().byName
	intervalsUs := append(make([]uint32, 0, len(peers)+1), ownUs)
	for _, peer := range peers {
		intervalsUs = append(intervalsUs, cmp.Or(peer.blockIntervalUs.Load(), ownUs))
	}
	slices.Sort(intervalsUs)
	return time.Duration(intervalsUs[len(intervalsUs)/2]) * time.Microsecond
}
