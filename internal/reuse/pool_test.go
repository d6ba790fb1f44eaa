package reuse

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"
)

func TestPoolKeepsOnlyTheObjectsThatWereUsedSinceTheLastCleanup(t *testing.T) {
	// No collection calls dropUnused, so that the test decides when.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var pool Pool[int]
	unused, used := pool.Get(), pool.Get()
	pool.Put(unused)
	pool.Put(used)
	pool.dropUnused()
	require.Same(t, used, pool.Get())
	pool.Put(used)
	pool.dropUnused()
	require.Same(t, used, pool.Get())
	require.NotSame(t, unused, pool.Get())
}

func TestCollectionsFreeAnIdleObject(t *testing.T) {
	var pool Pool[[1024]byte]
	object := pool.Get()
	reference := weak.Make(object)
	pool.Put(object)
	require.Eventually(t, func() bool {
		runtime.GC()
		return reference.Value() == nil
	}, time.Minute, time.Millisecond)
	runtime.KeepAlive(&pool)
}

func TestResizeZeroedClearsReusedElements(t *testing.T) {
	buffer := []int{1, 2, 3}
	require.Equal(t, []int{0, 0}, ResizeZeroed(buffer[:1], 2))
	require.Equal(t, []int{0, 0, 3}, buffer)
	require.Equal(t, make([]int, 4), ResizeZeroed(buffer, 4))
}
