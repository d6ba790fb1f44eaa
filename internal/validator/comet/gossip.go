package comet

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	consensuspb "github.com/cometbft/cometbft/proto/tendermint/consensus"
)

// initialSourceCount peers are asked for gossip first, so that one faulty peer delays nothing.
const initialSourceCount = 2

// gossipGate withholds what the consensus reactor broadcasts. Peers gossip only for the position that
// a validator has announced, so one that announces nothing gets no duplicates of pushed messages.
type gossipGate struct {
	p2p.Switcher
	delay time.Duration

	mutex sync.Mutex
	// step and validBlock are the latest announcements of their kinds.
	step       *consensuspb.NewRoundStep
	validBlock *consensuspb.NewValidBlock
	// startedHeight has a timer, which makes it the overdueHeight.
	startedHeight, overdueHeight int64
	// sources are the peers that have been asked for gossip in overdueHeight.
	sources []p2p.Peer
}

// delayGossip returns the switch for a consensus reactor. The reactor then asks for gossip only in a
// height that is not committed within delay after its first round began. It serves others at all times.
//
// It asks two random peers, and one more after each further delay. Each of them sends all that the
// validator lacks, so asking every peer at once would keep the next heights of a busy machine overdue too.
func delayGossip(peers p2p.Switcher, delay time.Duration) p2p.Switcher {
	return &gossipGate{Switcher: peers, delay: delay, step: &consensuspb.NewRoundStep{}}
}

// BroadcastAsync gets each announcement on a goroutine of its own, and so in any order.
func (g *gossipGate) BroadcastAsync(envelope p2p.Envelope) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch message := envelope.Message.(type) {
	case *consensuspb.NewRoundStep:
		if message.Height == 1 {
			// While CometBFT ingests block 1, it announces that block's commit, for which peers close the link.
			message.LastCommitRound = -1
		}
		g.recordStep(message)
	case *consensuspb.NewValidBlock:
		if message.Height >= g.validBlock.GetHeight() {
			g.validBlock = message
		}
	}
	if g.step.Height == g.overdueHeight {
		// A peer that misses an announcement is asked anew by the next requestGossip.
		g.sources = slices.DeleteFunc(g.sources, func(source p2p.Peer) bool { return !source.TrySend(envelope) })
	}
}

// TryBroadcast gets the announcement of each received vote.
func (g *gossipGate) TryBroadcast(envelope p2p.Envelope) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.step.Height != g.overdueHeight {
		return
	}
	for _, source := range g.sources {
		source.TrySend(envelope)
	}
}

func (g *gossipGate) recordStep(next *consensuspb.NewRoundStep) {
	step := cstypes.RoundStepType(next.Step)
	if consensus.CompareHRS(next.Height, next.Round, step, g.step.Height, g.step.Round, cstypes.RoundStepType(g.step.Step)) > 0 {
		g.step = next
	}
	if step > cstypes.RoundStepNewHeight && next.Height > g.startedHeight {
		g.startedHeight = next.Height
		time.AfterFunc(g.delay, func() { g.requestGossip(next.Height, initialSourceCount) })
	}
}

func (g *gossipGate) requestGossip(height int64, sourceCount int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.step.Height != height || !g.IsRunning() {
		return
	}
	peers := g.Peers().Copy()
	g.sources = slices.DeleteFunc(g.sources, func(source p2p.Peer) bool { return g.overdueHeight != height || !slices.Contains(peers, source) })
	g.overdueHeight = height
	time.AfterFunc(g.delay, func() { g.requestGossip(height, sourceCount+1) })
	for _, index := range rand.Perm(len(peers)) {
		recipient := peers[index]
		if len(g.sources) == sourceCount || slices.Contains(g.sources, recipient) {
			continue
		}
		wasSent := g.announcePosition(recipient)
		if wasSent {
			g.sources = append(g.sources, recipient)
		}
	}
}

// announcePosition sends the step first, because a peer ignores a valid block of another height.
func (g *gossipGate) announcePosition(recipient p2p.Peer) (wasSent bool) {
	wasSent = recipient.TrySend(p2p.Envelope{ChannelID: consensus.StateChannel, Message: g.step})
	if !wasSent || g.validBlock.GetHeight() != g.step.Height {
		return wasSent
	}
	return recipient.TrySend(p2p.Envelope{ChannelID: consensus.StateChannel, Message: g.validBlock})
}
