package round

import (
	"cmp"
	"fmt"
	"math"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// latePushDelay is how long a certified round's data stays with the eager hosts alone. The lazy ones request
// it once it is finalized, but an outage of the validators must not leave it with fewer copies.
const latePushDelay = 2 * protocol.MaxFeedDelay

// publisher gives other hosts the data of rounds, unasked or on request.
//
// Only a round's signers push it, and each host is in the share of at most one of them. The state is
// result.pushPhase, which only advances.
type publisher struct {
	*sharedState
	laziness *laziness
}

// pushPhase tells which hosts have been sent a round's data.
type pushPhase uint8

const (
	pushedToNone pushPhase = iota
	pushedToEager
	pushedToAll
)

// pushRoundData sends each newly certified round to this node's share of the eager followers. They hold
// it by the time that validators finalize it, and can take a seat in the next epoch without a pause.
func (p *publisher) pushRoundData() {
	certified, _ := p.window.splitBranch()
	for _, result := range certified {
		if result.data == nil {
			continue
		}
		if result.pushPhase == pushedToNone {
			result.pushPhase = pushedToEager
			eager, _ := p.listAssignedFollowers(result)
			p.sendRoundData(eager, result.data)
		}
		if result.pushPhase == pushedToEager && result.getRound() > p.window.finalizedRound {
			p.checkLatePushTimer(result)
		}
	}
}

func (p *publisher) checkLatePushTimer(unfinalized *result) {
	pushAt := unfinalized.certifiedAt.Add(latePushDelay)
	p.scheduleWakeup(pushAt)
	if p.hasPassed(pushAt) {
		unfinalized.pushPhase = pushedToAll
		_, lazy := p.listAssignedFollowers(unfinalized)
		p.sendRoundData(lazy, unfinalized.data)
	}
}

// listAssignedFollowers divides the hosts that still lack a round's data among the primaries. The signers
// divide the share of a primary that did not sign.
func (p *publisher) listAssignedFollowers(certified *result) (eager, lazy []string) {
	input := certified.header.Input
	committee := protocol.FindCommittee(p.membership.view.Committees, input.Epoch)
	signers := cmp.Or(certified.announcedSigners, certified.signers)
	ownSeat, hasOwnSeat := p.membership.findOwnSeat(committee)
	if !hasOwnSeat || !signers.Has(ownSeat) {
		return nil, nil
	}
	holders := signers.With(input.ProposerSeat)
	for signer := range signers.All() {
		holders |= p.membership.findAssignedBackups(certified, committee, signer)
	}
	primaries := listSenders(getPrimarySeats(committee), input)
	substitutes := listSenders(signers, input)
	participants := p.membership.findParticipants(certified, committee)
	pushCounts := map[string]int{}
	for index, host := range p.membership.view.Hosts {
		seat, hasSeat := findSeat(committee, host)
		if hasSeat && holders.Has(seat) {
			continue
		}
		if !hasSeat {
			operator := p.membership.findOperator(host)
			if pushCounts[operator] == protocol.MaxFreeRoundCopies {
				continue
			}
			pushCounts[operator]++
		}
		sender := primaries[index%len(primaries)]
		if !signers.Has(sender) {
			sender = substitutes[index/len(primaries)%len(substitutes)]
		}
		isParticipant := hasSeat && participants.Has(seat)
		switch {
		case sender != ownSeat:
		case isParticipant || p.laziness.needsPushes(host):
			eager = append(eager, host)
		default:
			lazy = append(lazy, host)
		}
	}
	return eager, lazy
}

// handleRoundsRequest answers from memory where it can: the requester may have seen a block that
// this node has not. It answers before the verified tip too, or a committee could not recover.
func (p *publisher) handleRoundsRequest(sender string, request *pb.RoundsRequest) error {
	first := request.GetFirstRound()
	count := uint64(request.GetRoundCount())
	if first == 0 || first > math.MaxInt64 || count > protocol.MaxFetchRounds {
		return fmt.Errorf("rounds request has first_round=%d round_count=%d, expected a round from 1 and at most %d",
			first, count, protocol.MaxFetchRounds)
	}
	p.laziness.grantPushLease(sender, request)
	if request.ProposalsOnly {
		p.emitAction(ServeRounds{To: sender, Request: request})
		return nil
	}
	next := first
	end := first + count
	serveStored := func(storedEnd uint64) {
		if next < storedEnd {
			stored := &pb.RoundsRequest{FirstRound: next, RoundCount: uint32(storedEnd - next)}
			p.emitAction(ServeRounds{To: sender, Request: stored})
			next = storedEnd
		}
	}
	serveStored(min(end, p.window.applied.getRound()+1))
	for _, result := range p.window.branch {
		if result.getRound() == next && next < end && result.data != nil {
			p.window.sendRound([]string{sender}, result)
			next++
		}
	}
	serveStored(end)
	return nil
}
