package follower

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/compute/attestation"
	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/peerrank"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

const (
	// MinRoundFetchTimeout is an operator's first timeout.
	MinRoundFetchTimeout = 2 * time.Second
	maxRoundFetchTimeout = time.Minute
)

var (
	// errRoundPruned reports that no host delivered a round, and that some claim not to hold it.
	errRoundPruned = errors.New("a host has pruned the round")
	// errRoundAbsent reports that every other host has answered that it does not hold a round.
	errRoundAbsent = errors.New("no other host holds the round")
)

// roundFetcher fetches finalized rounds from a runtime's other hosts, with the validators'
// signatures that prove them. It is not safe for concurrent use.
type roundFetcher struct {
	*Config
	// timeouts bounds the time that one fetch spends on all hosts of an operator. It doubles whenever it expires.
	timeouts map[string]time.Duration
	// operators ranks by the latest time per round.
	operators peerrank.Ranking
	// findUnproved returns a round that the validators have shown to be finalized, or nil. It authenticates the
	// data of a host that has only a placeholder.
	findUnproved func(number uint64) *verify.Round
	// observeBoundaryHeader receives each unverified header that a host attaches to its denial of a round.
	observeBoundaryHeader func(*pb.RoundHeader)
	changes               *requiredChanges
}

func newRoundFetcher(config *Config) *roundFetcher {
	return &roundFetcher{
		Config: config, timeouts: map[string]time.Duration{}, changes: newRequiredChanges(),
		findUnproved: func(uint64) *verify.Round { return nil },
	}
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

// fetchParents returns descending rounds from the one before the finalized header child. If no host delivers
// that round's proof, they may be unproved rounds, whose placeholders hold childBlock. With an error,
// it returns the parent's header if a host has kept only that.
func (f *roundFetcher) fetchParents(
	ctx context.Context, child *pb.RoundHeader, childBlock *pb.SignedBlock,
) (rounds []roundlog.Round, parent *pb.RoundHeader, err error) {
	f.observeBoundaryHeader = func(header *pb.RoundHeader) {
		if verified, err := f.verifyParent(&pb.StoredRound{Data: &pb.RoundData{Header: header}}, child); err == nil {
			parent = verified
		}
	}
	defer func() { f.observeBoundaryHeader = nil }()
	request := f.buildRequest(child.Input.Round-1, child.Input.Round-1, true)
	var unproved []roundlog.Round
	rounds, err = f.askHostsForChanges(ctx, request, func(ctx context.Context, stored []*pb.StoredRound) ([]roundlog.Round, error) {
		if len(unproved) == 0 {
			// After a refusal, another host may still deliver them.
			unproved, _ = f.changes.selectComplete(f.verifyUnprovedParents(stored, child, childBlock)...)
		}
		return f.verifyRounds(ctx, request, stored)
	})
	if err != nil && len(unproved) > 0 {
		return unproved, nil, nil
	}
	return rounds, parent, err
}

// verifyUnprovedParents returns the leading rounds of answer that have a placeholder and descend from child.
func (f *roundFetcher) verifyUnprovedParents(
	answer []*pb.StoredRound, child *pb.RoundHeader, childBlock *pb.SignedBlock,
) (rounds []roundlog.Round) {
	for _, stored := range answer {
		header, err := f.verifyParent(stored, child)
		if err != nil || !IsPlaceholderProof(stored.Proof) {
			break
		}
		unproved := &verify.Round{Header: header, Proof: buildPlaceholderProof(header, childBlock)}
		round, err := roundlog.CheckRound(f.Chain, unproved, stored.Data, false)
		if err != nil {
			break
		}
		rounds, child = append(rounds, round), header
	}
	return rounds
}

// fetchRoundBelowGap returns a proved round up to lastRound, without its write log. Each host offers its
// newest one, and isNeeded tells whether that is of use.
func (f *roundFetcher) fetchRoundBelowGap(
	ctx context.Context, lastRound uint64, isNeeded func(*pb.RoundInput) bool,
) ([]roundlog.Round, error) {
	request := f.buildRequest(lastRound, 1, true)
	request.SkipsGap = true
	return f.askHostsForChanges(ctx, request, func(ctx context.Context, stored []*pb.StoredRound) ([]roundlog.Round, error) {
		number := min(stored[0].GetData().GetHeader().GetInput().GetRound(), lastRound)
		rounds, err := f.verifyRounds(ctx, f.buildRequest(number, 1, true), stored)
		if err == nil && !isNeeded(rounds[0].Data.Header.Input) {
			return nil, status.Errorf(codes.NotFound, "the host holds no round above round=%d", number)
		}
		return rounds, err
	})
}

// askHostsForChanges is askHosts for rounds without write logs. It passes over a host that omits their changes.
func (f *roundFetcher) askHostsForChanges(
	ctx context.Context, request *pb.StoredRoundsRequest, verifyAnswer func(context.Context, []*pb.StoredRound) ([]roundlog.Round, error),
) (rounds []roundlog.Round, err error) {
	var incomplete []roundlog.Round
	err = f.askHosts(ctx, request, func(ctx context.Context, stored []*pb.StoredRound) error {
		verified, err := verifyAnswer(ctx, stored)
		if err == nil {
			incomplete = verified
			rounds, err = f.changes.selectComplete(verified...)
		}
		return err
	})
	// Receipts are worth keeping even if no host has their rounds' changes. Where honest hosts may drop those, a silent
	// host must not hold the receipts back.
	if err != nil && len(incomplete) > 0 && (errors.Is(err, errRoundAbsent) || f.Storage.MayDropChanges()) {
		return incomplete, nil
	}
	return rounds, err
}

// verifyParent returns the header of stored if child names it as its parent.
func (f *roundFetcher) verifyParent(stored *pb.StoredRound, child *pb.RoundHeader) (*pb.RoundHeader, error) {
	header := stored.GetData().GetHeader()
	if err := protocol.ValidateHeader(header); err != nil {
		return nil, err
	}
	if !f.Chain.HashHeader(header).Equal(child.Input.ParentHash) {
		return nil, fmt.Errorf("header is not the parent of round=%d", child.Input.Round)
	}
	return protocol.CloneKnownFields(header), nil
}

func (f *roundFetcher) buildRequest(firstRound, roundCount uint64, receiptsOnly bool) *pb.StoredRoundsRequest {
	return &pb.StoredRoundsRequest{
		Runtime: f.Runtime, FirstRound: firstRound, RoundCount: uint32(min(roundCount, protocol.MaxFetchRounds)),
		ReceiptsOnly: receiptsOnly,
	}
}

// acceptFunc verifies a host's answer, which has between one round and the requested number.
type acceptFunc func(context.Context, []*pb.StoredRound) error

// askHosts asks each host at most once, the cheapest first, until accept succeeds.
func (f *roundFetcher) askHosts(ctx context.Context, request *pb.StoredRoundsRequest, accept acceptFunc) error {
	hosts := slices.Concat(f.operators.SortGroups(f.Peers.ListSources(), f.getOperator, time.Time{})...)
	var failure, prunedErr error
	spentTimes := map[string]time.Duration{}
	timeouts := maps.Clone(f.timeouts)
	for _, host := range hosts {
		operator := f.getOperator(host)
		timeout := max(timeouts[operator], MinRoundFetchTimeout)
		if spentTimes[operator] >= timeout {
			failure = fmt.Errorf("host=%s was not asked, since its operator has used timeout=%v", host, timeout)
			continue
		}
		startTime := time.Now()
		roundCount, err := f.askHost(ctx, host, timeout-spentTimes[operator], request, accept)
		spentTimes[operator] += time.Since(startTime)
		if err == nil {
			f.operators.RecordSuccess(operator, time.Since(startTime)/time.Duration(roundCount))
			f.timeouts[operator] = min(timeout, max(timeout/2, 4*spentTimes[operator]))
			return nil
		}
		f.operators.RecordFailure(operator, time.Now())
		if spentTimes[operator] >= timeout {
			f.timeouts[operator] = min(2*timeout, maxRoundFetchTimeout)
		}
		switch status.Code(err) {
		case codes.NotFound:
			prunedErr = errRoundPruned
		case codes.OutOfRange:
			// The host has not reached the round.
		default:
			failure = fmt.Errorf("host=%s: %w", host, err)
		}
	}
	failure = cmp.Or(ctx.Err(), failure, errRoundAbsent)
	if prunedErr != nil && ctx.Err() == nil {
		failure = fmt.Errorf("%w; %w", prunedErr, failure)
	}
	return fmt.Errorf("fetch round=%d: %w", request.FirstRound, failure)
}

func (f *roundFetcher) askHost(
	ctx context.Context, host string, timeout time.Duration, request *pb.StoredRoundsRequest, accept acceptFunc,
) (roundCount int, err error) {
	connection, err := f.Connections.Get(host)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := pb.NewSyncServiceClient(connection).FetchStoredRounds(ctx, request)
	if err != nil {
		for _, detail := range status.Convert(err).Details() {
			if header, isHeader := detail.(*pb.RoundHeader); isHeader && f.observeBoundaryHeader != nil {
				f.observeBoundaryHeader(header)
			}
		}
		return 0, err
	}
	roundCount = len(response.Rounds)
	if roundCount == 0 || roundCount > int(request.RoundCount) {
		return 0, fmt.Errorf("round_count=%d is outside [1, %d]", roundCount, request.RoundCount)
	}
	return roundCount, accept(ctx, response.Rounds)
}

// verifyRounds returns the rounds before the first one that neither its proof nor findUnproved authenticates.
func (f *roundFetcher) verifyRounds(
	ctx context.Context, request *pb.StoredRoundsRequest, answer []*pb.StoredRound,
) (rounds []roundlog.Round, err error) {
	for index, stored := range answer {
		number := request.FirstRound + uint64(index)
		if request.ReceiptsOnly {
			number = request.FirstRound - uint64(index)
		}
		var proven *verify.Round
		if IsPlaceholderProof(stored.Proof) {
			if proven = f.findUnproved(number); proven == nil {
				break
			}
		} else if proven, err = f.Ledger.ResolveRound(ctx, request.Runtime, number, stored.Proof); err != nil {
			return nil, err
		}
		var round roundlog.Round
		if request.IsBulk {
			round, err = roundlog.CheckGapRound(f.Chain, proven, stored.Data)
		} else {
			round, err = roundlog.CheckRound(f.Chain, proven, stored.Data, !request.ReceiptsOnly)
		}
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

// FetchOutcomes returns verified rounds in ascending order. A host sends them in descending order up to
// a size limit, so the range shrinks until an answer reaches firstRound.
func (f *Follower) FetchOutcomes(
	ctx context.Context, host string, firstRound, roundCount uint64, work *ratelimit.WorkMeter,
) ([]attestation.FetchedRound, error) {
	fetcher := newRoundFetcher(&f.Config)
	request := fetcher.buildRequest(firstRound+roundCount-1, roundCount, true)
	var rounds []roundlog.Round
	_, err := fetcher.askHost(ctx, host, MinRoundFetchTimeout, request, func(ctx context.Context, answer []*pb.StoredRound) (err error) {
		for _, stored := range answer {
			work.AddWork(len(stored.GetProof().GetBlock().GetPrecommits()), protocol.SignatureCost)
			work.AddWork(proto.Size(stored), protocol.ByteCost)
		}
		rounds, err = fetcher.verifyRounds(ctx, request, answer)
		return err
	})
	if err != nil {
		return nil, err
	}
	if receivedCount := uint64(len(rounds)); receivedCount < roundCount {
		return f.FetchOutcomes(ctx, host, firstRound, min(receivedCount, roundCount/2), work)
	}
	fetched := make([]attestation.FetchedRound, 0, len(rounds))
	for _, round := range slices.Backward(rounds) {
		fetched = append(fetched, attestation.FetchedRound{Header: round.Data.Header, Outcomes: round.Outcomes, Changes: round.Data.ApplicationWrites})
	}
	return fetched, nil
}
