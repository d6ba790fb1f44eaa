package store

import (
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/protocol"
)

// applyTwice returns a version whose page is recyclable, which it is from its second write on.
func applyTwice(t *testing.T, s *Store, state model) *Version {
	return applyLog(t, commitLog(t, s, state.buildLog()), state.buildLog())
}

func TestReadResultsOutliveTheirRecycledPage(t *testing.T) {
	s, key := openStore(t, Options{}), []byte("key")
	tip := applyTwice(t, s, model{"key": "value 0", "other": ""})
	value, _, err := tip.Get(key)
	require.NoError(t, err)
	lookups, err := tip.LookUpKeys([][]byte{key})
	require.NoError(t, err)
	proof, _ := proveRange(t, tip, protocol.NewPointRange(key), 1)
	results := [][]byte{value, lookups[0].Value, proof.Rows[0].Key, proof.Rows[0].Value}
	require.NoError(t, tip.Scan(protocol.NewPointRange(key), func(key, value []byte) bool {
		results = append(results, key, value)
		return true
	}))

	// A pool may drop a page instead of reusing it, so the test itself overwrites the memory.
	clear(getRowPage(tip).data)
	require.Equal(t, "[value 0 value 0 key value 0 key value 0]", fmt.Sprintf("%s", results))
}

// getRowPage takes a version with one unstored page of rows.
func getRowPage(v *Version) *page {
	rows, _ := v.view.top.getLink(0)
	return rows
}

func TestPageIsRecycledOnlyOnceNoVersionReachesIt(t *testing.T) {
	for _, hasFork := range []bool{false, true} {
		s, state := openStore(t, Options{}), model{"a": "0", "b": "0"}
		tip := applyTwice(t, s, state)
		rows := getRowPage(tip)
		var fork *Version
		if hasFork {
			fork = applyLog(t, tip, nil)
		}
		child := applyLog(t, tip, model{"a": "1"}.buildLog())
		applyLog(t, child, nil)
		tip.Release()
		child.Release()
		require.Equal(t, !hasFork, len(rows.entries) == 0)
		if hasFork {
			requireState(t, state, fork)
		}
	}
}

// The hosts of a runtime with scopes keep the versions of 5 s, and release many together.
func TestPagesOfRecentVersionsAreRecycledAcrossAFlush(t *testing.T) {
	const versionCount, flushedIndex = 50, 30
	s := openStore(t, Options{})
	versions := []*Version{applyTwice(t, s, model{"a": "0", "b": "0"})}
	pages := []*page{getRowPage(versions[0])}
	for index := range versionCount {
		versions = append(versions, applyLog(t, versions[index], model{"a": fmt.Sprint(index + 1)}.buildLog()))
		pages = append(pages, getRowPage(versions[index+1]))
	}
	require.NoError(t, s.CommitDurably(versions[flushedIndex]))
	for _, v := range versions[:versionCount] {
		v.Release()
	}
	for index, rows := range pages[:versionCount-1] {
		// The cache shares the written page. Its predecessor was still reachable when the flush replaced the view.
		if index != flushedIndex && index != flushedIndex-1 {
			require.Empty(t, rows.entries, "index=%d", index)
		}
	}
	require.NotEmpty(t, pages[flushedIndex].entries)
	requireState(t, model{"a": fmt.Sprint(versionCount), "b": "0"}, versions[versionCount])
}

// A node closes a store for a sync while its pipeline and its readers still hold versions. The pools serve all stores.
func TestForksThatAreReleasedAfterCloseRecycleTheirParentsPageOnce(t *testing.T) {
	s := openStore(t, Options{})
	parent := applyTwice(t, s, model{"a": "0", "b": "0"})
	rows := getRowPage(parent)
	first, second := applyLog(t, parent, model{"a": "1"}.buildLog()), applyLog(t, parent, model{"a": "2"}.buildLog())
	parent.Release()
	closeStore(t, s)

	first.Release()
	other, expected := openStore(t, Options{}), model{"c": "0", "d": "0"}
	tip := applyTwice(t, other, expected)
	isRecycledEarly := len(rows.entries) == 0 || rows == getRowPage(tip)
	second.Release()
	requireState(t, expected, tip)
	require.False(t, isRecycledEarly)
}

func TestReleaseDuringCloseLeavesTheCommittedPagesIntact(t *testing.T) {
	var releaseChild func()
	fs := vfs.NewMem()
	s := openStore(t, Options{FS: errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && releaseChild != nil {
			releaseChild()
		}
		return nil
	}))})
	expected := buildNumberedModel("row/", 200)
	committed := applyTwice(t, s, expected)
	require.NoError(t, s.Commit(committed))
	// The flush creates its segment for the first record, before it has read most pages.
	releaseChild = sync.OnceFunc(applyLog(t, committed, model{"row/00199": "uncommitted"}.buildLog()).Release)
	closeStore(t, s)
	requireState(t, expected, openStore(t, Options{FS: fs}).AcquireLatest())
}
