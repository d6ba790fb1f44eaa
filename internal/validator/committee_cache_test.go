package validator

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestCommitteeCacheGivesEachStateItsOwnRow(t *testing.T) {
	state, key := openTestState(t, vfs.NewMem()), protocol.TableCommittees.Key("kv")
	var cache committeeCache
	versions, expected := []*store.Version{state.AcquireLatest()}, []string{""}
	for _, written := range []string{"first", "", "second", "", "third"} {
		writes, value := &pb.WriteLog{}, expected[len(expected)-1]
		if written != "" {
			writes.Writes, value = []*pb.Write{{Key: key, Value: []byte(written)}}, written
		}
		child, err := versions[len(versions)-1].Apply(writes)
		require.NoError(t, err)
		versions, expected = append(versions, child), append(expected, value)
		cache.advanceHeight(child.Number(), writes)
		_, isCached := cache.findRow(child.Number(), key)
		require.Equal(t, written == "", isCached)
		for index, version := range versions {
			row, _, err := cache.wrapState(version).Get(key)
			require.NoError(t, err)
			require.Equal(t, expected[index], string(row))
		}
	}
	for _, version := range versions {
		version.Release()
	}
	require.NoError(t, state.Close())
}
