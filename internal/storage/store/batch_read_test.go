package store

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLookUpKeysLeavesOnlyExternalValuesOnTheDisk(t *testing.T) {
	fs, large := vfs.NewMem(), strings.Repeat("v", maxInlineValueBytes+1)
	requireLookups := func(v *Version, expected ...Lookup) {
		lookups, err := v.LookUpKeys([][]byte{[]byte("small"), []byte("absent"), []byte("large")})
		require.NoError(t, err)
		require.Equal(t, expected, lookups)
	}
	s, small := openStore(t, Options{FS: fs}), Lookup{[]byte("1"), true, true}
	requireLookups(commitLog(t, s, model{"small": "1", "large": large}.buildLog()), small, Lookup{Cached: true}, Lookup{[]byte(large), true, true})
	closeStore(t, s)

	v := openStore(t, Options{FS: fs}).AcquireLatest()
	requireLookups(v, small, Lookup{Cached: true}, Lookup{Found: true})
	_, _, err := v.Get([]byte("large"))
	require.NoError(t, err)
	requireLookups(v, small, Lookup{Cached: true}, Lookup{[]byte(large), true, true})
}

func TestParallelLookupsOfARetainedVersionOverlapWithCommitsAndCleaning(t *testing.T) {
	const rowCount, keyCount = 5000, 500
	s, random := openStore(t, Options{FS: vfs.NewMem(), PageCacheBytes: 16 << 10}), rand.New(rand.NewPCG(1, 1))
	formatKey := func(index int) string { return fmt.Sprintf("row/%05d", index) }
	expected := model{}
	for generation := range 10 {
		changes := model{}
		for range rowCount / 2 {
			changes[formatKey(random.IntN(rowCount))] = fmt.Sprintf("%040d", generation)
		}
		retained, retainedRows := s.AcquireLatest(), expected
		var isDone atomic.Bool
		var reader sync.WaitGroup
		reader.Go(func() {
			for isLast := false; !isLast; {
				isLast = isDone.Load()
				keys := make([][]byte, keyCount)
				for index := range keys {
					keys[index] = []byte(formatKey(random.IntN(rowCount)))
				}
				s.segments.monitor.score.Store(int32(generation % 2 * maxSlowReadScore))
				lookups, err := retained.LookUpKeys(keys)
				assert.NoError(t, err)
				for index, lookup := range lookups {
					if value, found := retainedRows[string(keys[index])]; !lookup.Cached || lookup.Found != found || string(lookup.Value) != value {
						t.Errorf("key=%s: lookup=%+v, expected value=%q", keys[index], lookup, value)
						return
					}
				}
			}
		})
		log := changes.buildLog()
		committed := applyLog(t, retained, log)
		require.NoError(t, s.CommitDurably(committed))
		committed.Release()
		rewriteAllFiles(t, s)
		isDone.Store(true)
		reader.Wait()
		retained.Release()
		expected = expected.applyLog(log)
	}
}
