package store_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/testing/pebblestore"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// versionPair is one state in the tested store and in the oracle.
type versionPair struct {
	actual   *store.Version
	expected *pebblestore.Version
	parent   *versionPair
}

func (p *versionPair) descendsFrom(ancestor *versionPair) bool {
	return p != nil && (p == ancestor || p.parent.descendsFrom(ancestor))
}

// differentialMachine performs the same operations on this store and on the Pebble-based one, which never
// commits and so keeps every state.
type differentialMachine struct {
	disk  *faultyDisk
	store *store.Store
	// held lists the states to which the test has a reference.
	held []*versionPair
	// committed lists the states that a power loss may leave, oldest first.
	committed []*versionPair
}

func TestMatchesOracle(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		oracle, err := pebblestore.Open(store.TestDirectory, store.TestChain, store.Options{FS: vfs.NewMem()})
		require.NoError(t, err)
		defer func() { require.NoError(t, oracle.Close()) }()
		m := &differentialMachine{disk: newFaultyDisk(), committed: []*versionPair{{expected: oracle.AcquireLatest()}}}
		m.openStore(t)
		// Several actions in one step give histories long enough for deltas and cleaning.
		t.Repeat(map[string]func(*rapid.T){
			"apply": m.applyLogs, "commit": m.commitVersion, "release": m.releaseVersion, "read": m.compareReads,
			"pipeline": m.runPipeline, "another_pipeline": m.runPipeline, "rewrite": m.rewriteFiles, "restart": m.restartStore,
		})
		for _, pair := range m.held {
			requireEqualStates(t, pair)
		}
		require.NoError(t, m.store.Close())
	})
}

func (m *differentialMachine) openStore(t *rapid.T) {
	var err error
	m.store, err = store.Open(store.TestDirectory, store.TestChain, store.DrawOptions(t, m.disk))
	require.NoError(t, err)
	latest := m.store.AcquireLatest()
	index := slices.IndexFunc(m.committed, func(pair *versionPair) bool { return pair.expected.Number() == latest.Number() })
	require.NotEqual(t, -1, index, "version_number=%d is not among those that may survive", latest.Number())
	recovered := &versionPair{actual: latest, expected: m.committed[index].expected}
	m.held, m.committed = []*versionPair{recovered}, []*versionPair{recovered}
	requireEqualStates(t, recovered)
}

func (m *differentialMachine) drawHeld(t *rapid.T) *versionPair {
	return m.held[len(m.held)-1-rapid.IntRange(0, len(m.held)-1).Draw(t, "version_age")]
}

func (m *differentialMachine) applyLogs(t *rapid.T) { m.deriveChild(t, m.drawHeld(t)) }

func (m *differentialMachine) deriveChild(t *rapid.T, parent *versionPair) *versionPair {
	logs := rapid.SliceOfN(rapid.Custom(drawWriteLog), 1, 2).Draw(t, "logs")
	child := &versionPair{parent: parent}
	var err error
	child.actual, err = parent.actual.ApplySequence(logs)
	require.NoError(t, err)
	child.expected, err = parent.expected.ApplySequence(logs)
	require.NoError(t, err)
	require.Equal(t, child.expected.Root(), child.actual.Root())
	store.CheckTree(t, child.actual)
	m.held = append(m.held, child)
	return child
}

func (m *differentialMachine) getLatest() *versionPair { return m.committed[len(m.committed)-1] }

func (m *differentialMachine) commitVersion(t *rapid.T) {
	pair, commit := m.drawHeld(t), m.store.Commit
	if rapid.Bool().Draw(t, "commits_durably") {
		commit = m.store.CommitDurably
	}
	if !pair.descendsFrom(m.getLatest()) {
		require.ErrorContains(t, commit(pair.actual), "does not descend")
		return
	}
	m.committed = append(m.committed, pair)
	m.writeToDisk(t, func() error { return commit(pair.actual) })
}

// runPipeline keeps a version ahead of each flush, as a busy node does.
func (m *differentialMachine) runPipeline(t *rapid.T) {
	opened := m.store
	latest := m.getLatest()
	latest.actual = m.store.AcquireLatest()
	m.held = append(m.held, latest)
	tip := m.deriveChild(t, latest)
	for range rapid.IntRange(1, 8).Draw(t, "flush_count") {
		flushed := tip
		tip = m.deriveChild(t, flushed)
		m.committed = append(m.committed, flushed)
		if m.writeToDisk(t, func() error { return m.store.CommitDurably(flushed.actual) }); m.store != opened {
			return
		}
		for len(m.held) > 2 && rapid.IntRange(0, 3).Draw(t, "releases_version") > 0 {
			m.releaseIndex(rapid.IntRange(0, len(m.held)-3).Draw(t, "released_index"))
		}
	}
}

func (m *differentialMachine) rewriteFiles(t *rapid.T) {
	m.writeToDisk(t, func() error { return m.store.RewriteFiles(time.Now().Add(time.Hour)) })
}

// writeToDisk sometimes cuts the power during write, and then recovers.
func (m *differentialMachine) writeToDisk(t *rapid.T, write func() error) {
	if rapid.IntRange(0, 15).Draw(t, "power_loss_choice") == 7 {
		m.disk.failAfter(rapid.IntRange(0, 12).Draw(t, "remaining_operations"))
	}
	err := write()
	if !m.disk.hasFailed() {
		require.NoError(t, err)
		m.disk.failAfter(-1)
	} else if err != nil {
		require.ErrorIs(t, err, errPowerLoss)
	}
	durableNumber := m.store.GetDurableNumber()
	m.committed = slices.DeleteFunc(m.committed, func(pair *versionPair) bool { return pair.expected.Number() < durableNumber })
	if m.disk.hasFailed() {
		m.losePower(t)
	}
}

func (m *differentialMachine) losePower(t *rapid.T) {
	m.disk = m.disk.cloneAfterPowerLoss(t, rapid.Uint64().Draw(t, "power_loss_seed"))
	m.openStore(t)
}

func (m *differentialMachine) restartStore(t *rapid.T) {
	if rapid.Bool().Draw(t, "is_power_loss") {
		m.losePower(t)
		return
	}
	require.NoError(t, m.store.Close())
	m.committed = m.committed[len(m.committed)-1:]
	m.openStore(t)
}

func (m *differentialMachine) releaseVersion(t *rapid.T) {
	if len(m.held) > 1 {
		m.releaseIndex(rapid.IntRange(0, len(m.held)-1).Draw(t, "released_index"))
	}
}

func (m *differentialMachine) releaseIndex(index int) {
	m.held[index].actual.Release()
	m.held = slices.Delete(m.held, index, index+1)
}

func (m *differentialMachine) compareReads(t *rapid.T) {
	pair := m.drawHeld(t)
	store.CheckTree(t, pair.actual)
	for range 8 {
		key := drawKey(t)
		lookups, err := pair.actual.LookUpKeys([][]byte{key})
		require.NoError(t, err)
		expected, expectedFound, expectedErr := pair.expected.Get(key)
		actual, found, err := pair.actual.Get(key)
		require.NoError(t, errors.Join(expectedErr, err))
		require.True(t, found == expectedFound && bytes.Equal(expected, actual), "key=%x", key)
		require.True(t, !lookups[0].Cached || lookups[0].Found == found && bytes.Equal(expected, lookups[0].Value), "key=%x", key)

		keys := rapid.SampledFrom([]protocol.KeyRange{
			{Start: key, End: drawKey(t)}, protocol.NewPointRange(key), protocol.NewPrefixRange(key), {Start: key},
		}).Draw(t, "keys")
		requireEqualRanges(t, pair, keys, rapid.IntRange(0, 40).Draw(t, "max_rows"), rapid.IntRange(0, 2000).Draw(t, "max_bytes"))
	}
}

func requireEqualStates(t *rapid.T, pair *versionPair) {
	require.Equal(t, pair.expected.Root(), pair.actual.Root())
	store.CheckTree(t, pair.actual)
	requireEqualRanges(t, pair, protocol.KeyRange{}, protocol.MaxChunkRows, protocol.MaxChunkBytes)
}

func requireEqualRanges(t *rapid.T, pair *versionPair, keys protocol.KeyRange, maxRows, maxBytes int) {
	expected, expectedErr := pair.expected.Prove(keys, maxRows, maxBytes)
	actual, err := pair.actual.Prove(keys, maxRows, maxBytes)
	require.NoError(t, errors.Join(expectedErr, err))
	require.True(t, proto.Equal(expected, actual), "proofs differ: keys=%x", keys)
	require.True(t, proto.Equal(scanRows(t, pair.expected, keys), scanRows(t, pair.actual, keys)), "scans differ: keys=%x", keys)
}

func scanRows(t require.TestingT, state store.Reader, keys protocol.KeyRange) *pb.RangeProof {
	scanned := &pb.RangeProof{}
	require.NoError(t, state.Scan(keys, func(key, value []byte) bool {
		scanned.Rows = append(scanned.Rows, &pb.Row{Key: key, Value: value})
		return true
	}))
	return scanned
}
