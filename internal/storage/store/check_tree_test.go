package store

import (
	"bytes"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/protocol"
)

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
