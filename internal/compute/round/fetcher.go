package round

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/peerrank"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// fetchBytes is the intended size of the answer to one RoundsRequest.
	fetchBytes = 8 << 20
	// minFetchBytesPerSecond is the rate below which a source is replaced by the next.
	minFetchBytesPerSecond = 8 << 20
	// sourceFailureLifetime is how long a source that has not answered in time ranks last.
	sourceFailureLifetime = 10 * time.Second
)

// fetcher requests the proofs and the round data that the window lacks, and takes round data from peers.
//
// Data enters the window only if it matches its header, and without a quorum only from a seat. One request for
// certified rounds is outstanding at a time, and every source gets a turn while a round is missing.
type fetcher struct {
	*sharedState
	leadership *leadership
	laziness   *laziness

	// proofRound is the first round of the last FetchProofs action.
	proofRound    uint64
	proofDeadline time.Time

	// dataEndRound is the round after the last one of the outstanding RoundsRequest.
	dataEndRound uint64
	dataDeadline time.Time
	// dataSource is the operator that has the outstanding request.
	dataSource string
	// sources ranks operators, so that more nodes get no more turns. failureCounts selects among their nodes.
	sources       peerrank.Ranking
	failureCounts map[string]int
	// firstAttemptAt is when the node first requested the rounds that it lacks.
	firstAttemptAt time.Time
	// liveMembers have sent a message since firstAttemptAt.
	liveMembers map[string]bool
	// parentEndRound is the round of the latest proposal whose parents were requested, from parentFirstRound on.
	parentFirstRound, parentEndRound uint64
	// roundBytes is the size of the latest round data received.
	roundBytes int
}

// fetchProofs requests the first gap in the finalized headers.
func (f *fetcher) fetchProofs() {
	first := f.window.findHead(f.window.branch).getRound() + 1
	last := min(f.window.finalizedRound, f.window.applied.getRound()+windowRounds)
	if first > last || first > f.window.applied.getRound()+protocol.MaxFetchRounds {
		return
	}
	f.scheduleWakeup(f.proofDeadline)
	if first != f.proofRound || f.hasPassed(f.proofDeadline) {
		f.proofRound = first
		f.proofDeadline = f.startTimer(f.Tuning.RetryInterval)
		f.recordMark(MarkProofsFetched)
		f.emitAction(FetchProofs{FirstRound: first, RoundCount: uint32(min(last-first+1, protocol.MaxFetchRounds))})
	}
}

// fetchRoundData requests the first run of certified rounds whose data the node
// needs. One request is outstanding at a time, and the window bounds what is fetched ahead.
func (f *fetcher) fetchRoundData() {
	// No peer answers a convicted node.
	if !f.membership.isHost(f.Node) {
		return
	}
	missing, _ := f.window.splitBranch()
	for len(missing) > 0 && !f.needsData(missing[0]) {
		missing = missing[1:]
	}
	if len(missing) == 0 {
		return
	}
	first := missing[0]
	requestAt := first.certifiedAt.Add(f.getPushDelay(first))
	f.scheduleWakeup(requestAt)
	if !f.hasPassed(requestAt) {
		return
	}
	switch {
	case first.getRound() >= f.dataEndRound:
		f.firstAttemptAt = f.now
		f.failureCounts = map[string]int{}
		f.liveMembers = map[string]bool{}
	case f.hasPassed(f.dataDeadline):
		f.recordSourceFailure()
	default:
		f.scheduleWakeup(f.dataDeadline)
		return
	}
	count := 1
	maxCount := min(len(missing), protocol.MaxFetchRounds)
	for count < maxCount && count*f.roundBytes < fetchBytes && f.needsData(missing[count]) {
		count++
	}
	transferTime := time.Duration(count*f.roundBytes) * time.Second / minFetchBytesPerSecond
	f.dataEndRound = first.getRound() + uint64(count)
	f.dataDeadline = f.startTimer(f.Tuning.RetryInterval/2 + transferTime)

	request := &pb.RoundsRequest{FirstRound: first.getRound(), RoundCount: uint32(count), ProposalsOnly: f.Audit}
	source := f.selectSource(first.header.Input)
	f.dataSource = f.findSourceKey(source)
	f.requestRounds(source, request)
}

// getPushDelay returns how long a certified round's data may take to arrive without a request.
func (f *fetcher) getPushDelay(certified *result) time.Duration {
	switch {
	// An idle backup sees the quorum before the pushed data can have reached it.
	case certified.getRound() > f.window.finalizedRound:
		return f.Tuning.RetryInterval / 4
	case f.laziness.needsPushes(f.Node):
		return f.Tuning.MinVoteTimeout / 2
	}
	return 0
}

// isAnswerPending reports whether the outstanding request is still expected to deliver a result's data.
func (f *fetcher) isAnswerPending(certified *result) bool {
	if certified.getRound() >= f.dataEndRound || !f.needsData(certified) {
		return false
	}
	f.scheduleWakeup(f.dataDeadline)
	return !f.hasPassed(f.dataDeadline)
}

func (f *fetcher) requestRounds(source string, request *pb.RoundsRequest) {
	if source != f.Node {
		if !f.laziness.isLazy() {
			f.recordMark(MarkRoundDataFetched)
		}
		f.sendMessage([]string{source}, &pb.PeerMessage{Kind: &pb.PeerMessage_RoundsRequest{RoundsRequest: request}})
	} else {
		f.recordMark(MarkOwnLogRead)
		f.emitAction(ServeRounds{To: source, Request: request})
	}
}

// fetchParentData asks a leader for the rounds before its proposal that nobody has pushed. A new
// member knows nothing of those until they are finalized. It asks once, and then the call is repeated.
func (f *fetcher) fetchParentData() {
	for number := f.window.finalizedRound + 1; number <= f.window.finalizedRound+2*protocol.MaxPipelineDepth && !f.Audit; number++ {
		waiting := f.findLeaderCandidate(number)
		if waiting == nil {
			continue
		}
		first := f.findFirstMissingAncestor(waiting.proposal.Input)
		if first == number {
			continue
		}
		isRequested := first >= f.parentFirstRound && number <= f.parentEndRound
		requestAt := waiting.receivedAt.Add(f.Tuning.MinVoteTimeout)
		f.scheduleWakeup(requestAt)
		if !isRequested && f.hasPassed(requestAt) {
			f.parentFirstRound = first
			f.parentEndRound = number
			f.requestRounds(waiting.charge.source, &pb.RoundsRequest{FirstRound: first, RoundCount: uint32(number - first)})
		}
		return
	}
}

// findLeaderCandidate returns a candidate that a leader has signed, or nil.
func (f *fetcher) findLeaderCandidate(number uint64) *candidate {
	for _, candidate := range cmp.Or(f.window.rounds[number], &round{}).candidates {
		if f.leadership.isFromLeader(candidate.proposal.Input) {
			return candidate
		}
	}
	return nil
}

// findFirstMissingAncestor returns input.Round if none is missing. It follows the parent hashes as far as
// they are known, since any member can push the data of a round that nobody has proposed.
func (f *fetcher) findFirstMissingAncestor(input *pb.RoundInput) uint64 {
	first := input.Round
	for number := first - 1; number > f.window.finalizedRound && f.findLeaderCandidate(number) == nil; number-- {
		results := cmp.Or(f.window.rounds[number], &round{}).results
		index := slices.IndexFunc(results, func(known *result) bool {
			isUsable := known.hasState || known.data != nil && f.membership.hasQuorum(known)
			return isUsable && (input == nil || known.hash.Equal(input.ParentHash))
		})
		if index < 0 {
			first = number
			input = nil
		} else {
			input = results[index].header.Input
		}
	}
	return first
}

func (f *fetcher) needsData(certified *result) bool {
	if certified.data != nil {
		return false
	}
	candidate := f.window.rounds[certified.getRound()].findCandidate(certified.inputHash)
	if candidate == nil || candidate.phase == executionFailed {
		return true
	}
	// A member that has not even started a finalized round catches up by replay, which is several times cheaper.
	return candidate.phase == executionPending && certified.getRound() <= f.window.finalizedRound && !f.Audit
}

func (f *fetcher) handleRoundData(sender string, data *pb.RoundData) error {
	header := data.GetHeader()
	if err := protocol.ValidateHeader(header); err != nil {
		return err
	}
	round := f.window.openRound(header.Input.Round)
	if round == nil || f.Audit {
		return nil
	}
	target := round.findResult(f.Chain.HashHeader(header))
	if target != nil && target.data != nil || round.finalized != nil && target != round.finalized {
		return nil
	}
	if target == nil || !target.isCertified() {
		if err := f.membership.checkInputScope(header.Input); err != nil {
			return err
		}
		_, isCurrentMember := findSeat(f.membership.committee, sender)
		_, isPreviousMember := findSeat(f.membership.view.Committees.GetPrevious(), sender)
		if !isCurrentMember && !isPreviousMember {
			return fmt.Errorf("round=%d: sender=%s of uncertified round data holds no seat", header.Input.Round, sender)
		}
	}
	if err := f.verification.checkRoundData(f.Chain, data); err != nil {
		return err
	}
	target, err := f.window.openClaimedResult(round, header, sender)
	if err != nil {
		return err
	}
	cost := charge{source: sender, sizeBytes: proto.Size(data)}
	if err := f.window.reserveMemory(header.Input.Round, cost, target.isCertified()); err != nil {
		return err
	}
	f.roundBytes = cost.sizeBytes
	// The copy omits unknown fields, which no hash covers.
	target.data = &pb.RoundData{Header: header, WriteLog: data.WriteLog, Outcomes: data.Outcomes}
	target.dataCharge = cost
	return nil
}
