package validator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// stateProofInterval is below protocol.IdleBlockInterval, so that every block of an idle chain has state.
const stateProofInterval = protocol.IdleBlockInterval * 8 / 10

// A work unit of a feed is one block, one commitment, or checking keysPerWorkUnit keys for a change.
const (
	keysPerWorkUnit = 16
	proofWorkUnits  = 4
)

// feed selects what one follower receives.
type feed struct {
	runtimes  []string
	keys      [][]byte
	stateTime time.Time
	budget    *operatorBudget
}

func (s *ledgerService) Follow(request *pb.FollowRequest, stream pb.LedgerService_FollowServer) error {
	follower, err := s.identifyCaller(stream.Context())
	if err := cmp.Or(err, s.checkSynced()); err != nil {
		return err
	}
	if len(request.Runtimes) > protocol.MaxRuntimesPerNode {
		return status.Errorf(codes.InvalidArgument, "runtime_count=%d exceeds max_runtimes_per_node=%d", len(request.Runtimes), protocol.MaxRuntimesPerNode)
	}
	for _, runtime := range request.Runtimes {
		if err := protocol.ValidateName("runtime", runtime); err != nil {
			return status.Error(codes.InvalidArgument, err.Error())
		}
	}
	f := newFeed(follower.Name, request.Runtimes, s.budgets.getBudget(s.registry.getRegistry(), follower.Operator))
	return f.streamBlocks(stream.Context(), s.recent, func(message *pb.FeedBlock) error {
		if _, err := s.identifyCaller(stream.Context()); err != nil {
			return err
		}
		if err := s.checkSynced(); err != nil || len(message.Commitments)+len(message.State) == 0 {
			return err
		}
		return stream.Send(message)
	})
}

func newFeed(follower string, runtimes []string, budget *operatorBudget) *feed {
	return &feed{runtimes: runtimes, keys: protocol.ListFollowedKeys(follower, runtimes), budget: budget}
}

// streamBlocks calls send with each block's message, which may be empty.
func (f *feed) streamBlocks(ctx context.Context, blocks *recentBlocks, send func(*pb.FeedBlock) error) error {
	if isAdmitted := f.budget.feeds.TryAcquire(1); !isAdmitted {
		return status.Errorf(codes.ResourceExhausted, "the operator has reached max_feeds_per_operator=%d", protocol.MaxFeedsPerOperator)
	}
	defer f.budget.feeds.Release(1)
	for height := max(blocks.getLatest().getHeight(), 2); ; height++ {
		if err := blocks.waitForHeight(ctx, height); err != nil {
			return err
		}
		message, err := f.buildMessage(ctx, blocks, height)
		if err != nil {
			return err
		}
		if err := send(message); err != nil {
			return err
		}
	}
}

// buildMessage waits for the budget before it builds proofs, so a cancelled feed gets none for free.
func (f *feed) buildMessage(ctx context.Context, blocks *recentBlocks, height uint64) (*pb.FeedBlock, error) {
	block, err := blocks.acquireBlock(height)
	if err != nil {
		return nil, err
	}
	defer block.state.Release()
	message := block.buildMessage(func(input *pb.RoundInput) bool { return slices.Contains(f.runtimes, input.Runtime) })
	if err := f.budget.feedWork.WaitN(ctx, 1+len(message.Commitments)+len(f.keys)/keysPerWorkUnit); err != nil {
		return nil, err
	}
	tips := protocol.TableTips.Range()
	hasChanged := func(key []byte) bool { return !tips.Contains(key) && block.wasWritten(key) }
	if time.Since(f.stateTime) < stateProofInterval && !slices.ContainsFunc(f.keys, hasChanged) {
		return message, nil
	}
	if err := f.budget.feedWork.WaitN(ctx, len(f.keys)*proofWorkUnits); err != nil {
		return nil, err
	}
	f.stateTime = time.Now()
	for _, key := range f.keys {
		proof, err := block.state.Prove(protocol.NewPointRange(key), 1, protocol.MaxPageBytes)
		if err != nil {
			return nil, err
		}
		message.State = append(message.State, &pb.ProvenKey{Key: key, Proof: proof})
	}
	return message, nil
}
