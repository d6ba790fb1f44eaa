package round

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// pushRoundData sends each newly certified round to this node's share of the followers. They
// apply it while validators finalize it, so they answer clients as early as the executors do,
// and can take a seat in the next epoch without a pause.
func (m *Machine) pushRoundData() {
	certified, _ := m.splitBranch()
	for _, result := range certified {
		if !result.pushed && result.data != nil {
			result.pushed = true
			m.sendRoundData(m.listAssignedFollowers(result), result.data)
		}
	}
}

// listAssignedFollowers divides the hosts that did not sign among the primaries other than the
// proposer, whose link is the busiest. The signers divide the share of a primary that did not sign.
func (m *Machine) listAssignedFollowers(certified *result) (followers []string) {
	committee := protocol.FindCommittee(m.view.Committees, certified.header.Input.Epoch)
	signers := cmp.Or(certified.announcedSigners, certified.signers)
	ownSeat, isMember := m.findOwnSeat(committee)
	if !isMember || !signers.Has(ownSeat) {
		return nil
	}
	proposer := protocol.SeatSet(0).With(certified.header.Input.ProposerSeat)
	listSenders := func(seats protocol.SeatSet) []uint32 { return slices.Collect(cmp.Or(seats&^proposer, seats).All()) }
	primaries, substitutes := listSenders(1<<committee.Quorum-1), listSenders(signers)
	for index, host := range m.view.Hosts {
		sender := primaries[index%len(primaries)]
		if !signers.Has(sender) {
			sender = substitutes[index/len(primaries)%len(substitutes)]
		}
		if seat, hasSeat := findSeat(committee, host); sender == ownSeat && (!hasSeat || !(signers | proposer).Has(seat)) {
			followers = append(followers, host)
		}
	}
	return followers
}

func (m *Machine) handleRoundData(sender string, data *pb.RoundData) error {
	header := data.GetHeader()
	if err := protocol.ValidateHeader(header); err != nil {
		return err
	}
	round := m.openRound(header.Input.Round)
	if round == nil || m.Audit {
		return nil
	}
	target := round.findResult(m.Chain.HashHeader(header))
	if target != nil && target.data != nil || round.finalized != nil && target != round.finalized {
		return nil
	}
	if target == nil {
		if err := m.checkInputScope(header.Input); err != nil {
			return err
		}
		_, isCurrentMember := findSeat(m.membership.committee, sender)
		_, isPreviousMember := findSeat(m.view.Committees.GetPrevious(), sender)
		if !isCurrentMember && !isPreviousMember {
			return fmt.Errorf("round=%d: sender=%s of unfinalized round data holds no seat", header.Input.Round, sender)
		}
	}
	if _, err := m.Chain.CheckRoundData(data); err != nil {
		return err
	}
	target, err := m.openClaimedResult(round, header, sender)
	if err != nil {
		return err
	}
	cost := charge{source: sender, sizeBytes: proto.Size(data)}
	if err := m.reserveMemory(header.Input.Round, cost); err != nil {
		return err
	}
	m.fetch.roundBytes = cost.sizeBytes
	// The copy omits unknown fields, which no hash covers.
	target.data, target.dataCharge = &pb.RoundData{Header: header, WriteLog: data.WriteLog, Outcomes: data.Outcomes}, cost
	return nil
}

// handleRoundsRequest answers from memory where it can: the requester may have seen a block that
// this node has not. It answers before the verified tip too, or a committee could not recover.
func (m *Machine) handleRoundsRequest(sender string, request *pb.RoundsRequest) error {
	first, count := request.GetFirstRound(), uint64(request.GetRoundCount())
	if first == 0 || first > math.MaxInt64 || count > protocol.MaxFetchRounds {
		return fmt.Errorf("rounds request has first_round=%d round_count=%d, expected a round from 1 and at most %d", first, count, protocol.MaxFetchRounds)
	}
	if request.ProposalsOnly {
		m.emitAction(ServeRounds{To: sender, Request: request})
		return nil
	}
	next, end := first, first+count
	serveStored := func(storedEnd uint64) {
		if next < storedEnd {
			m.emitAction(ServeRounds{To: sender, Request: &pb.RoundsRequest{FirstRound: next, RoundCount: uint32(storedEnd - next)}})
			next = storedEnd
		}
	}
	serveStored(min(end, m.applied.getRound()+1))
	for _, result := range m.branch {
		if result.getRound() == next && next < end && result.data != nil {
			m.sendRoundData([]string{sender}, result.data)
			next++
		}
	}
	serveStored(end)
	return nil
}
