package mirror

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

// requireHistories compares the history with the state of each round in a range.
func (f *fixture) requireHistories() {
	rounds := f.queryRows("SELECT first_round, coalesce(last_round, (SELECT round FROM mirror_state)) FROM history_ranges")
	require.NotEmpty(f.t, rounds)
	for _, line := range rounds {
		var first, last uint64
		_, err := fmt.Sscanf(line, "%d|%d", &first, &last)
		require.NoError(f.t, err)
		for round := first; round <= last; round++ {
			actual := f.queryRows(`SELECT key, value FROM entry_history h WHERE NOT is_deleted
				AND round = (SELECT max(round) FROM entry_history WHERE key = h.key AND round <= $1) ORDER BY key`, int64(round))
			require.True(f.t, slices.Equal(f.listRows(round), actual), "round=%d", round)
		}
	}
}

// readDocumentedSQL returns a block of the manual, for the key "a".
func readDocumentedSQL(t *testing.T, index int) string {
	manual, err := os.ReadFile("../../../docs/mirror.md")
	require.NoError(t, err)
	return strings.ReplaceAll(regexp.MustCompile("(?s)```sql\n(.*?)```").FindAllStringSubmatch(string(manual), -1)[index][1], "claim/north/c-1", "a")
}

func (f *fixture) queryAfterRound(round *mocknet.Round, offset time.Duration) []string {
	date := time.UnixMilli(round.Data.Header.Input.TimeUnixMs).Add(offset).UTC().Format(sqliteTimeLayout)
	return f.queryRows(strings.ReplaceAll(readDocumentedSQL(f.t, 0), "2027-06-30 23:59:59.999", date))
}

func TestDocumentedQueryGivesTheValueOfADateOrNoRow(t *testing.T) {
	f := newFixture(t)
	finalizeLater := func(changes ...string) *mocknet.Round {
		f.ClockOffset.Add(int64(10 * time.Millisecond))
		return f.finalizeChanges(changes...)
	}
	beforeStart, start := finalizeLater("b=0"), finalizeLater("b=1")
	f.mirrorToTip()
	f.config.KeepsHistory = true
	created, updated, deleted, recreated := finalizeLater("a=1"), finalizeLater("a=2"), finalizeLater("a"), finalizeLater("a=3")
	finalizeLater()
	f.mirrorToTip()
	inGap := finalizeLater("a=4")
	finalizeLater("a=5")
	afterGap := f.expireCursors("b")
	f.mirrorToTip()
	f.requireHistories()

	formatVersion := func(round *mocknet.Round, value string) []string {
		return []string{fmt.Sprint(round.Number, "|", value)}
	}
	for round, expected := range map[*mocknet.Round][]string{
		beforeStart: nil, start: {"NULL|NULL"}, created: formatVersion(created, "1"), updated: formatVersion(updated, "2"),
		deleted: formatVersion(deleted, "NULL"), recreated: formatVersion(recreated, "3"), inGap: nil, afterGap: formatVersion(afterGap, "5"),
	} {
		require.Equal(t, expected, f.queryAfterRound(round, 0), "round=%d", round.Number)
		require.Equal(t, expected, f.queryAfterRound(round, time.Millisecond), "round=%d", round.Number)
	}
	require.Equal(t, formatVersion(created, "1"), f.queryAfterRound(updated, -time.Millisecond))

	f.execute(readDocumentedSQL(t, 1))
	require.Equal(t, []string{"5"}, f.queryRows("SELECT value FROM entry_history WHERE key = 'a'"))
}

func TestHistoryEndsOnlyWhenItsTableIsDropped(t *testing.T) {
	f := newFixture(t)
	f.config.KeepsHistory = true
	f.finalizeChanges("a=1")
	f.mirrorToTip()
	f.config.KeepsHistory = false
	f.finalizeChanges("a=2")
	_, err := f.runMirror()
	require.ErrorContains(t, err, "pass --history")

	f.execute("DROP TABLE entry_history")
	f.mirrorToTip()
	require.False(t, f.hasTable(rangeTable))
	f.config.KeepsHistory = true
	f.finalizeChanges("a=3")
	f.mirrorToTip()
	f.requireHistories()
	require.Equal(t, []string{"2", "3"}, f.queryRows("SELECT value FROM entry_history ORDER BY round"))
}

type writerFunc func(line []byte)

func (write writerFunc) Write(line []byte) (int, error) {
	write(line)
	return len(line), nil
}

func TestHistoryWaitsForAnUnavailableHostBeforeItGetsAGap(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.config.KeepsHistory = true
	f.mirrorToTip()
	f.expireCursors("a=1")
	f.SetFault(mocknet.DropRequests, f.ComputeNodes[0])
	f.config.Logger = slog.New(slog.NewTextHandler(writerFunc(func(line []byte) {
		if bytes.Contains(line, []byte("level=WARN")) {
			f.SetFault(nil, f.ComputeNodes[0])
			f.FirstRound.Store(0)
		}
	}), nil))
	f.mirrorToTip()
	require.Equal(t, []string{"1"}, f.queryRows("SELECT count(*) FROM history_ranges"))
}
