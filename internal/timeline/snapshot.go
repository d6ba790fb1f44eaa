package timeline

import "time"

// FormatVersion is the version of Snapshot's JSON form.
const FormatVersion = 1

// Timestamp is a Unix time in microseconds on the recording node's clock, or 0 if it is unknown.
type Timestamp int64

// NewTimestamp converts the zero time to 0.
func NewTimestamp(instant time.Time) Timestamp {
	if instant.IsZero() {
		return 0
	}
	return Timestamp(instant.UnixMicro())
}

// measureInterval returns 0 if a timestamp is unknown, or if clocks that differ have reversed the two.
func measureInterval(start, end Timestamp) time.Duration {
	if start == 0 || end < start {
		return 0
	}
	return time.Duration(end-start) * time.Microsecond
}

// findEarliest ignores an unknown timestamp.
func findEarliest(a, b Timestamp) Timestamp {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

// Snapshot is a copy of one node's records.
type Snapshot struct {
	FormatVersion int                        `json:"format_version"`
	ChainID       string                     `json:"chain_id"`
	Node          string                     `json:"node"`
	Runtimes      map[string]RuntimeSnapshot `json:"runtimes,omitempty"`
	Blocks        []Block                    `json:"blocks,omitempty"`
}

// RuntimeSnapshot holds one runtime's records, oldest first.
type RuntimeSnapshot struct {
	Rounds []Round `json:"rounds,omitempty"`
	Events []Event `json:"events,omitempty"`
}

// Round is one node's record of a finalized round.
type Round struct {
	Number uint64 `json:"round"`
	// A round with a new Epoch is a handover, and one with only a new ProposerSeat is a takeover.
	Epoch            uint64 `json:"epoch"`
	ProposerSeat     uint32 `json:"proposer_seat"`
	TransactionCount uint32 `json:"transaction_count"`
	Height           uint64 `json:"height"`
	IsProposer       bool   `json:"is_proposer,omitempty"`
	// The admission times are those of a sample of the round's transactions in this node's pool.
	FirstAdmittedAt Timestamp `json:"first_admitted_us,omitempty"`
	MeanAdmittedAt  Timestamp `json:"mean_admitted_us,omitempty"`
	// StartedAt is when the node began to execute the batch, at which time the proposer also sends it.
	StartedAt   Timestamp `json:"started_us,omitempty"`
	ExecutedAt  Timestamp `json:"executed_us,omitempty"`
	SubmittedAt Timestamp `json:"submitted_us,omitempty"`
	FinalizedAt Timestamp `json:"finalized_us"`
	AnsweredAt  Timestamp `json:"answered_us,omitempty"`
}

// Event is a departure from the round protocol's normal path.
type Event struct {
	Name string    `json:"name"`
	Time Timestamp `json:"time_us"`
}

// Block is one validator's record of a height. Each duration is a sum over the height's consensus rounds.
type Block struct {
	Height uint64 `json:"height"`
	// Proposer is the validator whose proposal this one awaited longest.
	Proposer string `json:"proposer,omitempty"`
	// RoundCount counts the consensus rounds in which the validator prevoted.
	RoundCount  int           `json:"round_count"`
	StartedAt   Timestamp     `json:"started_us"`
	CommittedAt Timestamp     `json:"committed_us"`
	Proposal    time.Duration `json:"proposal_ns"`
	Prevotes    time.Duration `json:"prevotes_ns"`
	Precommits  time.Duration `json:"precommits_ns"`
	Sign        time.Duration `json:"sign_ns"`
	Commit      time.Duration `json:"commit_ns"`
}
