package simulator

import (
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

const (
	// uplinkSliceTime is the CPU time that a connection to another site gets in its turn.
	uplinkSliceTime = 250 * time.Microsecond
	// A connection within a site gets localSliceFactor times as much, as it did on one-core hosts, where a short
	// round trip opens the congestion window sooner.
	localSliceFactor = 4
	// roundDataSizeFactor is the size of a transaction's outcome and writes against its size in a compressed batch.
	roundDataSizeFactor = 3
)

// uplink shares a host's CPU time for sending among its connections, under Scenario.sendTime.
type uplink struct {
	// busy holds the connections with unsent messages, in the order of their turns.
	busy []*connection
}

type connection struct {
	recipient *host
	unsent    []unsentMessage
}

type unsentMessage struct {
	remainingTime time.Duration
	transmit      func()
}

func (p *process) computeSendTime(message *pb.PeerMessage) time.Duration {
	switch {
	case p.sendTime == 0:
		return 0
	case message.GetProposal() != nil:
		return p.sendTime * time.Duration(p.countBatchTransactions(message.GetProposal()))
	case message.GetRoundData() != nil:
		return p.sendTime * time.Duration(roundDataSizeFactor*len(message.GetRoundData().Outcomes))
	}
	return p.sendTime * time.Duration(len(message.GetTransactions().GetTransactions()))
}

func (s *simulation) countBatchTransactions(proposal *pb.Proposal) int {
	if _, found := s.batchSizes[proposal]; !found {
		s.batchSizes[proposal] = len(s.decodeBatch(proposal))
	}
	return s.batchSizes[proposal]
}

// queueTransmission calls transmit once the message has had its CPU time. Heartbeats and alerts pass the others.
func (p *process) queueTransmission(recipient *host, message *pb.PeerMessage, transmit func()) {
	queued := unsentMessage{remainingTime: p.computeSendTime(message), transmit: transmit}
	index := slices.IndexFunc(p.uplink.busy, func(busy *connection) bool { return busy.recipient == recipient })
	switch {
	case message.GetHeartbeat() != nil || round.IsAlert(message) || index < 0 && queued.remainingTime == 0:
		transmit()
	case index >= 0:
		p.uplink.busy[index].unsent = append(p.uplink.busy[index].unsent, queued)
	default:
		p.uplink.busy = append(p.uplink.busy, &connection{recipient: recipient, unsent: []unsentMessage{queued}})
		if len(p.uplink.busy) == 1 {
			p.sendSlice()
		}
	}
}

func (p *process) sendSlice() {
	current := p.uplink.busy[0]
	sliceTime := uplinkSliceTime
	if current.recipient.site == p.site {
		sliceTime *= localSliceFactor
	}
	sliceTime = min(sliceTime, current.unsent[0].remainingTime)
	p.occupyCore(sliceTime, func() {
		if p.process != p {
			return
		}
		current.unsent[0].remainingTime -= sliceTime
		for len(current.unsent) > 0 && current.unsent[0].remainingTime == 0 {
			current.unsent[0].transmit()
			current.unsent = current.unsent[1:]
		}
		if p.uplink.busy = p.uplink.busy[1:]; len(current.unsent) > 0 {
			p.uplink.busy = append(p.uplink.busy, current)
		}
		if len(p.uplink.busy) > 0 {
			p.sendSlice()
		}
	})
}
