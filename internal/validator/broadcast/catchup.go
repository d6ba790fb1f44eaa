package broadcast

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// lagCheckInterval is longer than the skew between validators that are in step.
const lagCheckInterval = 100 * time.Millisecond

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
			p.isFetching.Store(true)
			err := p.fetchBlocks(ctx, source, height)
			p.isFetching.Store(false)
			p.pacer.wake()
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
	if err != nil {
		return err
	}
	for height, deadline := firstHeight, time.Now().Add(fetchTimeout); ; height++ {
		committed, err := stream.Recv()
		watchdog.Stop()
		receivedAt := time.Now()
		if err == nil && p.blocks.Height() < height {
			err = p.ingestBlock(committed)
		}
		if err != nil && !errors.Is(err, consensus.ErrAlreadyIncluded) {
			return err
		}
		// A source must deliver as fast as blocks are made or applied, or it could keep this validator behind.
		deadline = deadline.Add(max(minBlockInterval, time.Since(receivedAt)))
		watchdog.Reset(min(time.Until(deadline), fetchTimeout))
	}
}

// ingestBlock verifies and applies the next block. It bypasses the voting steps, each of which costs an fsync.
func (p *Path) ingestBlock(committed *pb.CommittedBlock) error {
	var encodedBlock cmtproto.Block
	var encodedCommit cmtproto.Commit
	if err := encodedCommit.Unmarshal(committed.Commit); err != nil {
		return err
	}
	commit, err := types.CommitFromProto(&encodedCommit)
	if err != nil {
		return err
	}
	parts, partsErr := splitBlock(committed.Block, commit.BlockID)
	if err := cmp.Or(partsErr, encodedBlock.Unmarshal(committed.Block)); err != nil {
		return err
	}
	block, err := types.BlockFromProto(&encodedBlock)
	if err != nil {
		return err
	}
	// Verify checks commit first, and its signers have checked the block's last commit.
	candidate, err := consensus.NewIngestCandidate(block, parts, commit, nil, p.executor.ValidateBlockSkipLastCommit)
	if err == nil {
		err = candidate.Verify(p.consensus.GetState())
	}
	if err != nil {
		return err
	}
	return p.consensus.IngestVerifiedBlock(candidate)
}
