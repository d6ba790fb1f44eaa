package timeline

import (
	"cmp"
	"slices"
	"time"
)

// Stage names a part of a round's or a block's time, in reports and in the labels of metrics.
type Stage string

// The consecutive stages of a round on its proposer.
const (
	StageAdmissionToBatch  Stage = "admission_to_batch"
	StageBatchToQuorum     Stage = "batch_to_quorum"
	StageCommitmentToBlock Stage = "commitment_to_block"
	StageBlockToAnswer     Stage = "block_to_answer"
)

// The stages that only a report has.
const (
	// StageVote is a part of StageBatchToQuorum, on each node that executes the round.
	StageVote Stage = "vote"
	// StageTakeover and StageForwarding precede the admission on the proposer.
	StageTakeover   Stage = "takeover"
	StageForwarding Stage = "forwarding"
	// StageBatchToBlock replaces two stages of a round whose proposer's record is missing.
	StageBatchToBlock Stage = "batch_to_block"
)

// The stages of a block.
const (
	StageProposal   Stage = "proposal"
	StagePrevotes   Stage = "prevotes"
	StagePrecommits Stage = "precommits"
	StageSign       Stage = "sign"
	StageCommit     Stage = "commit"
)

type span struct {
	stage    Stage
	duration time.Duration
}

func findLongestSpan(spans []span) span {
	return slices.MaxFunc(spans, func(a, b span) int { return cmp.Compare(a.duration, b.duration) })
}

// listSpans returns the stages of a transaction that the round's proposer admitted at admittedAt.
func (r *Round) listSpans(admittedAt Timestamp) []span {
	// Another member's commitment can be finalized before the proposer has a quorum.
	submittedAt := cmp.Or(r.SubmittedAt, r.FinalizedAt)
	spans := []span{
		{StageAdmissionToBatch, measureInterval(admittedAt, r.StartedAt)},
		{StageBatchToQuorum, measureInterval(r.StartedAt, submittedAt)},
		{StageCommitmentToBlock, measureInterval(submittedAt, r.FinalizedAt)},
	}
	if r.AnsweredAt != 0 {
		spans = append(spans, span{StageBlockToAnswer, measureInterval(r.FinalizedAt, r.AnsweredAt)})
	}
	return spans
}

func (b *Block) listSpans() []span {
	return []span{
		{StageProposal, b.Proposal},
		{StagePrevotes, b.Prevotes},
		{StagePrecommits, b.Precommits},
		{StageSign, b.Sign},
		{StageCommit, b.Commit},
	}
}
