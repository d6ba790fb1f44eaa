package round

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// HandleMessage records a peer's message, other than forwarded transactions. An error means that
// the message was invalid or past a bound, and was dropped.
func (m *Machine) HandleMessage(now time.Time, sender string, message *pb.PeerMessage) error {
	m.now = now
	err := m.dispatchMessage(sender, message)
	if errors.Is(err, errFutureEpoch) {
		return m.deferMessage(sender, message)
	}
	return err
}

func (m *Machine) dispatchMessage(sender string, message *pb.PeerMessage) error {
	if !m.membership.isHost(sender) {
		return fmt.Errorf("sender=%s does not host runtime=%s", sender, m.Runtime)
	}
	m.recordActivity(sender, message)
	m.fetcher.recordLiveSource(sender)
	m.peers.recordMessage(sender)
	switch kind := message.GetKind().(type) {
	case *pb.PeerMessage_Proposal:
		return m.voter.handleProposal(sender, kind.Proposal)
	case *pb.PeerMessage_Vote:
		return m.voter.handleVote(sender, kind.Vote, message.Pace)
	case *pb.PeerMessage_Commitment:
		if err := m.window.handleCommitment(kind.Commitment); err != nil {
			return err
		}
		if sender == m.leadership.getProposer() {
			m.local.recordVoterPace(kind.Commitment.Header, message.Pace)
		}
	case *pb.PeerMessage_RoundData:
		return m.fetcher.handleRoundData(sender, kind.RoundData)
	case *pb.PeerMessage_RoundsRequest:
		return m.publisher.handleRoundsRequest(sender, kind.RoundsRequest)
	case *pb.PeerMessage_Complaint:
		return m.complaints.handleComplaint(sender, kind.Complaint)
	case *pb.PeerMessage_Probe:
		m.dispatchProbe(sender, kind.Probe)
	case *pb.PeerMessage_Departure:
		m.peers.recordDeparture(sender)
	case *pb.PeerMessage_Heartbeat:
		m.handover.handleHeartbeat(sender)
		m.leadership.handleHeartbeat(sender)
	case *pb.PeerMessage_Handover:
		m.handover.handleHandover(sender, kind.Handover)
	case *pb.PeerMessage_DisputedProposal:
		return m.misconduct.handleDisputedProposal(kind.DisputedProposal)
	default:
		return fmt.Errorf("unexpected peer message kind=%T", kind)
	}
	return nil
}

// recordActivity notes that the sender of a message takes part in rounds.
func (m *Machine) recordActivity(sender string, message *pb.PeerMessage) {
	signedInput := cmp.Or(message.GetProposal().GetInput(), message.GetVote().GetHeader().GetInput())
	if signedInput != nil {
		m.peers.cancelDeparture(sender)
	}
	input := cmp.Or(signedInput, message.GetCommitment().GetHeader().GetInput())
	if sender == m.leadership.getProposer() && m.membership.isCurrent(input) {
		m.handover.recordProposerMessage()
		m.leadership.recordRoundMessage()
	}
}

// FindInput returns nil for a message that belongs to no round.
func FindInput(message *pb.PeerMessage) *pb.RoundInput {
	header := cmp.Or(message.GetVote().GetHeader(), message.GetCommitment().GetHeader(), message.GetRoundData().GetHeader())
	return cmp.Or(header.GetInput(), message.GetProposal().GetInput())
}

func (m *Machine) dispatchProbe(sender string, probe *pb.Probe) {
	switch seat, hasSeat := findSeat(m.membership.committee, sender); {
	case !hasSeat:
	case probe.GetIsReply() && probe.Sequence == regionProbeSequence:
		m.peers.recordProbeReply(sender)
	default:
		m.complaints.handleProbe(sender, seat, probe)
	}
}

// HandleVerifiedMessage is HandleMessage for a message for which VerifyMessage has returned passed and no error.
func (m *Machine) HandleVerifiedMessage(now time.Time, sender string, message *pb.PeerMessage, passed Verification) error {
	m.verification = passed
	defer func() { m.verification = Verification{} }()
	return m.HandleMessage(now, sender, message)
}
