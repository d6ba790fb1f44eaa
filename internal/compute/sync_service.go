package compute

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"syscall"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/storage/statesync"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// syncService serves chunks and stored rounds to a runtime's hosts. It does so before the verified
// tip too, since the receiver verifies everything.
type syncService struct {
	pb.UnimplementedSyncServiceServer
	node   *node
	chunks *statesync.Server
}

func newSyncService(n *node) *syncService {
	return &syncService{node: n, chunks: statesync.NewServer(n.chain, n.directory.Config.SyncServingMiBPerSecond<<20)}
}

func (s *syncService) authorizeHost(ctx context.Context, runtime string) (*peer, *replica, error) {
	name, err := s.node.identifyPeer(ctx)
	if err != nil {
		return nil, nil, err
	}
	hosted := s.node.listReplicas()[runtime]
	if hosted == nil {
		return nil, nil, status.Errorf(codes.Unavailable, "node=%s holds no state of runtime=%.64q", s.node.name, runtime)
	}
	requester := hosted.peers.findPeer(name)
	if requester == nil {
		return nil, nil, status.Errorf(codes.PermissionDenied, "node=%s is not known as a host of runtime=%s", name, runtime)
	}
	return requester, hosted, nil
}

func (s *syncService) FetchChunk(request *pb.ChunkRequest, parts pb.SyncService_FetchChunkServer) error {
	requester, hosted, err := s.authorizeHost(parts.Context(), request.Runtime)
	if err != nil {
		return err
	}
	// A backup uses the node's own key, and has its own session.
	session := "node/" + requester.name
	if requester.name != s.node.name {
		session = "operator/" + s.node.getOperator(requester.name)
		if err := hosted.admitChunkRequest(requester, request); err != nil {
			return err
		}
	}
	acquire := func(round uint64) (*store.Version, error) { return hosted.acquireCheckpoint(parts.Context(), round) }
	err = s.chunks.ServeChunk(session, request, statesync.InjectFaults(s.node.directory.Path, parts), acquire)
	if errors.Is(err, syscall.EIO) {
		hosted.logFailure("chunk not served", err)
	}
	return err
}

func (r *replica) admitChunkRequest(requester *peer, request *pb.ChunkRequest) error {
	// Peers have write logs to join versions.
	if request.Retain {
		return status.Errorf(codes.PermissionDenied, "node=%s may not set retain", requester.name)
	}
	stateBytes, err := r.storage.state.EstimateBytes(protocol.KeyRange{})
	if err != nil {
		return err
	}
	if !requester.budget.takeChunk(stateBytes) {
		return status.Errorf(codes.ResourceExhausted, "the operator of node=%s exceeds max_state_copies_per_day=%d", requester.name, chunkCopiesPerDay)
	}
	return nil
}

func (r *replica) acquireCheckpoint(ctx context.Context, round uint64) (*store.Version, error) {
	r.mutex.Lock()
	tip := r.tip.retain()
	r.mutex.Unlock()
	defer tip.release()
	if round != 0 && round != tip.round {
		return nil, status.Errorf(codes.NotFound, "node=%s holds the state of round=%d, not of round=%d", r.node.name, tip.round, round)
	}
	if err := r.node.newVersionFilter(ctx).checkInput(ctx, tip.header.GetInput()); err != nil {
		return nil, err
	}
	return tip.version.Retain(), nil
}

func (s *syncService) FetchStoredRounds(ctx context.Context, request *pb.StoredRoundsRequest) (*pb.StoredRounds, error) {
	requester, hosted, err := s.authorizeHost(ctx, request.Runtime)
	if err != nil {
		return nil, err
	}
	tip := hosted.getTip()
	if err := hosted.waitUntilLogged(tip); err != nil {
		return nil, err
	}
	if err := requester.budget.storedRounds.BeginTask(ctx); err != nil {
		return nil, err
	}
	isSalvaging := !hosted.backfill.isSalvaged.Load()
	response, err := readStoredRounds(hosted.storage.log, request)
	hosted.logFailure("rounds not served", err)
	var work workMeter
	work.addWork(1+len(response.GetRounds()), 2*protocol.MessageCost)
	work.addWork(proto.Size(response), protocol.ByteCost)
	requester.budget.storedRounds.EndTask(work.cost)
	if err != nil {
		return nil, err
	}
	filter := s.node.newVersionFilter(ctx)
	for _, stored := range response.Rounds {
		if err := filter.checkInput(ctx, stored.Data.Header.Input); err != nil {
			return nil, err
		}
	}
	if len(response.Rounds) > 0 {
		return response, nil
	}
	if isSalvaging && request.ReceiptsOnly {
		return nil, status.Errorf(codes.Unavailable, "node=%s may hold round=%d in a damaged log", s.node.name, request.FirstRound)
	}
	if request.FirstRound == 0 || request.FirstRound > tip.round {
		return nil, status.Errorf(codes.OutOfRange, "first_round=%d is outside [1, %d]", request.FirstRound, tip.round)
	}
	return nil, hosted.refuseMissingRound(request.FirstRound)
}

// refuseMissingRound attaches the round's header as a status detail if the log has kept it.
func (r *replica) refuseMissingRound(number uint64) error {
	refusal := status.Newf(codes.NotFound, "node=%s does not hold round=%d", r.node.name, number)
	header, err := r.storage.log.GetBoundaryHeader(number)
	if err == nil {
		refusal, err = refusal.WithDetails(header)
	}
	if ignoreNotFound(err) != nil {
		r.logFailure("rounds not served", err)
		return err
	}
	return refusal.Err()
}

func readStoredRounds(log *roundlog.Log, request *pb.StoredRoundsRequest) (*pb.StoredRounds, error) {
	response, sizeBytes := &pb.StoredRounds{}, 0
	if request.ReceiptsOnly && request.SkipsGap {
		number, err := log.FindPreviousProof(request.FirstRound + 1)
		if err != nil {
			return nil, err
		}
		request = &pb.StoredRoundsRequest{FirstRound: number, RoundCount: request.RoundCount, ReceiptsOnly: true}
	}
	for offset := range uint64(min(max(request.RoundCount, 1), protocol.MaxFetchRounds)) {
		stored, err := readStoredRound(log, request, offset)
		if errors.Is(err, roundlog.ErrNotFound) {
			break
		} else if err != nil {
			return nil, err
		}
		if sizeBytes += proto.Size(stored); offset > 0 && sizeBytes > protocol.MaxChunkBytes {
			break
		}
		response.Rounds = append(response.Rounds, stored)
	}
	return response, nil
}

func readStoredRound(log *roundlog.Log, request *pb.StoredRoundsRequest, offset uint64) (*pb.StoredRound, error) {
	if request.ReceiptsOnly {
		round, err := log.GetOutcomes(request.FirstRound - offset)
		return &pb.StoredRound{Data: round.Data, Proof: round.Proof}, err
	}
	data, err := log.GetData(request.FirstRound + offset)
	if err != nil {
		return nil, err
	}
	_, proof, err := log.GetProof(request.FirstRound + offset)
	return &pb.StoredRound{Data: data, Proof: proof}, err
}

func (s *syncService) FetchSavedProposals(ctx context.Context, request *pb.SavedProposalsRequest) (*pb.SavedProposals, error) {
	requester, hosted, err := s.authorizeHost(ctx, request.Runtime)
	if err != nil {
		return nil, err
	}
	if err := requester.budget.storedRounds.BeginTask(ctx); err != nil {
		return nil, err
	}
	saved, err := hosted.storage.log.ListProposals(request.Round)
	var work workMeter
	work.addWork(1+len(saved), 2*protocol.MessageCost)
	work.addWork(proto.Size(&pb.SavedProposals{Proposals: saved}), protocol.ByteCost)
	requester.budget.storedRounds.EndTask(work.cost)
	if err != nil {
		return nil, err
	}
	response := &pb.SavedProposals{Proposals: selectProposals(saved, request.ParentHash)}
	filter := s.node.newVersionFilter(ctx)
	for _, proposal := range response.Proposals {
		if err := filter.checkInput(ctx, proposal.Input); err != nil {
			return nil, err
		}
	}
	return response, nil
}

// selectProposals uses a random order, so that repeated requests return those that do not fit into one response.
func selectProposals(saved []*pb.Proposal, parentHash []byte) (selected []*pb.Proposal) {
	sizeBytes := 0
	for _, index := range rand.Perm(len(saved)) {
		proposal := saved[index]
		if !bytes.Equal(proposal.Input.ParentHash, parentHash) {
			continue
		}
		sizeBytes += proto.Size(proposal)
		if len(selected) > 0 && sizeBytes > protocol.MaxChunkBytes {
			break
		}
		selected = append(selected, proposal)
	}
	return selected
}
