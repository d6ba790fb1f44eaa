package attestation_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/compute/attestation"
	"github.com/maren-ledger/maren/internal/execution/schema"
	"github.com/maren-ledger/maren/internal/execution/scopes"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// syntheticRound is the last of rounds, which count from 1. Every account has the same roles.
type syntheticRound struct {
	attestation.Round
	rounds    [][]*pb.Outcome
	roles     []string
	indexes   *attestation.RuntimeIndexes
	loadCount int
}

func buildHeader(round uint64) *pb.RoundHeader {
	return &pb.RoundHeader{Input: &pb.RoundInput{Round: round, TimeUnixMs: 1000 + int64(round)}}
}

func (r *syntheticRound) GetHeader() *pb.RoundHeader                     { return buildHeader(uint64(len(r.rounds))) }
func (r *syntheticRound) ListRoles(protocol.PublicKey) ([]string, error) { return r.roles, nil }
func (r *syntheticRound) GetIndexes() *attestation.RuntimeIndexes        { return r.indexes }

func (r *syntheticRound) LoadOutcomes(number uint64) (*pb.RoundHeader, []*pb.Outcome, error) {
	r.loadCount++
	return buildHeader(number), r.rounds[number-1], nil
}

func compileEventScopes(t testing.TB) *scopes.Scopes {
	compiled, err := scopes.Compile(&schema.Schema{FullReaders: []string{"regulator"}, Events: []schema.Event{
		{Name: "exact", Readers: []string{"from:{from}", "to:{to}"}},
		{Name: "prefix", Readers: []string{"from:{from}*"}},
		{Name: "public", Readers: []string{"*"}},
	}})
	require.NoError(t, err)
	return compiled
}

// generateRounds includes empty rounds, outcomes without events, and results and events of up to maxSizeBytes.
func generateRounds(random *rand.Rand, roundCount, maxSizeBytes int) [][]*pb.Outcome {
	rounds, padding := make([][]*pb.Outcome, roundCount), strings.Repeat("x", maxSizeBytes)
	for round := range rounds {
		for range random.IntN(5) {
			outcome := &pb.Outcome{
				TransactionId: fmt.Append(nil, random.Uint64()), Account: new(protocol.PublicKey{byte(random.IntN(4))})[:],
				Result: []byte(padding[:random.IntN(maxSizeBytes)]),
			}
			for range random.IntN(4) {
				outcome.Events = append(outcome.Events, &pb.Event{
					Name: []string{"exact", "exact", "prefix", "public", "undeclared"}[random.IntN(5)],
					Data: fmt.Appendf(nil, `{"from":"%d","to":"%d","note":"%s"}`, random.IntN(12), random.IntN(3), padding[:random.IntN(maxSizeBytes)]),
				})
			}
			rounds[round] = append(rounds[round], outcome)
		}
	}
	return rounds
}

// scanEvents specifies the answer by checking every event. Seats of earlier releases compute these bytes.
func scanEvents(r *syntheticRound, readScopes *scopes.Scopes, account protocol.PublicKey, query *pb.EventQuery) *pb.ScopedAnswer {
	answer := &pb.ScopedAnswer{NextRound: query.FirstRound, NextIndex: query.FirstIndex}
	lastRound := min(uint64(len(r.rounds)), cmp.Or(query.LastRound, math.MaxUint64), query.FirstRound+protocol.MaxEventRounds-1)
	var scannedBytes, answerBytes int
	for ; answer.NextRound <= lastRound && scannedBytes < protocol.MaxRoundDataBytes; answer.NextRound, answer.NextIndex = answer.NextRound+1, 0 {
		answer.LastTimeUnixMs = buildHeader(answer.NextRound).Input.TimeUnixMs
		for index, outcome := range r.rounds[answer.NextRound-1] {
			scannedBytes += len(outcome.TransactionId) + len(outcome.Account) + len(outcome.Result)
			visible := &pb.ScopedOutcome{
				Round: answer.NextRound, Index: uint32(index), TimeUnixMs: answer.LastTimeUnixMs,
				TransactionId: outcome.TransactionId, Account: outcome.Account,
			}
			for eventIndex, event := range outcome.Events {
				scannedBytes += len(event.Name) + len(event.Data)
				if readScopes.CanReadEvent(r.roles, event.Name, event.Data) {
					visible.Events = append(visible.Events, &pb.ScopedEvent{Index: uint32(eventIndex), Event: event})
				}
			}
			if visible.Index < answer.NextIndex {
				continue
			}
			if answerBytes >= protocol.MaxPageBytes {
				return answer
			}
			if answer.NextIndex++; len(visible.Events) > 0 || bytes.Equal(outcome.Account, account[:]) {
				answer.Outcomes = append(answer.Outcomes, visible)
				answerBytes += proto.Size(visible)
			}
		}
	}
	return answer
}

func evaluateEvents(t testing.TB, r *syntheticRound, readScopes *scopes.Scopes, account protocol.PublicKey, query *pb.EventQuery) attestation.Answer {
	answer, err := attestation.Evaluate(r, readScopes, &attestation.Query{Account: account, Body: selectEvents(query)})
	require.NoError(t, err)
	return answer
}

func TestIndexedAnswerHasTheBytesOfAScan(t *testing.T) {
	random, readScopes := rand.New(rand.NewPCG(1, 2)), compileEventScopes(t)
	roleSets := [][]string{{"from:1"}, {"from:11"}, {"from:1", "from:10", "to:2"}, {"other"}, {"regulator"}, {"auditor"}}
	for _, testCase := range []struct {
		maxSizeBytes, queryCount int
		scopes                   *scopes.Scopes
	}{{10, 400, readScopes}, {10, 50, nil}, {200_000, 60, readScopes}, {200_000, 20, &scopes.Scopes{}}} {
		r := &syntheticRound{
			rounds: generateRounds(random, 80, testCase.maxSizeBytes), indexes: attestation.NewIndexCache(protocol.MaxRoundIndexBytes).AddRuntime(),
		}
		for range testCase.queryCount {
			r.roles = roleSets[random.IntN(len(roleSets))]
			account, query := protocol.PublicKey{byte(random.IntN(6))}, &pb.EventQuery{FirstRound: 1 + random.Uint64N(81)}
			if query.FirstRound <= 80 {
				query.FirstIndex = uint32(random.IntN(1 + len(r.rounds[query.FirstRound-1])))
			}
			if random.IntN(4) == 0 {
				query.LastRound = query.FirstRound + random.Uint64N(3)
			}
			expected, actual := scanEvents(r, testCase.scopes, account, query), evaluateEvents(t, r, testCase.scopes, account, query)
			require.True(t, slices.Equal(protocol.Marshal(expected), actual.Encoded), "roles=%q query=%v", r.roles, query)
			require.Equal(t, len(expected.Outcomes) == 0 && expected.NextRound > 80, actual.IsIdle)
		}
	}
}

func TestReadersShareARoundsIndexWithinTheCachesBounds(t *testing.T) {
	runInVirtualTime(t, "20 rounds", func(t *testing.T, _ *committee) {
		readScopes := compileEventScopes(t)
		r := &syntheticRound{rounds: generateRounds(rand.New(rand.NewPCG(1, 2)), 20, 1000), roles: []string{"from:1"}}
		countLoads := func(readScopes *scopes.Scopes) int {
			r.loadCount = 0
			for account := range byte(10) {
				evaluateEvents(t, r, readScopes, protocol.PublicKey{account}, &pb.EventQuery{FirstRound: 1})
			}
			return r.loadCount
		}
		cache := attestation.NewIndexCache(protocol.MaxRoundIndexBytes)
		r.indexes = cache.AddRuntime()
		require.Equal(t, 20, countLoads(readScopes))
		require.Zero(t, countLoads(readScopes))
		require.Equal(t, 20, countLoads(compileEventScopes(t)), "other scopes have used the same index")
		time.Sleep(time.Minute)
		require.Equal(t, 20, countLoads(readScopes), "an index has outlived its lifetime")
		r.indexes = cache.AddRuntime()
		require.Equal(t, 20, countLoads(readScopes), "another runtime has used the same index")
		r.indexes = attestation.NewIndexCache(10_000).AddRuntime()
		require.Equal(t, 200, countLoads(readScopes), "the cache exceeds its size")
	})
}

func TestSeatChecksAPollsSignatureOnlyBeyondTheAccountsPollBudget(t *testing.T) {
	runInVirtualTime(t, "forged polls", func(t *testing.T, c *committee) {
		attest := func(operator string, selection *pb.ScopedQuery, edit func(*pb.ForwardedQuery), count int) *pb.AttestationResult {
			forwarded := c.forwardQuery(c.signQuery(c.north, selection))
			forwarded.IsPoll = true
			edit(forwarded)
			response, err := c.seats[0].AttestReads(t.Context(), attestation.Forwarder{Operator: operator}, slices.Repeat([]*pb.ForwardedQuery{forwarded}, count))
			require.NoError(t, err)
			return response.Results[0]
		}
		const invalid = pb.RefusalCode_REFUSAL_CODE_INVALID_SIGNATURE
		stream := selectEvents(&pb.EventQuery{FirstRound: 1})
		forge := func(f *pb.ForwardedQuery) { f.Query.Signature[0]++ }
		require.Equal(t, invalid, attest("liar", selectKey("claim/north/c1"), forge, 1).GetRefusal().GetCode())
		require.Equal(t, invalid, attest("liar", stream, func(f *pb.ForwardedQuery) { forge(f); f.IsAnnouncement = true }, 1).GetRefusal().GetCode())
		require.Equal(t, invalid, attest("liar", stream, func(f *pb.ForwardedQuery) { forge(f); f.FetchesOutcomes = true }, 1).GetRefusal().GetCode())
		require.NotEmpty(t, attest("liar", stream, forge, 1).Leaf)
		for requestCount := 0; attest("liar", stream, forge, protocol.MaxAttestedQueries).GetRefusal().GetCode() != invalid; requestCount++ {
			require.Less(t, requestCount, 30, "forged polls have no budget")
		}
		require.NotEmpty(t, attest("honest", stream, func(*pb.ForwardedQuery) {}, 1).Leaf, "forged polls have used up the account's budget")
	})
}

func TestGroupSharesRequestsButNoFailure(t *testing.T) {
	runInVirtualTime(t, "50 polls", func(t *testing.T, c *committee) {
		reads := make([]attestation.Read, 50)
		for index := range reads {
			var err error
			reads[index], err = c.evaluateRead(c.north, selectEvents(&pb.EventQuery{FirstRound: 3}))
			require.NoError(t, err)
			reads[index].IsPoll = true
		}
		collector := c.newCollector(0, nil)
		requireQuorums := func(results []attestation.AwaitQuorum) {
			for index, awaitQuorum := range results {
				attestations, err := awaitQuorum(t.Context())
				require.NoError(t, err)
				require.NoError(t, c.verifyRead(reads[index], attestations))
			}
		}
		requireQuorums(collector.StartCollections(reads))
		require.EqualValues(t, primaryCount, c.requestCount.Load())

		reads[49].Answer.Encoded = nil
		results := collector.StartCollections(reads)
		requireQuorums(results[:49])
		_, err := results[49](t.Context())
		require.Equal(t, pb.RefusalCode_REFUSAL_CODE_NO_COMMITTEE, getRefusalCode(err))
	})
}

func TestBulkRequestsThatWaitForTheNodeDelayNoPoll(t *testing.T) {
	runInVirtualTime(t, "one operator", func(t *testing.T, c *committee) {
		all := ratelimit.NewAllowance(time.Second, 100, 8)
		bulk := all.NewShare(0.1, 2)
		seat := attestation.NewSeat(attestation.SeatConfig{
			Chain: c.Chain.Chain, Runtime: "claims", Key: c.NodeKeys[c.ComputeNodes[0]].Node, Replica: c, NodeAllowance: all, BulkAllowance: bulk,
		})
		require.True(t, bulk.TryBeginTask())
		bulk.EndTask(11 * time.Second)
		startTime := time.Now()
		measureDelay := func(isBulk bool) time.Duration {
			forwarded := c.forwardQuery(c.signQuery(c.north, selectEvents(&pb.EventQuery{FirstRound: 1})))
			forwarded.IsBulk, forwarded.IsPoll = isBulk, !isBulk
			response, err := seat.AttestReads(t.Context(), forwarder, []*pb.ForwardedQuery{forwarded})
			assert.NoError(t, err)
			assert.NotEmpty(t, response.GetResults()[0].Leaf)
			return time.Since(startTime)
		}
		var bulkRequests sync.WaitGroup
		for range 10 {
			bulkRequests.Go(func() { assert.Greater(t, measureDelay(true), 9*time.Second) })
		}
		synctest.Wait()
		assert.Zero(t, measureDelay(false))
		bulkRequests.Wait()
	})
}

// BenchmarkPoll measures one answer to a stream with about two of the 920 events of ten rounds:
//
//	go test -run '^$' -bench Poll -cpu 1 ./internal/compute/attestation
func BenchmarkPoll(b *testing.B) {
	readScopes, query := compileEventScopes(b), &pb.EventQuery{FirstRound: 1}
	r := &syntheticRound{
		rounds: make([][]*pb.Outcome, 10), roles: []string{"from:7", "to:7"},
		indexes: attestation.NewIndexCache(protocol.MaxRoundIndexBytes).AddRuntime(),
	}
	for index := range 920 {
		event := &pb.Event{Name: "exact", Data: fmt.Appendf(nil, `{"from":"%d","claim":"c%[1]d","to":"%d","status":"approved"}`, index, 919-index)}
		r.rounds[index/92] = append(r.rounds[index/92], &pb.Outcome{TransactionId: make([]byte, protocol.HashSize), Events: []*pb.Event{event}})
	}
	b.Run("index", func(b *testing.B) {
		for b.Loop() {
			evaluateEvents(b, r, readScopes, protocol.PublicKey{}, query)
		}
	})
	b.Run("scan", func(b *testing.B) {
		for b.Loop() {
			scanEvents(r, readScopes, protocol.PublicKey{}, query)
		}
	})
	b.Run("index_with_all_events", func(b *testing.B) {
		r.roles = []string{"regulator"}
		for b.Loop() {
			evaluateEvents(b, r, readScopes, protocol.PublicKey{}, query)
		}
	})
}

// BenchmarkIndex measures one poll of a round of 1,000 claims that no reader has indexed, from its encoded outcomes:
//
//	go test -run '^$' -bench Index -benchmem -cpu 1 ./internal/compute/attestation
func BenchmarkIndex(b *testing.B) {
	readScopes := compileEventScopes(b)
	var encoded [][]byte
	for index := range 1000 {
		encoded = append(encoded, protocol.Marshal(&pb.Outcome{
			TransactionId: make([]byte, protocol.HashSize), Account: fmt.Appendf(nil, "%032d", index), Result: []byte("{}"), Salt: make([]byte, 16),
			Events: []*pb.Event{{Name: "exact", Data: fmt.Appendf(nil, `{"from":"%d","claim":"c%[1]d","to":"%d","status":"approved"}`, index, index%50)}},
		}))
	}
	for b.Loop() {
		outcomes, err := protocol.DecodeOutcomeEvents(encoded)
		require.NoError(b, err)
		r := &syntheticRound{rounds: [][]*pb.Outcome{outcomes}, roles: []string{"to:7"}}
		evaluateEvents(b, r, readScopes, protocol.PublicKey{}, &pb.EventQuery{FirstRound: 1})
	}
}
