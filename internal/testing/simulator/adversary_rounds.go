package simulator

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// maxPaddingTransactions bounds the cost of simulating a padded batch.
const maxPaddingTransactions = 8

// adversaryRound is a round that the adversary has proposed.
type adversaryRound struct {
	header *pb.RoundHeader
	// votes holds the signatures of the seats outside the coalition.
	votes map[uint32][]byte
	// commitment is nil until the round has a quorum.
	commitment *pb.Commitment
}

func (a *adversary) getFinalizedState() roundState {
	return a.history.rounds[a.history.getFinalizedRound()]
}

// isWithholding reports whether the adversary hides a commitment that validators would still accept.
func (a *adversary) isWithholding() bool {
	if a.release != releaseAgainstChallenger || a.submittedCount == len(a.burst) {
		return false
	}
	next := a.burst[a.submittedCount]
	input := next.header.Input
	return next.commitment != nil && input.Round > a.history.getFinalizedRound() && input.Epoch == a.getCommittee().Epoch
}

// proposeBurst sends a sequence of rounds that follows the finalized one. The ledger's proposer relays
// them if it is faulty, whoever has signed them.
func (a *adversary) proposeBurst() {
	own := a.findOwnSeats()
	sender, _ := protocol.FindProposerSeat(a.consensus.latest.committees, a.consensus.latest.tip)
	if !own.Has(sender) {
		sender = a.drawSeat(own)
	}
	signer := sender
	if a.strategy.signers.draw(a.random) == signAsOtherSeat {
		signer = a.drawSeat(cmp.Or(own.Without(sender), own))
	}
	a.burst = nil
	a.submittedCount = 0
	a.release = a.strategy.releases.draw(a.random)
	a.nextBurstAt = a.now + burstTimeout
	voters := a.strategy.voters.draw(a.random)
	parent := a.getFinalizedState()
	for range a.strategy.burstLengths.draw(a.random) {
		proposal, executed := a.buildRound(signer, parent, a.strategy.batches.draw(a.random))
		a.burst = append(a.burst, &adversaryRound{header: executed.data.Header, votes: map[uint32][]byte{}})
		a.sendMessage(sender, voters, &pb.PeerMessage{Kind: &pb.PeerMessage_Proposal{Proposal: proposal}})
		parent = executed
	}
}

func (a *adversary) buildRound(signer uint32, parent roundState, content batchChoice) (*pb.Proposal, roundState) {
	parentInput := parent.data.GetHeader().GetInput()
	timeUnixMs := parentInput.GetTimeUnixMs()
	switch a.strategy.times.draw(a.random) {
	case timeCurrent:
		timeUnixMs = max(timeUnixMs, a.getTime().UnixMilli())
	case timeAhead:
		timeUnixMs = max(timeUnixMs, a.getTime().Add(drawDuration(a.random, protocol.MaxRoundTimeLead)).UnixMilli())
	case timeOfParent:
		timeUnixMs = cmp.Or(timeUnixMs, a.getTime().UnixMilli())
	}
	batch := protocol.EncodeBatch(slices.Concat(a.drawNonce(), a.drawNonce()), a.drawTransactions(content))
	parentHash := a.chain.HashHeader(parent.data.GetHeader())
	batchHash := a.chain.Hash(protocol.DomainBatch, batch)
	input := &pb.RoundInput{
		Runtime: runtimeName, DescriptorHash: a.getCommittee().DescriptorHash, Epoch: a.getCommittee().Epoch,
		Round: parentInput.GetRound() + 1, ParentHash: parentHash[:], TimeUnixMs: timeUnixMs,
		ProposerSeat: signer, BatchHash: batchHash[:],
	}
	inputHash := a.chain.HashInput(input)
	proposal := &pb.Proposal{Input: input, Signature: a.signHash(signer, inputHash), Batch: batch}
	return proposal, a.executeProposal(parent, proposal, inputHash)
}

func (a *adversary) drawTransactions(content batchChoice) (transactions []*protocol.Transaction) {
	switch content {
	case batchEmpty:
	case batchOfNewest:
		if newest := a.clients.latest[protocol.PublicKey(chooseValue(a.random, accounts...))]; newest != nil {
			transactions = append(transactions, newest)
		}
	case batchOfNewKeys, batchOfOwnAccount:
		for range min(a.MaxBatchTransactions, maxPaddingTransactions) {
			account := adversaryAccount
			if content == batchOfNewKeys {
				account = slices.Concat(a.drawNonce(), a.drawNonce())
			}
			transactions = append(transactions, a.encodeTransaction(a.buildIncrement(account)))
		}
	}
	return transactions
}

func (a *adversary) collectVote(vote *pb.Vote) {
	index := slices.IndexFunc(a.burst, func(own *adversaryRound) bool { return proto.Equal(own.header, vote.Header) })
	if index < 0 || a.burst[index].commitment != nil {
		return
	}
	voted := a.burst[index]
	voted.votes[vote.Seat] = vote.Signature
	a.nextBurstAt = a.now + burstTimeout
	voted.commitment = a.buildCommitment(voted)
	if voted.commitment == nil || a.release == releaseAgainstChallenger {
		return
	}
	announcement := &pb.PeerMessage{Kind: &pb.PeerMessage_Commitment{Commitment: voted.commitment}}
	a.sendMessage(voted.header.Input.ProposerSeat, audienceAll, announcement)
	if a.release == releaseEach || index == len(a.burst)-1 {
		a.submitThrough(math.MaxUint64)
	}
}

// buildCommitment returns nil unless the coalition's votes complete a quorum.
func (a *adversary) buildCommitment(voted *adversaryRound) *pb.Commitment {
	available := a.findOwnSeats()
	for seat := range voted.votes {
		available = available.With(seat)
	}
	signers := protocol.SelectQuorum(a.getCommittee(), available)
	if signers == 0 {
		return nil
	}
	commitment := &pb.Commitment{Header: voted.header}
	for seat := range signers.All() {
		signature := voted.votes[seat]
		if signature == nil {
			signature = a.signVote(seat, voted.header)
		}
		commitment.SignerSeats |= 1 << seat
		commitment.Signatures = append(commitment.Signatures, signature...)
	}
	return commitment
}

// submitThrough submits the burst's commitments up to lastRound, as far as they exist.
func (a *adversary) submitThrough(lastRound uint64) {
	for _, own := range a.burst[a.submittedCount:] {
		if own.commitment == nil || own.header.Input.Round > lastRound {
			return
		}
		a.tracef("adversary", "submit commitment %s", a.formatHeader(own.header))
		a.submitToLedger(protocol.Marshal(&pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Commitment{Commitment: own.commitment}}))
		a.submittedCount++
	}
}

// observeBlock starts the pause before the next burst once the last round of this one is decided.
func (a *adversary) observeBlock() {
	if len(a.burst) == 0 || a.burst[len(a.burst)-1].header.Input.Round > a.history.getFinalizedRound() {
		return
	}
	a.burst = nil
	a.submittedCount = 0
	a.nextBurstAt = a.now + a.strategy.pause
	if a.now < a.loadStartsAt {
		a.nextBurstAt = min(a.now+idlePause, a.loadStartsAt)
	}
}
