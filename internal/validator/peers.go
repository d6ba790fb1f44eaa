package validator

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	dialInterval = 250 * time.Millisecond
	// outboundPeerCount gives eight links per validator. More links slow gossip down.
	outboundPeerCount = 4
	// extraPeerLifetime is how long the links that were made during a stall outlast it.
	extraPeerLifetime = time.Minute
	// A partitioned link must be replaced. With CometBFT's 60 s and 45 s it would outlive the
	// partition, and stay silent until TCP's next retransmission: up to as long again.
	pingInterval = 4 * time.Second
	pongTimeout  = 3 * time.Second
)

// emptyAddressBook exists because the switch uses its book without a nil check once the validator
// has completed a handshake with itself. Anyone can cause that by joining two connections to it.
type emptyAddressBook struct{}

func (emptyAddressBook) AddAddress(_, _ *p2p.NetAddress) error { return nil }
func (emptyAddressBook) AddPrivateIDs([]string)                {}
func (emptyAddressBook) AddOurAddress(*p2p.NetAddress)         {}
func (emptyAddressBook) OurAddress(*p2p.NetAddress) bool       { return false }
func (emptyAddressBook) MarkGood(p2p.ID)                       {}
func (emptyAddressBook) RemoveAddress(*p2p.NetAddress)         {}
func (emptyAddressBook) HasAddress(*p2p.NetAddress) bool       { return false }
func (emptyAddressBook) Save()                                 {}

func getPeerID(node *pb.NodeRegistration) p2p.ID { return p2p.PubKeyToID(ed25519.PubKey(node.NodeKey)) }

func containsPeer(nodes []*pb.NodeRegistration, id p2p.ID) bool {
	return slices.ContainsFunc(nodes, func(node *pb.NodeRegistration) bool { return getPeerID(node) == id })
}

func (v *validator) checkPeer(id p2p.ID) error {
	if !containsPeer(v.registry.getRegistry().ListValidators(), id) {
		return fmt.Errorf("peer_id=%s is not a registered validator", id)
	}
	return nil
}

// selectNeighbors returns those of the sorted validators that the named one dials. A few validators
// form a full mesh. More form a ring with chords whose lengths grow geometrically, which has a small
// diameter. No two validators dial each other.
func selectNeighbors(validators []*pb.NodeRegistration, name string) (neighbors []*pb.NodeRegistration) {
	count := len(validators)
	index, _ := slices.BinarySearchFunc(validators, name, func(node *pb.NodeRegistration, name string) int { return cmp.Compare(node.Name, name) })
	for rank := range outboundPeerCount {
		offset := rank + 1
		if count > 2*outboundPeerCount+1 {
			offset = max(offset, min((count-1)/2, int(math.Pow(float64(count), float64(rank)/outboundPeerCount))))
		}
		if 2*offset < count || 2*offset == count && index < offset {
			neighbors = append(neighbors, validators[(index+offset)%count])
		}
	}
	return neighbors
}

// maintainPeers keeps the consensus links in line with the registry. A validator that gets no
// blocks also dials random others, so that failed or Byzantine neighbors cannot isolate it.
func (v *validator) maintainPeers(ctx context.Context) {
	var (
		registry   *protocol.Registry
		validators []*pb.NodeRegistration
		stallTime  time.Time
	)
	for ticks := time.Tick(dialInterval); ; {
		if current := v.registry.getRegistry(); current != registry {
			registry, validators = current, current.ListValidators()
		}
		neighbors := selectNeighbors(validators, v.name)
		if v.isStalled() {
			stallTime = time.Now()
			if outboundCount, _, _ := v.consensus.peers.NumPeers(); outboundCount < 4*outboundPeerCount {
				neighbors = append(neighbors, validators[rand.N(len(validators))])
			}
		}
		for _, peer := range v.consensus.peers.Peers().Copy() {
			isExtra := peer.IsOutbound() && !containsPeer(neighbors, peer.ID())
			if !containsPeer(validators, peer.ID()) || isExtra && time.Since(stallTime) > extraPeerLifetime {
				v.consensus.peers.StopPeerGracefully(peer)
			}
		}
		for _, node := range neighbors {
			if id := getPeerID(node); node.Name != v.name && !v.consensus.peers.Peers().Has(id) {
				go v.dialPeer(node)
			}
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

func (v *validator) dialPeer(node *pb.NodeRegistration) {
	address, err := p2p.NewNetAddressString(p2p.IDAddressString(getPeerID(node), node.Validator.ConsensusAddress))
	if err == nil {
		err = v.consensus.peers.DialPeerWithAddress(address)
	}
	if err != nil {
		v.logger.Debug("validator not connected", "validator", node.Name, "error", err)
	}
}
