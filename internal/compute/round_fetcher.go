package compute

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

const (
	minRoundFetchTimeout = 2 * time.Second
	maxRoundFetchTimeout = time.Minute
)

var (
	// errRoundPruned reports that no host delivered a round, and that some claim not to hold it.
	errRoundPruned = errors.New("the other hosts have pruned the round")
	// errRoundMostlyAbsent is errRoundPruned with that claim from more than half of the other hosts' operators.
	errRoundMostlyAbsent = fmt.Errorf("%w, according to most operators", errRoundPruned)
	// errRoundAbsent is errRoundMostlyAbsent with that claim from every other host.
	errRoundAbsent = fmt.Errorf("%w, and every host agrees", errRoundMostlyAbsent)
	errNoSource    = errors.New("no other host of the runtime is known")
)

// roundFetcher fetches finalized rounds from a runtime's other hosts, with the validators'
// signatures that prove them. It is not safe for concurrent use.
type roundFetcher struct {
	peers *peerSet
	// timeout bounds the time that one fetch spends on all hosts of one operator.
	timeout time.Duration
	// costs holds each operator's latest time per round. A failure adds the timeout.
	costs map[string]time.Duration
}

func newRoundFetcher(peers *peerSet) *roundFetcher {
	return &roundFetcher{peers: peers, timeout: minRoundFetchTimeout, costs: map[string]time.Duration{}}
}

// fetchRounds returns at least one round. With receiptsOnly they descend, and have no write logs.
func (f *roundFetcher) fetchRounds(
	ctx context.Context, firstRound, roundCount uint64, receiptsOnly bool,
) (rounds []roundlog.Round, err error) {
	request := f.buildRequest(firstRound, roundCount, receiptsOnly)
	err = f.askHosts(ctx, request, func(ctx context.Context, stored []*pb.StoredRound) (err error) {
		rounds, err = f.verifyRounds(ctx, request, stored)
		return err
	})
	return rounds, err
}

// fetchAncestors returns consecutive headers that end with the finalized header newest. They start at
// firstRound, or at the lowest round that the hosts deliver. The parent hashes authenticate them.
func (f *roundFetcher) fetchAncestors(ctx context.Context, newest *pb.RoundHeader, firstRound uint64) []*pb.RoundHeader {
	headers := []*pb.RoundHeader{newest}
	addAncestors := func(_ context.Context, rounds []*pb.StoredRound) error {
		for _, stored := range rounds {
			header, err := f.verifyParent(stored, headers[0])
			if err != nil {
				return err
			}
			headers = slices.Insert(headers, 0, header)
		}
		return nil
	}
	for headers[0].Input.Round > firstRound {
		oldestRound := headers[0].Input.Round
		if f.askHosts(ctx, f.buildRequest(oldestRound-1, oldestRound-firstRound, true), addAncestors) != nil {
			break
		}
	}
	return headers
}

// fetchUnprovedParent returns the outcomes of the round before the finalized header child, with a placeholder
// proof that holds childBlock.
func (f *roundFetcher) fetchUnprovedParent(
	ctx context.Context, child *pb.RoundHeader, childBlock *pb.SignedBlock,
) (parent roundlog.Round, err error) {
	request := f.buildRequest(child.Input.Round-1, 1, true)
	err = f.askHosts(ctx, request, func(_ context.Context, stored []*pb.StoredRound) error {
		header, err := f.verifyParent(stored[0], child)
		if err != nil {
			return err
		}
		unproved := &verify.Round{Header: header, Proof: buildPlaceholderProof(header, childBlock)}
		parent, err = roundlog.CheckRound(f.peers.node.chain, unproved, stored[0].Data, false)
		return err
	})
	return parent, err
}

// verifyParent returns the header of stored if child names it as its parent.
func (f *roundFetcher) verifyParent(stored *pb.StoredRound, child *pb.RoundHeader) (*pb.RoundHeader, error) {
	header := stored.GetData().GetHeader()
	if err := protocol.ValidateHeader(header); err != nil {
		return nil, err
	}
	if !f.peers.node.chain.HashHeader(header).Equal(child.Input.ParentHash) {
		return nil, fmt.Errorf("header is not the parent of round=%d", child.Input.Round)
	}
	return protocol.CloneKnownFields(header), nil
}

func (f *roundFetcher) buildRequest(firstRound, roundCount uint64, receiptsOnly bool) *pb.StoredRoundsRequest {
	return &pb.StoredRoundsRequest{
		Runtime: f.peers.runtime, FirstRound: firstRound, RoundCount: uint32(min(roundCount, protocol.MaxFetchRounds)),
		ReceiptsOnly: receiptsOnly,
	}
}

// acceptFunc verifies a host's answer, which has between one round and the requested number.
type acceptFunc func(context.Context, []*pb.StoredRound) error

// askHosts asks each host at most once, the cheapest first, until accept succeeds.
func (f *roundFetcher) askHosts(ctx context.Context, request *pb.StoredRoundsRequest, accept acceptFunc) error {
	hosts := f.peers.listSources()
	getOperator := f.peers.node.getOperator
	slices.SortStableFunc(hosts, func(a, b string) int {
		return cmp.Compare(f.costs[getOperator(a)], f.costs[getOperator(b)])
	})
	failure := errNoSource
	notFoundCount := 0
	notFoundOperators := map[string]bool{}
	hasTimedOut := false
	spentTimes := map[string]time.Duration{}
	for _, host := range hosts {
		operator := getOperator(host)
		if spentTimes[operator] >= f.timeout {
			continue
		}
		startTime := time.Now()
		roundCount, err := f.askHost(ctx, host, f.timeout-spentTimes[operator], request, accept)
		if err == nil {
			f.costs[operator] = time.Since(startTime) / time.Duration(roundCount)
			return nil
		}
		f.costs[operator] += f.timeout
		failure = fmt.Errorf("host=%s: %w", host, err)
		spentTimes[operator] += time.Since(startTime)
		hasTimedOut = hasTimedOut || spentTimes[operator] >= f.timeout
		if status.Code(err) == codes.NotFound {
			notFoundCount++
			notFoundOperators[operator] = true
		}
	}
	switch {
	case notFoundCount > 0 && notFoundCount == len(hosts):
		failure = errRoundAbsent
	case 2*len(notFoundOperators) > len(spentTimes):
		failure = errRoundMostlyAbsent
	case notFoundCount > 0:
		failure = errRoundPruned
	case hasTimedOut:
		f.timeout = min(2*f.timeout, maxRoundFetchTimeout)
	}
	return fmt.Errorf("fetch round=%d: %w", request.FirstRound, cmp.Or(ctx.Err(), failure))
}

func (f *roundFetcher) askHost(
	ctx context.Context, host string, timeout time.Duration, request *pb.StoredRoundsRequest, accept acceptFunc,
) (roundCount int, err error) {
	connection, err := f.peers.node.syncPeers.Get(host)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := pb.NewSyncServiceClient(connection).FetchStoredRounds(ctx, request)
	if err != nil {
		return 0, err
	}
	roundCount = len(response.Rounds)
	if roundCount == 0 || roundCount > int(request.RoundCount) {
		return 0, fmt.Errorf("round_count=%d is outside [1, %d]", roundCount, request.RoundCount)
	}
	return roundCount, accept(ctx, response.Rounds)
}

// verifyRounds returns the rounds before the first unproved one.
func (f *roundFetcher) verifyRounds(
	ctx context.Context, request *pb.StoredRoundsRequest, answer []*pb.StoredRound,
) (rounds []roundlog.Round, err error) {
	for index, stored := range answer {
		if isPlaceholderProof(stored.Proof) {
			break
		}
		number := request.FirstRound + uint64(index)
		if request.ReceiptsOnly {
			number = request.FirstRound - uint64(index)
		}
		proven, err := f.peers.node.ledger.ResolveRound(ctx, request.Runtime, number, stored.Proof)
		if err != nil {
			return nil, err
		}
		round, err := roundlog.CheckRound(f.peers.node.chain, proven, stored.Data, !request.ReceiptsOnly)
		if err != nil {
			return nil, err
		}
		rounds = append(rounds, round)
	}
	if len(rounds) == 0 {
		return nil, status.Errorf(codes.NotFound, "the host holds no proof of round=%d", request.FirstRound)
	}
	return rounds, nil
}
