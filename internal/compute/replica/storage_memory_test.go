package replica

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func measureLiveHeapBytes() int64 {
	// The second collection empties the pools.
	runtime.GC()
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestCacheSettingBoundsTheMemoryOfWrittenPages(t *testing.T) {
	env := &Environment{Directory: &nodedir.Directory{Config: nodedir.Config{CacheMiB: 2}}}
	options := env.getStoreOptions(nil)
	state, err := store.Open(t.TempDir(), protocol.NewChain("test"), options)
	require.NoError(t, err)
	defer func() { require.NoError(t, state.Close()) }()

	// The pages of these rows have about 40 MiB.
	initialBytes := measureLiveHeapBytes()
	for round := range 400 {
		writes := &pb.WriteLog{}
		for index := range 1000 {
			writes.Writes = append(writes.Writes, &pb.Write{Key: fmt.Appendf(nil, "row/%03d/%03d", round, index), Value: []byte("value")})
		}
		parent := state.AcquireLatest()
		version, err := parent.Apply(writes)
		require.NoError(t, err)
		require.NoError(t, state.Commit(version))
		parent.Release()
		version.Release()
	}
	require.Less(t, measureLiveHeapBytes()-initialBytes, int64(20<<20))
}
