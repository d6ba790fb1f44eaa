package round

import (
	"slices"

	"github.com/maren-ledger/maren/internal/compute/round/txpool"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// SealBatch encodes and hashes the node's next batch, which takes too long for the caller's lock. The caller passes
// the result of Run to HandleSealedBatch. At most one such action is outstanding.
type SealBatch struct {
	entropy      []byte
	deliveries   [][]byte
	transactions []*protocol.Transaction
	mayCompress  bool
}

// SealedBatch is an encoded Batch and its hash.
type SealedBatch struct {
	encoded []byte
	hash    protocol.Hash
	// compressed may be nil.
	compressed []byte
}

// Run needs no Machine.
func (s SealBatch) Run(chain *protocol.Chain) SealedBatch {
	encoded := protocol.EncodeBatch(s.entropy, s.transactions)
	if len(s.deliveries) > 0 {
		encoded = slices.Concat(append(slices.Clip(s.deliveries), encoded)...)
	}
	sealed := SealedBatch{encoded: encoded, hash: chain.Hash(protocol.DomainBatch, encoded)}
	if s.mayCompress {
		sealed.compressed = compressBatch(encoded)
	}
	return sealed
}

// draft is a batch that the pool has scheduled and that the node has not proposed yet.
type draft struct {
	batch         txpool.Batch
	transactions  []*protocol.Transaction
	plan          batchPlan
	hasDeliveries bool
	// The pool has selected the batch for this parent, epoch and round time.
	parent     draftParent
	epoch      uint64
	timeUnixMs int64
	// sealed is nil until HandleSealedBatch.
	sealed *SealedBatch
}

// draftParent is a result, or else one of the node's own proposals whose job was running when the draft began.
type draftParent struct {
	result    *result
	executing *candidate
}

func (p draftParent) getInput() *pb.RoundInput {
	if p.executing != nil {
		return p.executing.proposal.Input
	}
	return p.result.header.GetInput()
}

func (p draftParent) isRunning() bool {
	return p.executing != nil && p.executing.phase == executionRunning
}

func (p draftParent) matchesResult(head *result) bool {
	return head == p.result || p.executing != nil && head.executed == p.executing
}

func (p *proposer) sealDraft(sealed SealedBatch) { p.draft.sealed = &sealed }

func (p *proposer) startDraft(parent draftParent, options txpool.BatchOptions, plan batchPlan, deliveries deliveryPlan) {
	batch := p.pool.ScheduleBatch(options)
	transactions := batch.ListTransactions()
	p.draft = &draft{
		batch: batch, transactions: transactions, plan: plan, hasDeliveries: len(deliveries.encoded) > 0,
		parent: parent, epoch: p.membership.committee.Epoch, timeUnixMs: options.TimeUnixMs,
	}
	p.updateSlowStartLimit(parent.getInput(), len(transactions))
	p.planner.recordProposal(p.now, plan, len(transactions)+deliveries.messageCount)
	mayCompress := p.membership.getEngineVersion() >= minCompressionEngineVersion && len(p.membership.activePeers) > 0
	p.emitAction(SealBatch{entropy: p.drawEntropy(), deliveries: deliveries.encoded, transactions: transactions, mayCompress: mayCompress})
}

// finishDraft proposes a sealed draft, or returns it to the pool if an event has outdated it meanwhile.
func (p *proposer) finishDraft() {
	finished := p.draft
	if finished == nil || finished.sealed == nil || finished.parent.isRunning() && p.leadership.isLeading() {
		return
	}
	p.draft = nil
	head := p.window.findHead(p.window.branch)
	isCurrent := finished.parent.matchesResult(head) && p.membership.committee.GetEpoch() == finished.epoch
	// The end of the parent's job can have lowered the limit.
	isTooLarge := len(finished.transactions) > p.batchLimit
	if !isCurrent || isTooLarge || !p.leadership.isLeading() || !p.hasPipelineRoom(head, nil) {
		p.rescheduleBatch(finished.batch)
		return
	}
	own := p.buildCandidate(finished, head)
	round := p.window.openRound(head.getRound() + 1)
	round.candidates = append(round.candidates, own)
	p.proposals = append(p.proposals, ownProposal{
		candidate: own, batch: finished.batch, proposedAt: p.now, targetHeight: finished.plan.targetHeight, hasDeliveries: finished.hasDeliveries,
	})

	// The batch leaves before the node executes it, so that all members execute at the same time.
	p.quorums.startCalls(own)
	p.executor.startExecution(own, finished.transactions, true)
}

func (p *proposer) buildCandidate(finished *draft, parent *result) *candidate {
	// The input outlives the parent and the batch, and must not keep them alive through a slice of a hash.
	parentHash := parent.hash
	batchHash := finished.sealed.hash
	input := &pb.RoundInput{
		Runtime:        p.Runtime,
		DescriptorHash: p.membership.committee.DescriptorHash,
		Epoch:          finished.epoch,
		Round:          parent.getRound() + 1,
		ParentHash:     parentHash[:],
		TimeUnixMs:     finished.timeUnixMs,
		ProposerSeat:   p.membership.seat,
		BatchHash:      batchHash[:],
	}
	inputHash := p.Chain.HashInput(input)
	proposal := &pb.Proposal{
		Input: input, Signature: p.Key.Sign(inputHash), Batch: finished.sealed.encoded,
		CollectorSeat: p.selectCollector(input.Round),
	}
	return &candidate{
		proposal: proposal, inputHash: inputHash, receivedAt: p.now, charge: charge{source: p.Node}, senderSeats: p.membership.self,
		compressedBatch: finished.sealed.compressed, exceedsChallengeLimit: len(finished.transactions) > maxChallengeTransactions,
	}
}
