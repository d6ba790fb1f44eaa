package execution

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/store/storetest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// buildInitialWrites returns a valid initial state, whose only application row is "k0".
func buildInitialWrites(t *testing.T, textBytes int) []*pb.Write {
	row := &pb.Write{Key: protocol.EncodeApplicationKey("k0"), Value: []byte(`"` + strings.Repeat("x", textBytes) + `"`)}
	var checker InitialStateChecker
	require.NoError(t, checker.AddRow(row.Key, row.Value))
	usage := checker.BuildUsageRow()
	return []*pb.Write{row, {Key: []byte(protocol.ApplicationSecretKey), Value: make([]byte, saltSize)}, {Key: usage.Key, Value: usage.Value}}
}

func checkWrites(t *testing.T, writes []*pb.Write) error {
	state := storetest.NewMap().Apply(&pb.WriteLog{Writes: writes})
	refusal, err := CheckInitialState(state, false, func() bool { return false })
	require.NoError(t, err)
	return refusal
}

func TestInitialStateHoldsOnlyRowsTheSaltAndTheirCount(t *testing.T) {
	valid := buildInitialWrites(t, 10)
	require.NoError(t, checkWrites(t, valid))
	require.ErrorContains(t, checkWrites(t, []*pb.Write{valid[0], valid[2]}), "lacks its salt")
	require.ErrorContains(t, checkWrites(t, valid[:2]), "quota_counter")
	require.ErrorContains(t, checkWrites(t, []*pb.Write{buildInitialWrites(t, 11)[0], valid[1], valid[2]}), "quota_counter")
	for _, key := range []string{"", "b", "b1", "k", "l", "m", string(protocol.EncodeRoleKey(admin, adminRole)), "s", "ua\x00", "ur", "x", "y"} {
		require.ErrorContains(t, checkWrites(t, append(slices.Clone(valid), &pb.Write{Key: []byte(key)})), "may not hold", "key=%q", key)
	}
}

func TestImportedRowsCountTowardTheQuota(t *testing.T) {
	r := newBuiltinRuntime(t, "kv")
	r.state = r.state.Apply(&pb.WriteLog{Writes: buildInitialWrites(t, 200_000)})
	r.setQuotaAndWriters(200_000)
	require.Equal(t, "quota_exceeded", r.executeCall("put", formatLargeRow(1)))
	require.JSONEq(t, rowExisted, r.executeCall("delete", `{"key":"k0"}`))
	require.JSONEq(t, rowWasAbsent, r.executeCall("put", formatLargeRow(1)))
}
