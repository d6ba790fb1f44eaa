package round

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// maxDeferredPerSender covers a proposal, a vote and round data for every round of a pipeline.
const maxDeferredPerSender = 64

// errFutureEpoch reports a message from a committee that the node's ledger view does not show yet.
var errFutureEpoch = errors.New("message belongs to a future epoch")

type deferredMessage struct {
	message *pb.PeerMessage
	charge  charge
}

// deferredMessages wait for the next epoch, in order of arrival.
type deferredMessages []deferredMessage

// HandleMessage records a peer's message, other than forwarded transactions. An error means that
// the message was invalid or past a bound, and was dropped.
func (m *Machine) HandleMessage(now time.Time, sender string, message *pb.PeerMessage) error {
	m.now = now
	if !m.isHost(sender) {
		return fmt.Errorf("sender=%s does not host runtime=%s", sender, m.Runtime)
	}
	if message.GetVote() != nil || message.GetProposal() != nil {
		delete(m.drainingPeers, sender)
		if sender == m.proposer.node {
			m.proposer.lastMessageAt = now
		}
	}
	var err error
	switch kind := message.GetKind().(type) {
	case *pb.PeerMessage_Proposal:
		err = m.handleProposal(sender, kind.Proposal)
	case *pb.PeerMessage_Vote:
		err = m.handleVote(sender, kind.Vote)
	case *pb.PeerMessage_Commitment:
		err = m.handleCommitment(kind.Commitment)
	case *pb.PeerMessage_RoundData:
		err = m.handleRoundData(sender, kind.RoundData)
	case *pb.PeerMessage_RoundsRequest:
		err = m.handleRoundsRequest(sender, kind.RoundsRequest)
	case *pb.PeerMessage_Departure:
		m.handleDeparture(sender)
	default:
		err = fmt.Errorf("unexpected peer message kind=%T", kind)
	}
	if errors.Is(err, errFutureEpoch) {
		return m.deferMessage(sender, message)
	}
	return err
}

// checkInputScope checks that a valid input belongs to this runtime and to no future epoch.
func (m *Machine) checkInputScope(input *pb.RoundInput) error {
	if input.GetRuntime() != m.Runtime {
		return fmt.Errorf("round input has runtime=%q, expected %q", input.GetRuntime(), m.Runtime)
	}
	if input.Epoch > m.membership.committee.GetEpoch() {
		return errFutureEpoch
	}
	return nil
}

func (m *Machine) deferMessage(sender string, message *pb.PeerMessage) error {
	if countFunc(m.deferred, func(other deferredMessage) bool { return other.charge.source == sender }) >= maxDeferredPerSender {
		return fmt.Errorf("%w: sender=%s exceeds max_deferred_messages=%d", errFutureEpoch, sender, maxDeferredPerSender)
	}
	cost := charge{source: sender, sizeBytes: proto.Size(message)}
	if err := m.reserveMemory(0, cost); err != nil {
		return err
	}
	m.recordMark(MarkMessageDeferred)
	m.deferred = append(m.deferred, deferredMessage{message: message, charge: cost})
	return nil
}

func (m *Machine) replayDeferredMessages() {
	messages := m.deferred
	m.deferred = nil
	for _, deferred := range messages {
		m.releaseMemory(deferred.charge)
		// An invalid message is dropped, as it would have been on arrival.
		_ = m.HandleMessage(m.now, deferred.charge.source, deferred.message)
	}
}

func (m *Machine) sendMessage(to []string, message *pb.PeerMessage) {
	if len(to) > 0 {
		m.emitAction(Send{To: to, Message: message})
	}
}

func (m *Machine) sendProposal(to []string, proposal *pb.Proposal) {
	m.sendMessage(to, &pb.PeerMessage{Kind: &pb.PeerMessage_Proposal{Proposal: proposal}})
}

func (m *Machine) sendVote(to []string, vote *pb.Vote) {
	m.sendMessage(to, &pb.PeerMessage{Kind: &pb.PeerMessage_Vote{Vote: vote}})
}

func (m *Machine) sendCommitment(to []string, commitment *pb.Commitment) {
	m.sendMessage(to, &pb.PeerMessage{Kind: &pb.PeerMessage_Commitment{Commitment: commitment}})
}

func (m *Machine) sendRoundData(to []string, data *pb.RoundData) {
	m.sendMessage(to, &pb.PeerMessage{Kind: &pb.PeerMessage_RoundData{RoundData: data}})
}
