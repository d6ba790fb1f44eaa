package client

import (
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func (f *fixture) readPrefix(query PrefixQuery) *Page {
	query.Runtime = "kv"
	page, err := f.client.ReadPrefix(f.ctx, f.AdminKey, query)
	require.NoError(f.t, err)
	return page
}

func TestPrefixBounds(t *testing.T) {
	f := newFixture(t, Options{})
	f.putKeys("a/", 2)
	f.putKeys("b/", 3)
	f.putKeys("c/", 1)
	for query, expectedKeys := range map[PrefixQuery][]string{
		{Prefix: "b/"}:                      {"b/0000", "b/0001", "b/0002"},
		{Prefix: "b/", After: "a/0000"}:     {"b/0000", "b/0001", "b/0002"},
		{Prefix: "b/", After: "b/0001"}:     {"b/0002"},
		{Prefix: "b/", After: "z"}:          nil,
		{Prefix: "c/0000"}:                  {"c/0000"},
		{Prefix: "c/0000", After: "c/0000"}: nil,
		{After: "a/0000", Limit: 2}:         {"a/0001", "b/0000"},
	} {
		var keys []string
		page := f.readPrefix(query)
		for _, entry := range page.Entries {
			keys = append(keys, entry.Key)
		}
		require.Equal(t, expectedKeys, keys, query)
		require.Equal(t, query.Limit == 0, page.Complete, query)
	}
	require.Nil(t, f.readKey("b/").JSON)
}

func TestPagesComeFromOneRoundWhileStateChanges(t *testing.T) {
	f := newFixture(t, Options{})
	round, entryCount := f.putKeys("k/", 2500), 0
	require.NoError(t, f.client.ScanPrefix(f.ctx, f.AdminKey, PrefixQuery{Runtime: "kv", Prefix: "k/"}, func(page *Page) error {
		require.Equal(t, round.Number, page.Round)
		entryCount += len(page.Entries)
		f.putKeys("k/new", 1)
		return nil
	}))
	require.Equal(t, 2500, entryCount)
}

func TestReadRestartsWhenLaterPageSwitchesRounds(t *testing.T) {
	f := newFixture(t, Options{})
	first := f.putKeys("k/", 1500)
	addRound := sync.OnceValue(func() uint64 { return f.putKeys("k/-", 1).Number })
	f.SetFault(func(request proto.Message, answer func() proto.Message) proto.Message {
		if read := request.(*pb.Request).GetRead(); read.Round == first.Number {
			read.Round = addRound()
		}
		return answer()
	}, f.ComputeNodes...)
	require.Len(t, f.readPrefix(PrefixQuery{Prefix: "k/"}).Entries, 1501)
}

func TestLyingReadIsRejected(t *testing.T) {
	f := newFixture(t, Options{})
	keys := protocol.NewPrefixRange([]byte("k/"))
	replaceAnswer := func(replacement *pb.Response) mocknet.Fault {
		return mocknet.AlterResponses(func(r *pb.Response) {
			r.Round, r.RoundProof, r.Kind = replacement.Round, replacement.RoundProof, replacement.Kind
		})
	}
	stale, current := f.putKeys("k/", 2), f.putKeys("k/", 3)
	for name, fault := range map[string]mocknet.Fault{
		"altered value":       mocknet.AlterResponses(func(r *pb.Response) { r.GetRead().Proof.Rows[0].Value[0]++ }),
		"omitted last entry":  mocknet.AlterResponses(func(r *pb.Response) { r.GetRead().Proof.Rows = r.GetRead().Proof.Rows[:2] }),
		"omitted first entry": replaceAnswer(current.ProveRead(protocol.KeyRange{Start: []byte("k/0001"), End: keys.End}, 10, nil)),
		"earlier round":       replaceAnswer(stale.ProveRead(keys, 10, nil)),
		"another runtime":     replaceAnswer(f.FinalizeRound("claims").ProveRead(keys, 10, nil)),
		"another kind":        replaceAnswer(current.ProveOutcome(0)),
	} {
		f.replaceClient(Options{})
		f.SetFault(fault, mocknet.Proposer)
		for r, faulty := f.preferProposer("kv"); !isDemoted(r, readKind, faulty); {
			page := f.readPrefix(PrefixQuery{Prefix: "k/"})
			require.Equal(t, []Entry{{"k/0000", []byte("0")}, {"k/0001", []byte("1")}, {"k/0002", []byte("2")}}, page.Entries, name)
			require.NotEqual(t, mocknet.Proposer, page.Node, name)
		}
	}
}

func TestReadSendsHighestVerifiedRound(t *testing.T) {
	f := newFixture(t, Options{Node: mocknet.Proposer})
	result := f.incrementCounter()
	var minRound atomic.Uint64
	f.SetFault(func(request proto.Message, answer func() proto.Message) proto.Message {
		minRound.Store(request.(*pb.Request).MinRound)
		return answer()
	}, mocknet.Proposer)
	require.Equal(t, result.StateRoot, f.readKey("counter").StateRoot)
	require.Equal(t, result.Round, minRound.Load())
}

func TestScanContinuesAtItsRoundWhenEitherOfItsNodesStopsAnswering(t *testing.T) {
	f := newFixture(t, Options{})
	f.putKeys("k/", 3500)
	for silentIndex := range 2 {
		f.replaceClient(Options{})
		var askedNodes sync.Map
		for _, node := range f.ComputeNodes {
			f.SetFault(func(_ proto.Message, answer func() proto.Message) proto.Message {
				askedNodes.Store(node, true)
				return answer()
			}, node)
		}
		pages, err := f.client.newScan(f.AdminKey, PrefixQuery{Runtime: "kv", Prefix: "k/"})
		require.NoError(t, err)
		// The test needs both holders, however slow the machine is.
		pages.secondHostTimeout = time.Minute
		first, err := pages.readNextPage(f.ctx, math.MaxInt)
		require.NoError(t, err)
		require.Len(t, pages.holders, 2)
		for _, holder := range pages.holders {
			_, wasAsked := askedNodes.LoadAndDelete(holder)
			require.True(t, wasAsked, "only a request for the first page makes node=%s keep the round", holder)
		}

		f.SetFault(mocknet.RefuseRequests(pb.RefusalCode_REFUSAL_CODE_PRUNED), f.ComputeNodes...)
		f.SetFault(nil, pages.holders...)
		entryCount := len(first.Entries)
		for page := first; !page.Complete; entryCount += len(page.Entries) {
			f.putKeys("k/new", 1+silentIndex)
			page, err = pages.readNextPage(f.ctx, math.MaxInt)
			require.NoError(t, err)
			require.Equal(t, first.Round, page.Round)
			f.SetFault(mocknet.DropRequests, pages.holders[silentIndex])
		}
		require.Equal(t, 3500+silentIndex, entryCount)
	}
}

func TestPageTokenContinuesAtItsRoundOnAnotherClient(t *testing.T) {
	f := newFixture(t, Options{})
	round := f.putKeys("k/", 5)
	query := PrefixQuery{Runtime: "kv", Prefix: "k/", Limit: 3}
	_, token, err := f.client.ReadPage(f.ctx, f.AdminKey, query, "")
	require.NoError(t, err)
	f.putKeys("k/new", 1)

	f.replaceClient(Options{})
	page, nextToken, err := f.client.ReadPage(f.ctx, f.AdminKey, PrefixQuery{Runtime: "kv"}, token)
	require.NoError(t, err)
	require.Equal(t, []Entry{{"k/0003", []byte("3")}, {"k/0004", []byte("4")}}, page.Entries)
	require.Equal(t, round.Number, page.Round)
	require.Empty(t, nextToken)

	for _, other := range []PrefixQuery{
		{Runtime: "claims"}, {Runtime: "kv", Prefix: "other/"}, {Runtime: "kv", After: "k/"}, {Runtime: "kv", MinRound: round.Number + 1},
	} {
		_, _, err = f.client.ReadPage(f.ctx, f.AdminKey, other, token)
		require.ErrorIs(t, err, ErrInvalidCursor, other)
	}
	_, _, err = f.client.ReadPage(f.ctx, f.AdminKey, query, token[:20])
	require.ErrorIs(t, err, ErrInvalidCursor)
}
