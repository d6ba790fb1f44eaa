package compute

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// fetchTimeout also bounds the concurrent fetches, since the Machine paces its repetitions.
const fetchTimeout = 3 * time.Second

func (r *replica) fetchProofs(action round.FetchProofs) {
	ctx, cancel := context.WithTimeout(r.ctx, fetchTimeout)
	defer cancel()
	rounds, err := r.node.ledger.FetchRounds(ctx, r.runtime, action.FirstRound, int(action.RoundCount))
	if err != nil {
		r.logger.Debug("round proofs not fetched", "error", err)
		return
	}
	r.recordEvent(func(now time.Time) {
		for _, round := range rounds {
			r.handleFinalized(now, round.Header, round.Proof)
		}
	})
}

// serveRounds answers one request of a peer at a time, and drops the others.
func (r *replica) serveRounds(action round.ServeRounds) {
	requester := r.peers.findPeer(action.To)
	if requester == nil || !requester.serving.TryLock() {
		return
	}
	defer requester.serving.Unlock()
	if r.waitUntilLogged(r.getTip()) != nil {
		return
	}
	readMessages := r.readRoundMessages
	if action.Request.ProposalsOnly {
		readMessages = r.readProposalMessages
	}
	for offset := range uint64(action.Request.RoundCount) {
		messages, err := r.readWithinBudget(action.To, requester.budget.recentRounds, func() ([]*pb.PeerMessage, error) {
			return readMessages(action.Request.FirstRound + offset)
		})
		r.logFailure("round not served", err)
		for _, message := range messages {
			if action.To == r.node.name {
				r.handlePeerMessage(action.To, message)
			} else if !r.peers.send([]string{action.To}, message) {
				return
			}
		}
	}
}

// readWithinBudget charges one round of the log to a requester other than the node itself.
func (r *replica) readWithinBudget(
	requester string, allowance *ratelimit.Allowance, read func() ([]*pb.PeerMessage, error),
) ([]*pb.PeerMessage, error) {
	if requester == r.node.name {
		return read()
	}
	if err := allowance.BeginTask(r.ctx); err != nil {
		return nil, err
	}
	messages, err := read()
	work := workMeter{cost: protocol.MessageCost}
	for _, message := range messages {
		work.addWork(proto.Size(message), protocol.ByteCost)
	}
	allowance.EndTask(work.cost)
	return messages, err
}

// readRoundMessages returns the round's data, or else the proposals that the node voted for.
func (r *replica) readRoundMessages(round uint64) ([]*pb.PeerMessage, error) {
	data, err := r.storage.log.GetData(round)
	if err == nil {
		return []*pb.PeerMessage{{Kind: &pb.PeerMessage_RoundData{RoundData: data}}}, nil
	}
	if !errors.Is(err, roundlog.ErrNotFound) {
		return nil, err
	}
	return r.readProposalMessages(round)
}

func (r *replica) readProposalMessages(round uint64) ([]*pb.PeerMessage, error) {
	proposals, err := r.storage.log.ListProposals(round)
	messages := make([]*pb.PeerMessage, len(proposals))
	for index, proposal := range proposals {
		messages[index] = &pb.PeerMessage{Kind: &pb.PeerMessage_Proposal{Proposal: proposal}}
	}
	return messages, err
}

func (r *replica) waitUntilLogged(finalized *snapshot) error {
	select {
	case <-finalized.logged:
		return nil
	case <-r.ctx.Done():
		return r.ctx.Err()
	}
}
