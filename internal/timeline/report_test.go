package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const millisecond Timestamp = 1000

// buildRounds returns a proposer's records of one round in each second, from the Unix time of 1 s.
func buildRounds(count int) []Round {
	var rounds []Round
	for number := 1; number <= count; number++ {
		start := Timestamp(number) * 1000 * millisecond
		rounds = append(rounds, Round{
			Number: uint64(number), Epoch: 1, TransactionCount: 10, Height: uint64(10 * number), IsProposer: true,
			FirstAdmittedAt: start, MeanAdmittedAt: start + 10*millisecond, StartedAt: start + 20*millisecond,
			ExecutedAt: start + 25*millisecond, SubmittedAt: start + 50*millisecond,
			FinalizedAt: start + 150*millisecond, AnsweredAt: start + 152*millisecond,
		})
	}
	return rounds
}

func buildSnapshot(node string, rounds []Round, events ...Event) *Snapshot {
	return &Snapshot{ChainID: "chain", Node: node, Runtimes: map[string]RuntimeSnapshot{"kv": {rounds, events}}}
}

func buildReport(t *testing.T, since Timestamp, snapshots ...*Snapshot) RuntimeReport {
	merged := NewMerged()
	for _, snapshot := range snapshots {
		require.NoError(t, merged.AddSnapshot(snapshot))
	}
	report, err := merged.BuildReport(ReportOptions{Since: since, WindowDuration: 2 * time.Second, WindowCount: 3})
	require.NoError(t, err)
	return report.Runtimes[0]
}

func TestStagesAreWeightedByTransactionsAndCountOverlapsOnce(t *testing.T) {
	rounds := buildRounds(4)
	rounds[1].TransactionCount = 98
	rounds[2].TransactionCount = 1
	rounds[2].MeanAdmittedAt -= 100 * millisecond
	rounds[3].TransactionCount = 1
	rounds[3].MeanAdmittedAt -= 200 * millisecond
	report := buildReport(t, rounds[1].StartedAt, buildSnapshot("a", rounds[:3]), buildSnapshot("a", rounds[1:]))
	require.Equal(t, StageSummary{StageAdmissionToBatch, 3, 13, 110, 210}, report.Stages[0])
	require.Len(t, report.Windows, 2)
}

func TestTakeoverIsExplainedWithoutTheFailedProposersRecords(t *testing.T) {
	rounds := buildRounds(4)
	rounds[0].IsProposer = false
	rounds[1].TransactionCount = 0
	for index := 1; index < len(rounds); index++ {
		rounds[index].ProposerSeat = 1
	}
	events := []Event{{"takeover-attempted", 1500 * millisecond}, {"backup-called", 4000 * millisecond}}
	report := buildReport(t, 0, buildSnapshot("b", rounds, events...))
	require.Equal(t, 1, report.IncompleteRoundCount)
	require.Equal(t, StageTakeover, report.Windows[0].Stage)
	require.Equal(t, 3152.0-1020, report.Windows[0].LatencyMs)
	require.Equal(t, []string{EventTakeover, "takeover-attempted"}, report.Windows[0].Events)

	rounds[0].TransactionCount = 0
	require.Equal(t, 152.0, buildReport(t, 0, buildSnapshot("b", rounds)).Windows[0].LatencyMs)
}

func TestWaitInAnotherPoolIsAttributedToTheHandover(t *testing.T) {
	rounds := buildRounds(2)
	rounds[1].Epoch = 2
	previousProposer := buildRounds(2)
	previousProposer[1] = Round{Number: 2, Epoch: 2, FirstAdmittedAt: 1600 * millisecond, FinalizedAt: 9000 * millisecond}
	window := buildReport(t, 0, buildSnapshot("a", previousProposer), buildSnapshot("b", rounds[1:])).Windows[0]
	require.Equal(t, StageForwarding, window.Stage)
	require.Equal(t, 552.0, window.LatencyMs)
	require.Equal(t, "b", window.Proposer)
	require.Equal(t, []string{EventHandover}, window.Events)
}

func TestSlowQuorumNamesTheLastVoter(t *testing.T) {
	rounds := buildRounds(1)
	rounds[0].SubmittedAt = 1140 * millisecond
	voter := buildSnapshot("b", []Round{{Number: 1, StartedAt: 1030 * millisecond, ExecutedAt: 1130 * millisecond}})
	lateVoter := buildSnapshot("c", []Round{{Number: 1, StartedAt: 1030 * millisecond, ExecutedAt: 1900 * millisecond}})
	window := buildReport(t, 0, buildSnapshot("a", rounds), voter, lateVoter).Windows[0]
	require.Equal(t, "last voter b started after 10 ms and took 100 ms", window.Detail)
}

func TestSlowBlockIsNamedWithoutItsIdleTime(t *testing.T) {
	validator := &Snapshot{ChainID: "chain", Node: "v", Blocks: []Block{
		{Height: 8, StartedAt: 1, CommittedAt: 550 * millisecond},
		{
			Height: 9, Proposer: "w", RoundCount: 1, StartedAt: 550 * millisecond, CommittedAt: 1130 * millisecond,
			Proposal: 510 * time.Millisecond, Prevotes: 70 * time.Millisecond,
		},
		{Height: 10, StartedAt: 1130 * millisecond, CommittedAt: 1150 * millisecond},
	}}
	window := buildReport(t, 0, buildSnapshot("a", buildRounds(1)), validator).Windows[0]
	require.Equal(t, "slowest of 2 blocks: height=9 proposer=w consensus_rounds=1 prevotes=70 ms", window.Detail)
}

func TestOtherChainAndUnknownRuntimeAreRefused(t *testing.T) {
	merged := NewMerged()
	require.NoError(t, merged.AddSnapshot(buildSnapshot("a", nil)))
	require.ErrorContains(t, merged.AddSnapshot(&Snapshot{ChainID: "other"}), "chain_id=other")
	_, err := merged.BuildReport(ReportOptions{Runtime: "claims"})
	require.ErrorContains(t, err, `runtime="claims"`)
}
