package timeline

import (
	"fmt"
	"maps"
	"slices"
)

// Merged holds the records of several nodes. Snapshots of one node may overlap.
type Merged struct {
	chainID  string
	runtimes map[string]*mergedRuntime
	// blocks is indexed by height and validator.
	blocks map[uint64]map[string]*Block
}

type mergedRuntime struct {
	rounds map[uint64]roundRecords
	events map[Event]bool
}

// roundRecords holds the records of one round, by node.
type roundRecords map[string]*Round

// NewMerged returns a Merged without records.
func NewMerged() *Merged {
	return &Merged{runtimes: map[string]*mergedRuntime{}, blocks: map[uint64]map[string]*Block{}}
}

// AddSnapshot fails if an earlier snapshot was of another chain.
func (m *Merged) AddSnapshot(snapshot *Snapshot) error {
	if m.chainID != "" && snapshot.ChainID != m.chainID {
		return fmt.Errorf("node=%s has chain_id=%s, expected %s", snapshot.Node, snapshot.ChainID, m.chainID)
	}
	m.chainID = snapshot.ChainID
	for _, block := range snapshot.Blocks {
		if m.blocks[block.Height] == nil {
			m.blocks[block.Height] = map[string]*Block{}
		}
		m.blocks[block.Height][snapshot.Node] = &block
	}
	for name, records := range snapshot.Runtimes {
		if m.runtimes[name] == nil {
			m.runtimes[name] = &mergedRuntime{rounds: map[uint64]roundRecords{}, events: map[Event]bool{}}
		}
		m.runtimes[name].addRecords(snapshot.Node, records)
	}
	return nil
}

func (m *mergedRuntime) addRecords(node string, records RuntimeSnapshot) {
	for _, round := range records.Rounds {
		if m.rounds[round.Number] == nil {
			m.rounds[round.Number] = roundRecords{}
		}
		// After a crash, a node finalizes its latest rounds again.
		if known := m.rounds[round.Number][node]; known == nil || round.FinalizedAt <= known.FinalizedAt {
			m.rounds[round.Number][node] = &round
		}
	}
	for _, event := range records.Events {
		m.events[event] = true
	}
}

// mergedRound is the proposer's record of a round. Without that, it has the earliest times of the other nodes.
type mergedRound struct {
	Round
	proposer string
	// firstSeenAt is the earliest admission on any node.
	firstSeenAt Timestamp
	// outageStartedAt is set for the first round with transactions after a takeover. It is the time of the
	// last batch before it, since the admissions that followed on the failed proposer may be unknown.
	outageStartedAt Timestamp
}

func (records roundRecords) mergeRound() mergedRound {
	var merged mergedRound
	var startedAt, finalizedAt Timestamp
	for node, record := range records {
		merged.firstSeenAt = findEarliest(merged.firstSeenAt, record.FirstAdmittedAt)
		startedAt = findEarliest(startedAt, record.StartedAt)
		finalizedAt = findEarliest(finalizedAt, record.FinalizedAt)
		if !merged.IsProposer {
			merged.Round = *record
		}
		if record.IsProposer {
			merged.proposer = node
		}
	}
	if !merged.IsProposer {
		merged.FirstAdmittedAt = merged.firstSeenAt
		merged.StartedAt = startedAt
		merged.SubmittedAt = 0
		merged.FinalizedAt = finalizedAt
		merged.AnsweredAt = 0
	}
	return merged
}

// listRounds returns the rounds in order.
func (m *mergedRuntime) listRounds() []mergedRound {
	var rounds []mergedRound
	for _, number := range slices.Sorted(maps.Keys(m.rounds)) {
		rounds = append(rounds, m.rounds[number].mergeRound())
	}
	return rounds
}
