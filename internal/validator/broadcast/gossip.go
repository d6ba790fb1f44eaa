package broadcast

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtconsensus "github.com/cometbft/cometbft/proto/tendermint/consensus"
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
	step       *cmtconsensus.NewRoundStep
	validBlock *cmtconsensus.NewValidBlock
	// startedHeight has a timer, which makes it the overdueHeight.
	startedHeight, overdueHeight int64
	// sources are the peers that have been asked for gossip in overdueHeight.
	sources []p2p.Peer
}

// DelayGossip returns the switch for a consensus reactor. The reactor then asks for gossip only in a
// height that is not committed within delay after its first round began. It serves others at all times.
//
// It asks two random peers, and one more after each further delay. Each of them sends all that the
// validator lacks, so asking every peer at once would keep the next heights of a busy machine overdue too.
func DelayGossip(peers p2p.Switcher, delay time.Duration) p2p.Switcher {
	return &gossipGate{Switcher: peers, delay: delay, step: &cmtconsensus.NewRoundStep{}}
}

// BroadcastAsync gets each announcement on a goroutine of its own, and so in any order.
func (g *gossipGate) BroadcastAsync(envelope p2p.Envelope) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch message := envelope.Message.(type) {
	case *cmtconsensus.NewRoundStep:
		g.recordStep(message)
	case *cmtconsensus.NewValidBlock:
		if message.Height >= g.validBlock.GetHeight() {
			g.validBlock = message
		}
	}
	g.sendToSources(p2p.Peer.Send, envelope)
}

// TryBroadcast gets the announcement of each received vote.
func (g *gossipGate) TryBroadcast(envelope p2p.Envelope) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.sendToSources(p2p.Peer.TrySend, envelope)
}

func (g *gossipGate) sendToSources(send func(p2p.Peer, p2p.Envelope) bool, envelope p2p.Envelope) {
	if g.step.Height == g.overdueHeight {
		for _, source := range g.sources {
			go send(source, envelope)
		}
	}
}

func (g *gossipGate) recordStep(next *cmtconsensus.NewRoundStep) {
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
	step, validBlock := g.step, g.validBlock
	if step.Height != height || !g.IsRunning() {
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
		g.sources = append(g.sources, recipient)
		// A peer ignores a valid block that arrives before the step of its height.
		go func() {
			if recipient.Send(p2p.Envelope{ChannelID: consensus.StateChannel, Message: step}) && validBlock.GetHeight() == height {
				recipient.Send(p2p.Envelope{ChannelID: consensus.StateChannel, Message: validBlock})
			}
		}()
	}
}
