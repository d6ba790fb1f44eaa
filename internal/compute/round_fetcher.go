package compute

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	minRoundFetchTimeout = 2 * time.Second
	maxRoundFetchTimeout = time.Minute
)

// errRoundPruned reports that no host delivered a round, and that some no longer hold it.
var errRoundPruned = errors.New("the other hosts have pruned the round")

// roundFetcher fetches finalized rounds from a runtime's other hosts, with the validators'
// signatures that prove them. It is not safe for concurrent use.
type roundFetcher struct {
	node    *node
	runtime string
	timeout time.Duration
	// costs holds each host's latest time per round. A failure costs the timeout.
	costs map[string]time.Duration
	// prunedOperators holds the operators that, in the latest fetch, claimed to have pruned the round.
	prunedOperators map[string]bool
	// unansweredCount is the number of hosts that gave no such answer.
	unansweredCount int
}

func newRoundFetcher(n *node, runtime string) *roundFetcher {
	return &roundFetcher{node: n, runtime: runtime, timeout: minRoundFetchTimeout, costs: map[string]time.Duration{}}
}

// listOtherHosts returns the names in random order, which spreads the load.
func (n *node) listOtherHosts(runtime string) (names []string) {
	for _, host := range n.ledger.GetRegistry().ListHosts(runtime) {
		if host.Name != n.name {
			names = append(names, host.Name)
		}
	}
	rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

// fetchRounds asks each host at most once, the cheapest first, and returns at least one round.
func (f *roundFetcher) fetchRounds(ctx context.Context, firstRound, roundCount uint64, receiptsOnly bool) ([]roundlog.Round, error) {
	request := &pb.StoredRoundsRequest{
		Runtime: f.runtime, FirstRound: firstRound, RoundCount: uint32(min(roundCount, protocol.MaxFetchRounds)), ReceiptsOnly: receiptsOnly,
	}
	hosts := f.node.listOtherHosts(f.runtime)
	maps.DeleteFunc(f.costs, func(host string, _ time.Duration) bool { return !slices.Contains(hosts, host) })
	slices.SortStableFunc(hosts, func(a, b string) int { return cmp.Compare(f.costs[a], f.costs[b]) })
	failure, hasTimedOut := errors.New("the runtime has no other host"), false
	f.prunedOperators, f.unansweredCount = map[string]bool{}, len(hosts)
	for _, host := range hosts {
		startTime := time.Now()
		rounds, err := f.fetchFromHost(ctx, host, request)
		if err == nil {
			f.costs[host] = time.Since(startTime) / time.Duration(len(rounds))
			return rounds, nil
		}
		f.costs[host], failure = f.timeout, fmt.Errorf("host=%s: %w", host, err)
		hasTimedOut = hasTimedOut || time.Since(startTime) >= f.timeout
		if status.Code(err) == codes.NotFound {
			f.prunedOperators[f.node.ledger.GetRegistry().Nodes[host].GetRegistration().GetOperator()] = true
			f.unansweredCount--
		}
	}
	if len(f.prunedOperators) > 0 {
		failure = errRoundPruned
	} else if hasTimedOut {
		f.timeout = min(2*f.timeout, maxRoundFetchTimeout)
	}
	return nil, fmt.Errorf("fetch round=%d: %w", firstRound, cmp.Or(ctx.Err(), failure))
}

func (f *roundFetcher) fetchFromHost(ctx context.Context, host string, request *pb.StoredRoundsRequest) ([]roundlog.Round, error) {
	connection, err := f.node.syncPeers.Get(host)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	response, err := pb.NewSyncServiceClient(connection).FetchStoredRounds(ctx, request)
	if err != nil {
		return nil, err
	}
	if count := len(response.Rounds); count == 0 || count > int(request.RoundCount) {
		return nil, fmt.Errorf("round_count=%d is outside [1, %d]", count, request.RoundCount)
	}
	rounds := make([]roundlog.Round, len(response.Rounds))
	for index, stored := range response.Rounds {
		number := request.FirstRound + uint64(index)
		if request.ReceiptsOnly {
			number = request.FirstRound - uint64(index)
		}
		proven, err := f.node.ledger.ResolveRound(ctx, f.runtime, number, stored.Proof)
		if err == nil {
			rounds[index], err = roundlog.CheckRound(f.node.chain, proven, stored.Data, !request.ReceiptsOnly)
		}
		if err != nil {
			return nil, err
		}
	}
	return rounds, nil
}
