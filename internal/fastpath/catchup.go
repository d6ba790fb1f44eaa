package fastpath

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

const (
	// lagCheckInterval is longer than the skew between validators that are in step.
	lagCheckInterval   = 100 * time.Millisecond
	heightPollInterval = time.Millisecond
)

// catchUp fetches blocks whenever a third of the validators were already ahead at the previous check.
func (p *Path) catchUp(ctx context.Context) {
	var laggingHeight int64
	for ticks := time.Tick(lagCheckInterval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		height := p.pacer.getPosition().height
		source := p.selectSource(height)
		if source == nil || height == 0 {
			continue
		}
		if height == laggingHeight || source.height.Load() > height+1 {
			err := p.fetchBlocks(ctx, source, height)
			p.Logger.Debug("catch-up ended", "source", source.name, "first_height", height, "cause", err)
		}
		laggingHeight = height
	}
}

// selectSource returns a random peer that is past height, or nil unless one of those must be honest.
func (p *Path) selectSource(height int64) *peer {
	peers := p.peers.getIndex().byName
	var ahead []*peer
	for _, candidate := range peers {
		if candidate.height.Load() > height {
			ahead = append(ahead, candidate)
		}
	}
	if len(ahead) <= len(peers)/3 {
		return nil
	}
	return ahead[rand.N(len(ahead))]
}

func (p *Path) fetchBlocks(ctx context.Context, source *peer, firstHeight int64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(fetchTimeout, cancel)
	service, err := p.peers.connectService(source.name)
	if err != nil {
		return err
	}
	stream, err := service.FetchBlocks(ctx, &pb.FetchBlocksRequest{FirstHeight: firstHeight})
	// A source must deliver faster than blocks are made, or it could keep this validator behind.
	for height, deadline := firstHeight, time.Now().Add(fetchTimeout); err == nil; height++ {
		var committed *pb.CommittedBlock
		if committed, err = stream.Recv(); err == nil && p.pacer.getPosition().height == height {
			err = p.deliverBlock(source, committed)
		}
		for err == nil && p.pacer.getPosition().height <= height {
			time.Sleep(heightPollInterval)
			err = ctx.Err()
		}
		deadline = deadline.Add(minBlockInterval)
		watchdog.Reset(min(time.Until(deadline), fetchTimeout))
	}
	return err
}

// deliverBlock queues the precommits first, since they make consensus accept the parts.
func (p *Path) deliverBlock(source *peer, committed *pb.CommittedBlock) error {
	var decoded cmtproto.Commit
	if err := decoded.Unmarshal(committed.Commit); err != nil {
		return err
	}
	commit, err := types.CommitFromProto(&decoded)
	if err != nil {
		return err
	}
	parts, err := splitBlock(committed.Block, commit.BlockID)
	if err != nil {
		return err
	}
	var votes []*types.Vote
	for index, signature := range commit.Signatures[:min(len(commit.Signatures), types.MaxVotesCount)] {
		if signature.BlockIDFlag != types.BlockIDFlagCommit {
			continue
		}
		vote := commit.GetVote(int32(index))
		if err := vote.ValidateBasic(); err != nil {
			return fmt.Errorf("commit of height=%d: %w", commit.Height, err)
		}
		votes = append(votes, vote)
	}
	p.verifyVotes(votes)
	for _, vote := range votes {
		p.deliverVote(source, vote)
	}
	for index := range int(parts.Total()) {
		_ = p.consensus.AddProposalBlockPart(commit.Height, commit.Round, parts.GetPart(index), p2p.ID(source.name)) // It only queues.
	}
	return nil
}

func (s service) FetchBlocks(request *pb.FetchBlocksRequest, stream pb.ConsensusService_FetchBlocksServer) error {
	_, err := s.identifyPeer(stream.Context())
	for height := request.FirstHeight; err == nil && height <= s.blocks.Height(); height++ {
		meta, commit := s.blocks.LoadBlockMeta(height), s.blocks.LoadSeenCommit(height)
		if meta == nil || commit == nil {
			return nil
		}
		committed := &pb.CommittedBlock{}
		for index := range int(meta.BlockID.PartSetHeader.Total) {
			if part := s.blocks.LoadBlockPart(height, index); part != nil {
				committed.Block = append(committed.Block, part.Bytes...)
			}
		}
		if committed.Commit, err = commit.ToProto().Marshal(); err == nil {
			err = stream.Send(committed)
		}
	}
	return err
}
