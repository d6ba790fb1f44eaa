package paged

import (
	"bytes"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const testDirectory = "state"

var testChain = protocol.NewChain("test")

func openStore(t require.TestingT, options Options) *Store {
	s, err := Open(testDirectory, testChain, options)
	require.NoError(t, err)
	return s
}

func drawOptions(t *rapid.T, fs vfs.FS) Options {
	return Options{
		FS:                fs,
		Cache:             NewCache(rapid.SampledFrom([]int{0, 64 << 10, 1 << 30}).Draw(t, "cache_bytes")),
		MaxUnflushedBytes: rapid.SampledFrom([]int{0, 8 << 10}).Draw(t, "max_unflushed_bytes"),
		limits: limits{
			maxPageEntries:     rapid.SampledFrom([]int{8, 2, 5, 0}).Draw(t, "max_page_entries"),
			maxInlineBytes:     rapid.SampledFrom([]int{0, 16}).Draw(t, "max_inline_bytes"),
			minParallelChanges: rapid.SampledFrom([]int{0, 1}).Draw(t, "min_parallel_changes"),
			minSegmentBytes:    rapid.SampledFrom([]int{1, 16 << 10, 0}).Draw(t, "min_segment_bytes"),
			maxMergedWrites:    rapid.SampledFrom([]int{0, 3}).Draw(t, "max_merged_writes"),
		},
	}
}

// generateKey returns keys that often collide, extend each other and differ in one bit.
func generateKey(random *rand.Rand) []byte {
	alphabet := [...]byte{0x00, 0x01, 'a', 'b', 0x80, 0xff}
	key := make([]byte, random.IntN(5))
	for index := range key {
		key[index] = alphabet[random.IntN(len(alphabet))]
	}
	if random.IntN(16) == 0 {
		return append(bytes.Repeat([]byte{'a'}, protocol.MaxKeyBytes-4), key...)
	}
	return key
}

func drawKey(t *rapid.T) []byte {
	return generateKey(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "key_seed"), 0)))
}

func drawWriteLog(t *rapid.T) *pb.WriteLog {
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "log_seed"), 0))
	writes := store.NewBuffer(nil)
	for random.IntN(5) == 0 {
		if prefix := generateKey(random); len(prefix) > 0 || random.IntN(8) == 0 {
			writes.DeletePrefix(prefix)
		}
	}
	deletionPercent := []int{0, 20, 90}[random.IntN(3)]
	for range rapid.SampledFrom([]int{3, 0, 1, 12, 60, 400}).Draw(t, "write_count") {
		if random.IntN(100) < deletionPercent {
			writes.Delete(generateKey(random))
			continue
		}
		sizes := [...]int{0, 0, 1, 8, 8, 16, 17, 17, 40, 40, 100, 100, 300, 1024, 1025}
		writes.Set(generateKey(random), bytes.Repeat([]byte{byte(random.Uint32())}, sizes[random.IntN(len(sizes))]))
	}
	return writes.BuildWriteLog()
}

// checkTree checks the structure and every hash of each page, and that the version pins the segments that it needs.
func checkTree(t require.TestingT, v *Version) {
	r, err := v.openReader()
	require.NoError(t, err)
	defer r.close()
	r.cacheAllowance = 0
	require.LessOrEqual(t, len(r.view.top.entries), 1)
	checkPage(t, r, r.view.top)
}

func checkPage(t require.TestingT, r reader, p *page) (hash protocol.Hash) {
	hashed := r.hasher.computeHashedCopy(p)
	for index := range p.entries {
		e := &p.entries[index]
		require.True(t, e.height < p.height && e.flags&^flagExternal == 0)
		require.True(t, index == 0 || e.split == findCriticalBit(p.getKey(index-1), p.getKey(index)) && e.split.isSet(p.getKey(index)))
		require.True(t, !p.isHashed || p.hashes[index].own == hashed.hashes[index].own)
		require.True(t, !p.isHashed || index == 0 || p.hashes[index].branch == hashed.hashes[index].branch)
		if !e.hasLink() {
			continue
		}
		if unstored, stored := p.getLink(index); unstored == nil {
			require.True(t, r.view.top.oldestSegment <= stored.oldestSegment && stored.oldestSegment <= stored.base.segment)
			require.True(t, stored.getIdentity().segment <= r.view.newestSegment)
		}
		if e.isChild() {
			child, err := r.getChild(p, index)
			require.NoError(t, err)
			require.True(t, len(child.entries) >= 2 && child.height == e.height)
			middle := child.findMiddle(0, len(child.entries))
			require.True(t, bytes.Equal(p.getKey(index), appendSeparator(nil, child.getKey(middle), child.entries[middle].split)))
			require.True(t, checkPage(t, r, child) == p.hashes[index].own)
		}
	}
	if len(p.entries) == 0 {
		return hash
	}
	return hashed.getHash(0, len(p.entries))
}
