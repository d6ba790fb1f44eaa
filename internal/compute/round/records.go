package round

import (
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// The window owns these records, and the parts keep their state of one round in them, so that it ends with the round.

// round holds the competing inputs and headers of one round number, in order of arrival.
type round struct {
	candidates []*candidate
	results    []*result
	// finalized is one of results, and proof its proof.
	finalized *result
	proof     *pb.RoundProof
	// executionCounts holds the number of started executions by proposer seat, including failed ones.
	executionCounts map[uint32]int
	// adoptionEndsAt is zero until the node, as a leader, has waited for another leader's round.
	adoptionEndsAt time.Time
	// disputed is the first disputed proposal received, and isDisputed is set once the node has sent one.
	disputed   *pb.Proposal
	isDisputed bool
}

// charge is memory that counts against a node's maxBytesPerSource.
type charge struct {
	source    string
	sizeBytes int
}

type executionPhase uint8

const (
	executionPending executionPhase = iota
	executionRunning
	executionDone
	executionFailed
)

// candidate is a proposal that the node may execute.
type candidate struct {
	proposal   *pb.Proposal
	inputHash  protocol.Hash
	charge     charge
	receivedAt time.Time
	// senderSeats holds the proposer and every member that relayed the proposal.
	senderSeats protocol.SeatSet
	phase       executionPhase
	// executedAt is when the last execution ended, and executionTime how long it took.
	executedAt     time.Time
	executionTime  time.Duration
	vote           *pb.Vote
	voteRecipients protocol.SeatSet
	// meanFinalizationTime is the node's liveness.Pace.FinalizationTime as of executedAt.
	meanFinalizationTime time.Duration
	// isVoteDeferred is set if the vote fell due while the node was withdrawn.
	isVoteDeferred bool

	// The remaining fields are used while the node leads.

	// compressedBatch is that of the SealedBatch of an own proposal.
	compressedBatch []byte
	// exceedsChallengeLimit is set for an own batch of over maxChallengeTransactions.
	exceedsChallengeLimit bool
	// requestedSeats holds the seats that the node has sent the proposal to, last at calledAt.
	requestedSeats protocol.SeatSet
	calledAt       time.Time
	// refused marks a round that the node has given up for lack of a quorum.
	refused bool
}

// result is a header that someone claims, with its votes and, once known, its data and state.
type result struct {
	header          *pb.RoundHeader
	hash, inputHash protocol.Hash
	// source is the node that first named the header.
	source string

	signers protocol.SeatSet
	// exemptSigners holds the signers that were convicted after this vote, which is therefore not used as evidence.
	exemptSigners protocol.SeatSet
	signatures    map[uint32][]byte
	// certifiedAt is when the header was found to have a quorum or to be finalized; otherwise zero.
	certifiedAt time.Time
	// pipelineFullAt is window.pipelineFullAt as of certifiedAt.
	pipelineFullAt time.Time
	// halfVotedAt is when half a quorum of the members that the node has called had voted, or zero.
	halfVotedAt time.Time
	// paces holds what the other signers have reported with their votes, by seat.
	paces map[uint32]liveness.Pace
	// voterTime is the voters' execution time as the proposer has reported it, and ownTime the node's. Both may be zero.
	voterTime, ownTime time.Duration

	// executed is the candidate from which the node computed this header itself, or nil.
	executed *candidate
	data     *pb.RoundData
	// outcomes is the summary of data.Outcomes, or nil until it is needed.
	outcomes []*pb.Outcome
	// isCharged is set once the pool has charged the outcomes.
	isCharged bool
	// unprivileged and channels are from the Result that gave the state.
	unprivileged map[protocol.PublicKey]bool
	channels     protocol.Channels
	dataCharge   charge
	replaying    bool
	state        StateID
	hasState     bool
	// isMerged marks a finalized result whose effect is in the state of a later one.
	isMerged bool

	// announcedSigners signed the commitment that certified the header here, which all members receive.
	announcedSigners protocol.SeatSet
	// submittedSigners signed the last submitted commitment.
	submittedSigners protocol.SeatSet
	submitCount      int
	nextSubmitAt     time.Time
	pushPhase        pushPhase
	handedOver       bool
	// sentToSuccessors is set once the next committee has been sent the commitment ahead of its epoch.
	sentToSuccessors bool
}

func (r *result) getRound() uint64 { return r.header.GetInput().GetRound() }

func (r *result) isCertified() bool { return !r.certifiedAt.IsZero() }

// adoptOutcomes takes a job's Result.Outcomes, which may be nil.
func (r *result) adoptOutcomes(outcomes []*pb.Outcome) {
	if r.outcomes == nil {
		r.outcomes = outcomes
	}
}

func (r *result) isReplayable() bool {
	return r.isCertified() && r.data != nil && !r.hasState && !r.isMerged && !r.replaying
}

// recordPace takes what came with a vote, which is nil from a host of an earlier release.
func (r *result) recordPace(seat uint32, pace *pb.Pace) {
	if pace == nil {
		return
	}
	if r.paces == nil {
		r.paces = map[uint32]liveness.Pace{}
	}
	r.paces[seat] = liveness.Pace{
		ExecutionTime:    time.Duration(pace.ExecutionTimeUs) * time.Microsecond,
		FinalizationTime: time.Duration(pace.FinalizationTimeUs) * time.Microsecond,
		RoundInterval:    time.Duration(pace.RoundIntervalUs) * time.Microsecond,
		CPU:              liveness.CPUUsage{CoreCount: int(pace.CoreCount)},
	}
}

func (r *result) recordSignature(seat uint32, signature []byte) {
	r.signatures[seat] = signature
	r.signers = r.signers.With(seat)
}

func (r *round) findCandidate(inputHash protocol.Hash) *candidate {
	for _, candidate := range r.candidates {
		if candidate.inputHash == inputHash {
			return candidate
		}
	}
	return nil
}

func (r *round) findResult(hash protocol.Hash) *result {
	for _, result := range r.results {
		if result.hash == hash {
			return result
		}
	}
	return nil
}

func (r *round) hasCertifiedInput(inputHash protocol.Hash) bool {
	return slices.ContainsFunc(r.results, func(other *result) bool {
		return other.inputHash == inputHash && other.isCertified()
	})
}

// listPendingCandidates puts those of the seat with the fewest executions first. In order of arrival, a
// faulty leader's proposals could occupy every job for as long as it repeats them.
func (r *round) listPendingCandidates() (pending []*candidate) {
	for _, held := range r.candidates {
		if held.phase == executionPending {
			pending = append(pending, held)
		}
	}
	countExecutions := func(held *candidate) int { return r.executionCounts[held.proposal.Input.ProposerSeat] }
	slices.SortStableFunc(pending, func(left, right *candidate) int { return countExecutions(left) - countExecutions(right) })
	return pending
}

func countFunc[Element any](elements []Element, matches func(Element) bool) int {
	count := 0
	for _, element := range elements {
		if matches(element) {
			count++
		}
	}
	return count
}
