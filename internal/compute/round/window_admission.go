package round

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Bounds on what peers can make a node hold.
const (
	// windowRounds is how far above the applied round anything is recorded.
	windowRounds = 2 * protocol.MaxFetchRounds
	// maxEntriesPerSource bounds the candidates, and separately the results, that one node adds to
	// one round. Halving the largest batch down to one transaction takes 15 proposals.
	maxEntriesPerSource = 16
	// maxBytesPerSource bounds the batches and round data held on behalf of one node.
	maxBytesPerSource = protocol.MaxPipelineDepth * protocol.MaxBatchBytes
)

// openRound returns the record of a round, or nil if the round is outside the window.
func (w *window) openRound(number uint64) *round {
	if number <= w.applied.getRound() || number > w.applied.getRound()+windowRounds {
		return nil
	}
	if w.rounds[number] == nil {
		w.rounds[number] = &round{executionCounts: map[uint32]int{}}
		w.openedAt = w.now
	}
	return w.rounds[number]
}

// openResult returns the record of a header that is known to be genuine.
func (w *window) openResult(round *round, header *pb.RoundHeader) *result {
	hash := w.Chain.HashHeader(header)
	opened := round.findResult(hash)
	if opened == nil {
		opened = &result{header: header, hash: hash, inputHash: w.Chain.HashInput(header.Input), signatures: map[uint32][]byte{}}
		round.results = append(round.results, opened)
	}
	return opened
}

// openClaimedResult is openResult for a header that only sender attests.
func (w *window) openClaimedResult(round *round, header *pb.RoundHeader, sender string) (*result, error) {
	if known := round.findResult(w.Chain.HashHeader(header)); known != nil {
		return known, nil
	}
	isFromSender := func(other *result) bool { return other.source == sender }
	if countFunc(round.results, isFromSender) >= maxEntriesPerSource {
		w.dropStaleClaims(round, sender)
	}
	if countFunc(round.results, isFromSender) >= maxEntriesPerSource {
		return nil, fmt.Errorf("round=%d: sender=%s exceeds max_headers=%d", header.Input.Round, sender, maxEntriesPerSource)
	}
	opened := w.openResult(round, header)
	opened.source = sender
	return opened, nil
}

// reserveMemory charges memory to a node. Signed data of the next round to apply is exempt from the
// bound, so that later rounds can never block it.
func (w *window) reserveMemory(number uint64, cost charge, isSigned bool) error {
	total := w.retainedBytes[cost.source] + cost.sizeBytes
	isExempt := isSigned && number == w.applied.getRound()+1
	if total > maxBytesPerSource && !isExempt {
		return fmt.Errorf("round=%d: source=%s retained_bytes=%d exceeds max_bytes=%d", number, cost.source, total, maxBytesPerSource)
	}
	w.retainedBytes[cost.source] = total
	return nil
}

func (w *window) releaseMemory(cost charge) {
	w.retainedBytes[cost.source] -= cost.sizeBytes
	if w.retainedBytes[cost.source] == 0 {
		delete(w.retainedBytes, cost.source)
	}
}

// dropEntries removes the candidates and results of a round whose input matches.
func (w *window) dropEntries(round *round, matches func(*pb.RoundInput) bool) {
	round.candidates = slices.DeleteFunc(round.candidates, func(dropped *candidate) bool {
		if !matches(dropped.proposal.Input) {
			return false
		}
		w.releaseMemory(dropped.charge)
		return true
	})
	w.dropResults(round, func(dropped *result) bool { return matches(dropped.header.Input) })
}

func (w *window) dropResults(round *round, matches func(*result) bool) {
	round.results = slices.DeleteFunc(round.results, func(dropped *result) bool {
		if !matches(dropped) {
			return false
		}
		w.dropData(dropped)
		if dropped != w.applied {
			w.discardState(dropped)
		}
		return true
	})
}

// discardState also discards the states derived from that of a round which may still be finalized. Storage
// commits a state only after the very one that it was derived from, and a replay would make another.
func (w *window) discardState(discarded *result) {
	if !discarded.hasState {
		return
	}
	w.emitAction(Discard{State: discarded.state})
	discarded.hasState = false
	next := w.rounds[discarded.getRound()+1]
	if next == nil || discarded.getRound() <= w.applied.getRound() {
		return
	}
	for _, child := range next.results {
		if discarded.hash.Equal(child.header.Input.ParentHash) {
			w.discardState(child)
		}
	}
}

func (w *window) dropData(result *result) {
	w.releaseMemory(result.dataCharge)
	result.data = nil
	result.dataCharge = charge{}
}

// dropEndedEpochs removes the unfinalized entries that no committee can finalize any more.
func (w *window) dropEndedEpochs() {
	for number := w.finalizedRound + 1; number <= w.applied.getRound()+windowRounds; number++ {
		if round := w.rounds[number]; round != nil {
			w.dropEntries(round, func(input *pb.RoundInput) bool {
				return protocol.FindCommittee(w.membership.view.Committees, input.Epoch) == nil
			})
			if len(round.candidates)+len(round.results) == 0 {
				delete(w.rounds, number)
			}
		}
	}
}

func (w *window) handleCommitment(commitment *pb.Commitment) error {
	header := commitment.GetHeader()
	if err := cmp.Or(protocol.ValidateHeader(header), w.membership.checkInputScope(header.GetInput())); err != nil {
		return err
	}
	committee, err := protocol.CheckCommitment(w.membership.view.Committees, commitment)
	round := w.openRound(header.Input.Round)
	if err != nil || round == nil {
		return err
	}
	if known := round.findResult(w.Chain.HashHeader(header)); known != nil && known.isCertified() {
		return nil
	}
	if err := w.verification.checkCommitment(w.Chain, committee, commitment); err != nil {
		return err
	}
	committed := w.openResult(round, header)
	signatures := commitment.Signatures
	committed.announcedSigners = protocol.SeatSet(commitment.SignerSeats)
	for seat := range protocol.SeatSet(commitment.SignerSeats).All() {
		committed.recordSignature(seat, signatures[:protocol.SignatureSize])
		signatures = signatures[protocol.SignatureSize:]
	}
	return nil
}

// exemptConvictedVotes keeps the votes that a convicted operator has cast from convicting it again.
// A runtime that convictions left without a quorum finalizes their rounds only after a reinstatement.
func (w *window) exemptConvictedVotes() {
	if len(w.membership.view.Committees.GetConvictions()) == 0 {
		return
	}
	for _, round := range w.rounds {
		for _, voted := range round.results {
			for seat, member := range protocol.ListSeats(protocol.FindCommittee(w.membership.view.Committees, voted.header.Input.Epoch)) {
				if voted.signers.Has(uint32(seat)) && protocol.IsConvicted(w.membership.view.Committees, member.Operator) {
					voted.exemptSigners = voted.exemptSigners.With(uint32(seat))
				}
			}
		}
	}
}

func (w *window) admitCandidate(round *round, admitted *candidate) error {
	proposal, input := admitted.proposal, admitted.proposal.Input
	// A finalized header authenticates its input, even when its committee is long gone.
	if round.finalized == nil || round.finalized.inputHash != admitted.inputHash {
		proposer, err := w.membership.authenticateProposal(proposal, admitted.inputHash)
		if err != nil {
			return err
		}
		if countFunc(round.candidates, func(other *candidate) bool {
			return other.charge.source == proposer && other.proposal.Input.Epoch == input.Epoch
		}) >= maxEntriesPerSource {
			return fmt.Errorf("round=%d: proposer=%s exceeds max_proposals=%d", input.Round, proposer, maxEntriesPerSource)
		}
		admitted.charge.source = proposer
		admitted.senderSeats = admitted.senderSeats.With(input.ProposerSeat)
	}
	maxBytes := maxEncodedBatchBytes
	if !protocol.MayHaveDeliveries(proposal.Batch) {
		maxBytes -= protocol.MaxDeliveryBytes
	}
	if err := protocol.CheckSize("batch", len(proposal.Batch), maxBytes); err != nil {
		return err
	}
	if err := w.verification.checkBatch(w.Chain, proposal); err != nil {
		return err
	}
	if err := w.reserveMemory(input.Round, admitted.charge, true); err != nil {
		return err
	}
	round.candidates = append(round.candidates, admitted)
	return nil
}

// dropStaleRounds removes the stale proposals without a quorum, with their votes and states.
func (w *window) dropStaleRounds() {
	for round := range w.listUnfinalizedRounds {
		var stale []protocol.Hash
		for _, held := range round.candidates {
			if held.phase == executionRunning || round.hasCertifiedInput(held.inputHash) {
				continue
			}
			remaining := time.Duration(held.proposal.Input.TimeUnixMs-w.membership.estimateTime())*time.Millisecond + staleRoundAge
			staleAt := liveness.FindLatestTime(w.now.Add(remaining), held.receivedAt.Add(minCandidateLifetime))
			w.scheduleWakeup(staleAt)
			if w.hasPassed(staleAt) {
				stale = append(stale, held.inputHash)
			}
		}
		if len(stale) > 0 {
			w.recordMark(MarkRoundAbandoned)
			w.dropEntries(round, func(input *pb.RoundInput) bool { return slices.Contains(stale, w.Chain.HashInput(input)) })
		}
	}
}

// dropStaleClaims removes the stale headers that count toward a sender's limit, and that dropStaleRounds
// does not reach because the node lacks their proposal.
func (w *window) dropStaleClaims(round *round, sender string) {
	w.dropResults(round, func(claimed *result) bool {
		isClaim := claimed.source == sender && claimed.executed == nil && !claimed.isCertified()
		return isClaim && w.membership.isOlderThan(claimed.header.Input, staleRoundAge)
	})
}
