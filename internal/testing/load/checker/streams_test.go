package checker_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/load/checker"
	"github.com/maren-ledger/maren/internal/testing/load/history"
)

const streamTrace = `{"trace":1,"runtimes":[{"name":"c","application":"claims"}],"accounts":[{"name":"t","roles":{"c":["treasurer"]}},` +
	`{"name":"p","roles":{"c":["provider:p","payer:p"]}},{"name":"auditor","roles":{"c":["auditor"]}}]}
{"at_us":0,"runtime":"c","account":"t","method":"deposit","args":{"deposit":"1","party":"p","amount":1}}
{"at_us":0,"runtime":"c","account":"t","method":"deposit","args":{"deposit":"2","party":"q","amount":2}}
{"at_us":0,"runtime":"c","account":"t","method":"deposit","args":{"deposit":"3","party":"p","amount":3}}
{"at_us":0,"runtime":"c","account":"t","method":"deposit","args":{"deposit":"4","party":"p","amount":4}}
`

var (
	depositPositions = []history.Position{{Round: 2}, {Round: 2, Index: 1}, {Round: 2, Index: 2}, {Round: 3}}
	depositEvents    = []string{`1,"party":"p"`, `2,"party":"q"`, `3,"party":"p"`, `4,"party":"p"`}
)

func digestDeposits(indexes ...int) (digest history.EventDigest) {
	for _, index := range indexes {
		digest.AddEvent(history.HashEvent(depositPositions[index], []byte(`{"data":{"amount":`+depositEvents[index]+`},"name":"deposited"}`)))
	}
	return digest
}

// The indexes of the subscribers' records in buildStreamRecords.
const firstRange, lastRange, auditorRange = 4, 5, 6

func buildStreamRecords() (all records) {
	for index, balance := range []string{"1", "2", "4", "8"} {
		position := depositPositions[index]
		all = append(all, &history.Record{
			Line: 2 + index, FinishedUs: 50, Outcome: history.Finalized, Node: "compute-0", NodeRound: 3, Round: position.Round,
			Root: strings.Repeat("00ab"[position.Round:][:1], 64), Index: &position.Index, Result: []byte(`{"balance":` + balance + `}`),
		})
	}
	start, middle, end := history.Position{Round: 2}, history.Position{Round: 3}, history.Position{Round: 4}
	for _, stream := range []history.StreamRange{
		{Account: "p", From: start, To: middle, Events: digestDeposits(0, 2)},
		{Account: "p", Sequence: 1, From: middle, To: end, Events: digestDeposits(3), Ending: history.Complete},
		{Subscriber: 1, Account: "auditor", From: start, To: end, Events: digestDeposits(0, 1, 2, 3), Ending: history.Complete},
	} {
		stream.Runtime = "c"
		all = append(all, &history.Record{Stream: &stream})
	}
	return all
}

func checkStreams(t *testing.T, r records) *checker.Result {
	path := filepath.Join(t.TempDir(), "trace")
	require.NoError(t, os.WriteFile(path, []byte(streamTrace), 0o600))
	require.NoError(t, os.WriteFile(path+".history", r.encodeHistory(t), 0o600))
	result, err := checker.CheckHistory(path, []string{path + ".history"}, checker.Options{ApplicationVersion: 2})
	require.NoError(t, err)
	return result
}

func TestSubscribersWithExactlyTheirEventsPass(t *testing.T) {
	result := checkStreams(t, buildStreamRecords())
	require.Equal(t, checker.Correct, result.Verdict, "%s", result)
	require.Equal(t, 7, result.StreamedCount)

	behind := buildStreamRecords()
	behind[firstRange].Stream.Ending, behind[lastRange] = history.Unfinished, nil
	require.Equal(t, checker.Correct, checkStreams(t, behind).Verdict)
}

func TestEachCorruptionOfAStreamIsAViolation(t *testing.T) {
	for name, test := range map[string]struct {
		expected string
		corrupt  func(records)
	}{
		"omitted event":       {"recorded count=1", func(r records) { r[firstRange].Stream.Events = digestDeposits(2) }},
		"event out of scope":  {"recorded count=3", func(r records) { r[firstRange].Stream.Events = digestDeposits(0, 1, 2) }},
		"repeated event":      {"recorded count=2", func(r records) { r[lastRange].Stream.Events = digestDeposits(3, 3) }},
		"reordered events":    {"recorded count=2", func(r records) { r[firstRange].Stream.Events = digestDeposits(2, 0) }},
		"replaced event":      {"recorded count=2", func(r records) { r[firstRange].Stream.Events = digestDeposits(0, 1) }},
		"filtered auditor":    {"recorded count=3", func(r records) { r[auditorRange].Stream.Events = digestDeposits(0, 2, 3) }},
		"missing first range": {"sequence=1, expected 0", func(r records) { r[firstRange] = nil }},
		"missing last range":  {`has ending=""`, func(r records) { r[lastRange] = nil }},
		"two endings":         {`has ending="stalled"`, func(r records) { r[firstRange].Stream.Ending = history.Stalled }},
		"changed account":     {"another account", func(r records) { r[lastRange].Stream.Account = "auditor" }},
		"reversed range":      {"before from=3.0", func(r records) { r[lastRange].Stream.To.Round = 2 }},
		"gap between ranges": {"expected the previous to=2.1", func(r records) {
			r[firstRange].Stream.To, r[firstRange].Stream.Events = depositPositions[1], digestDeposits(0)
		}},
		"start after a timed transaction": {"starts at from=2.1", func(r records) {
			r[firstRange].Stream.From, r[firstRange].Stream.Events = depositPositions[1], digestDeposits(2)
		}},
		"complete before the last round": {"complete at to=3.0", func(r records) {
			r[firstRange].Stream.Ending, r[lastRange] = history.Complete, nil
		}},
	} {
		r := buildStreamRecords()
		test.corrupt(r)
		result := checkStreams(t, r)
		require.Equal(t, checker.Incorrect, result.Verdict, name)
		require.Len(t, result.Violations.Listed, 1, name)
		require.Equal(t, checker.RuleStreams, result.Violations.Listed[0].Rule, name)
		require.Contains(t, result.Violations.Listed[0].Message, test.expected, name)
	}
}

func TestStreamOfAnotherRuntimeIsAViolation(t *testing.T) {
	r := buildStreamRecords()
	r[auditorRange].Stream.Runtime = "other"
	require.Contains(t, checkStreams(t, r).String(), `violation of records: line 0: subscriber=1 has runtime="other"`)
}

func TestEventOfAnUnknownTransactionIsInconclusive(t *testing.T) {
	r := buildStreamRecords()
	r[3] = &history.Record{Line: 5, FinishedUs: 50, Outcome: history.Unknown}
	result := checkStreams(t, r)
	require.Equal(t, checker.Inconclusive, result.Verdict, "%s", result)

	// Sent after round 2 was verified, the transaction cannot explain a difference in that round.
	r[3].SentUs, r[3].FinishedUs = 60, 70
	r[firstRange].Stream.Events = digestDeposits(0)
	require.Equal(t, checker.Incorrect, checkStreams(t, r).Verdict)
}

func TestOnlyReadsMayPrecedeTheRoundsOfAnotherClient(t *testing.T) {
	r := buildCorrectRecords()
	r[5].Round, r[5].Root, r[5].Value, r[5].Node = 2, r[2].Root, []byte("null"), "compute-1"
	require.Equal(t, checker.RuleRealTime, requireVerdict(t, checker.Incorrect, r, checker.Options{}).Violations.Listed[0].Rule)
	r[5].Client = 1
	requireVerdict(t, checker.Correct, r, checker.Options{})

	r = buildCorrectRecords()
	r[6].Client, r[6].Round, r[6].Root, r[6].Index = 1, 3, r[3].Root, new(uint32(2))
	require.Equal(t, checker.RuleRealTime, requireVerdict(t, checker.Incorrect, r, checker.Options{}).Violations.Listed[0].Rule)
}
