package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// changeTable is a consumer of the runtime "kv".
type changeTable struct {
	*fixture
	rows   map[string]string
	cursor ChangeCursor
}

func (f *fixture) newChangeTable() *changeTable {
	return &changeTable{fixture: f, rows: map[string]string{}}
}

// followChanges ends once the stream has caught up, or afterSet returns false. After each set, it requires that the
// table has exactly the rows of the set's round that its cursor covers.
func (c *changeTable) followChanges(afterSet func(*ChangeBatch, ChangeSet) bool) error {
	return c.client.FollowChanges(c.ctx, c.AdminKey, "kv", c.cursor, func(batch *ChangeBatch) error {
		for _, set := range batch.Sets {
			if !set.IsSnapshot {
				require.Equal(c.t, c.cursor.Round+1, set.Round)
			}
			for _, change := range set.Changes {
				if c.rows[change.Key] = string(change.Value); change.Deleted {
					delete(c.rows, change.Key)
				}
			}
			require.NoError(c.t, c.cursor.UnmarshalText([]byte(set.Cursor.String())))
			require.True(c.t, maps.Equal(c.listCoveredRows(), c.rows), "cursor=%s", c.cursor)
			if !afterSet(batch, set) {
				return errCaughtUp
			}
		}
		if batch.CaughtUp && int(batch.Cursor.Round) == len(c.ListRounds("kv"))-1 {
			return errCaughtUp
		}
		return nil
	})
}

func (c *changeTable) listCoveredRows() map[string]string {
	state := c.ListRounds("kv")[c.cursor.Round].AcquireState()
	defer state.Release()
	rows := map[string]string{}
	require.NoError(c.t, state.Scan(protocol.EncodeApplicationRange(protocol.KeyRange{End: []byte(c.cursor.snapshotStart)}), func(key, value []byte) bool {
		rows[string(key[1:])] = string(value)
		return true
	}))
	return rows
}

func acceptSet(*ChangeBatch, ChangeSet) bool { return true }

// putLargeValues finalizes one round with count values of 60 kB.
func (f *fixture) putLargeValues(prefix string, count int) {
	transactions := make([]*protocol.Transaction, count)
	for index := range transactions {
		transactions[index] = f.SignCall("kv", "put", fmt.Sprintf(`{"key":"%s%04d","value":"%s"}`, prefix, index, strings.Repeat("v", 60_000)))
	}
	f.FinalizeRound("kv", transactions...)
}

// changeKeys finalizes one round that writes the first and the last keys, and deletes one at each end of "m".
func (f *fixture) changeKeys(step int) {
	f.FinalizeRound("kv",
		f.SignCall("kv", "put", fmt.Sprintf(`{"key":"a","value":%d}`, step)), f.SignCall("kv", "put", fmt.Sprintf(`{"key":"z","value":%d}`, step)),
		f.SignCall("kv", "delete", fmt.Sprintf(`{"key":"m%04d"}`, step)), f.SignCall("kv", "delete", fmt.Sprintf(`{"key":"m%04d"}`, 119-step)))
}

func TestSnapshotResumesOnAnyHostWhileRowsChange(t *testing.T) {
	table := newFixture(t, Options{}).newChangeTable()
	table.putLargeValues("m", 120)
	pageCount := 0
	for step := 0; !table.cursor.IsComplete(); step++ {
		table.replaceClient(Options{Node: table.ComputeNodes[step%len(table.ComputeNodes)]})
		require.ErrorIs(t, table.followChanges(func(_ *ChangeBatch, set ChangeSet) bool { return !set.IsSnapshot }), errCaughtUp)
		pageCount++
		table.changeKeys(step)
		// No host has a round that the consumer has already applied.
		table.FirstRound.Store(table.cursor.Round + 1)
	}
	require.Equal(t, 4, pageCount)
	require.ErrorIs(t, table.followChanges(acceptSet), errCaughtUp)
	require.Len(t, table.rows, 120+2-2*pageCount)
}

func TestChangesOfLargeRoundsAndManyRounds(t *testing.T) {
	table := newFixture(t, Options{}).newChangeTable()
	for range protocol.MaxChangeRounds {
		table.FinalizeRound("kv")
	}
	table.putLargeValues("m", 120)
	table.changeKeys(0)
	table.cursor = table.client.GetChangeCursor("kv", 0)
	require.ErrorIs(t, table.followChanges(acceptSet), errCaughtUp)
	require.Len(t, table.rows, 120)
}

func TestLyingHostCannotAlterChanges(t *testing.T) {
	f := newFixture(t, Options{})
	f.putLargeValues("m", 40)
	start := f.newChangeTable()
	require.ErrorIs(t, start.followChanges(func(*ChangeBatch, ChangeSet) bool { return false }), errCaughtUp)
	require.False(t, start.cursor.IsComplete())
	for step := range 3 {
		f.changeKeys(step)
	}
	rounds := f.ListRounds("kv")
	tip := rounds[len(rounds)-1]
	editPage := func(edit func(*pb.ChangePage)) mocknet.Fault {
		return mocknet.AlterResponses(func(r *pb.Response) {
			// The previous case's client may still have a request for later rounds in flight.
			if page := r.GetChanges().GetPage(); len(page.GetChunks()) >= 3 && page.Rows != nil {
				edit(page)
			}
		})
	}
	editRequest := func(edit func(*pb.ChangesRequest)) mocknet.Fault {
		return func(request proto.Message, answer func() proto.Message) proto.Message {
			edit(request.(*pb.Request).GetChanges())
			return answer()
		}
	}
	write := protocol.Marshal(&pb.WriteLog{Writes: []*pb.Write{{Key: []byte("az"), Value: []byte("1")}}})
	for name, lie := range map[string]struct {
		fault         mocknet.Fault
		expectedError string
	}{
		"omits the writes":  {editPage(func(p *pb.ChangePage) { p.Chunks[1].Data = nil }), "do not match write_log_hash"},
		"invents a write":   {editPage(func(p *pb.ChangePage) { p.Chunks[2].Data = append(p.Chunks[2].Data, write...) }), "do not match write_log_hash"},
		"reorders rounds":   {editPage(func(p *pb.ChangePage) { slices.Reverse(p.Chunks) }), "do not match write_log_hash"},
		"omits last round":  {editPage(func(p *pb.ChangePage) { p.Chunks = p.Chunks[:2] }), "is not full"},
		"invents a round":   {editPage(func(p *pb.ChangePage) { p.Chunks = append(p.Chunks, p.Chunks[2]) }), "beyond the end"},
		"omits first round": {editRequest(func(r *pb.ChangesRequest) { r.FirstRound++ }), "header_count=1"},
		"forges a header": {editPage(func(p *pb.ChangePage) {
			p.Chunks[0], p.Headers[0].Output = p.Chunks[1], p.Headers[1].Output
		}), "is not the parent"},
		"omits a row":    {editPage(func(p *pb.ChangePage) { p.Rows.Rows = p.Rows.Rows[1:] }), "check range proof"},
		"skips rows":     {editRequest(func(r *pb.ChangesRequest) { r.SnapshotStart = []byte("z") }), "check range proof"},
		"withholds rows": {editRequest(func(r *pb.ChangesRequest) { r.SnapshotStart = nil }), "check range proof"},
		"shortens a page": {editPage(func(p *pb.ChangePage) {
			p.Rows = tip.ProveRead(protocol.KeyRange{Start: []byte(start.cursor.snapshotStart)}, 1, nil).GetRead().Proof
		}), "has only row_count=1"},
		"hides the newest round": {func(request proto.Message, _ func() proto.Message) proto.Message {
			response := f.ProveChanges(request.(*pb.Request).GetChanges(), rounds[:len(rounds)-1], nil)
			response.NodeRound = response.Round
			return response
		}, "below min_round"},
	} {
		t.Run(name, func(t *testing.T) {
			f.SetFault(lie.fault, f.ComputeNodes...)
			defer f.SetFault(nil, f.ComputeNodes...)
			f.replaceClient(Options{})
			f.client.RaiseHighestRound("kv", tip.Number)
			f.requireChangesFail(start.cursor, lie.expectedError)

			f.SetFault(nil, f.ComputeNodes[3])
			f.replaceClient(Options{})
			table := &changeTable{fixture: f, rows: maps.Clone(start.rows), cursor: start.cursor}
			require.ErrorIs(t, table.followChanges(acceptSet), errCaughtUp)
		})
	}
}

func (f *fixture) requireChangesFail(cursor ChangeCursor, expectedError string) {
	_ = f.waitForError(expectedError, func(ctx context.Context) error {
		return f.client.FollowChanges(ctx, f.AdminKey, "kv", cursor, func(*ChangeBatch) error {
			f.t.Errorf("got a batch, expected error=%q", expectedError)
			return errCaughtUp
		})
	})
}

func TestChangesContinueAcrossHostsWithPartialHistories(t *testing.T) {
	table := newFixture(t, Options{}).newChangeTable()
	for step := range 6 {
		table.changeKeys(step)
	}
	for index, name := range table.ComputeNodes {
		missingRound := uint64(2 + index)
		table.SetFault(func(request proto.Message, answer func() proto.Message) proto.Message {
			changes := request.(*pb.Request).GetChanges()
			if changes.FirstRound <= missingRound && missingRound < changes.FirstRound+uint64(changes.RoundCount) {
				return mocknet.RefuseRequests(pb.RefusalCode_REFUSAL_CODE_PRUNED)(request, answer)
			}
			return answer()
		}, name)
	}
	table.cursor = table.client.GetChangeCursor("kv", 0)
	require.ErrorIs(t, table.followChanges(acceptSet), errCaughtUp)
}

func TestUnusableChangeCursorFailsWithItsCause(t *testing.T) {
	table := newFixture(t, Options{}).newChangeTable()
	require.ErrorIs(t, table.followChanges(acceptSet), errCaughtUp)
	valid, replaced := table.cursor, table.cursor
	replaced.headerHash[0] ^= 1
	followFrom := func(cursor ChangeCursor) error {
		table.cursor = cursor
		return table.followChanges(acceptSet)
	}
	require.ErrorIs(t, followFrom(replaced), verify.ErrFork)
	table.changeKeys(0)
	table.changeKeys(1)
	require.ErrorIs(t, followFrom(replaced), verify.ErrFork)
	require.ErrorIs(t, followFrom(table.client.GetChangeCursor("claims", 1)), ErrInvalidCursor)
	require.ErrorIs(t, followFrom(table.client.GetChangeCursor("kv", valid.Round+3)), ErrInvalidCursor)
	table.FirstRound.Store(valid.Round + 2)
	require.ErrorIs(t, followFrom(valid), ErrCursorExpired)
}

func TestChangesNeedEngineVersion4(t *testing.T) {
	f := newFixtureOn(t, mocknet.StartWithOptions(t, mocknet.Options{IsEngineVersion2: true}), Options{})
	table := f.newChangeTable()
	table.cursor = f.client.GetChangeCursor("kv", 0)
	require.ErrorIs(t, table.followChanges(acceptSet), ErrCursorExpired)
	f.ElectCommittee("kv", 1, 3, 2)
	f.replaceClient(Options{})
	err := f.newChangeTable().followChanges(acceptSet)
	require.True(t, HasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_UNSUPPORTED), err)
}

func FuzzChangeCursorText(f *testing.F) {
	const position = "7.00112233445566ff.00FF00ff00ff00ff"
	for _, seed := range []string{"", position, position + ".6b00\n", position + ".", position + ".6", "0.0000000000000000.0000000000000000", "7.1.2"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var cursor ChangeCursor
		if cursor.UnmarshalText([]byte(text)) == nil {
			require.Equal(t, strings.ToLower(strings.TrimSpace(text)), cursor.String())
		} else {
			require.Zero(t, cursor)
		}
	})
}
