package validator

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// stateProofInterval is below protocol.IdleBlockInterval, so that every block of an idle chain has state.
const stateProofInterval = protocol.IdleBlockInterval * 8 / 10

// feed selects what one follower receives.
type feed struct {
	runtimes  []string
	keys      [][]byte
	stateTime time.Time
}

func (s *ledgerService) Follow(request *pb.FollowRequest, stream pb.LedgerService_FollowServer) error {
	follower, err := s.identifyCaller(stream.Context())
	if err := cmp.Or(err, s.checkSynced()); err != nil {
		return err
	}
	if len(request.Runtimes) > protocol.MaxRuntimesPerNode {
		return status.Errorf(codes.InvalidArgument, "runtime_count=%d exceeds max_runtimes_per_node=%d", len(request.Runtimes), protocol.MaxRuntimesPerNode)
	}
	f := &feed{runtimes: request.Runtimes, keys: protocol.ListFollowedKeys(follower.Name, request.Runtimes)}
	for height := max(s.recent.getLatest().getHeight(), 2); ; height++ {
		waitErr := s.recent.waitForHeight(stream.Context(), height)
		_, callerErr := s.identifyCaller(stream.Context())
		if err := cmp.Or(waitErr, callerErr, s.checkSynced()); err != nil {
			return err
		}
		message, err := f.buildMessage(s.recent, height)
		if err == nil && len(message.Commitments)+len(message.State) > 0 {
			err = stream.Send(message)
		}
		if err != nil {
			return err
		}
	}
}

func (f *feed) buildMessage(blocks *recentBlocks, height uint64) (*pb.FeedBlock, error) {
	block, err := blocks.acquireBlock(height)
	if err != nil {
		return nil, err
	}
	defer block.state.Release()
	message := block.buildMessage(func(input *pb.RoundInput) bool { return slices.Contains(f.runtimes, input.Runtime) })
	tips := protocol.TableTips.Range()
	hasChanged := func(key []byte) bool { return !tips.Contains(key) && block.wasWritten(key) }
	if time.Since(f.stateTime) < stateProofInterval && !slices.ContainsFunc(f.keys, hasChanged) {
		return message, nil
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
