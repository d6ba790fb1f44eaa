package compute

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// finalReportTimeout bounds the report of a node that stops at a fork.
const finalReportTimeout = 15 * time.Second

// evidenceService shows starting validators the node's highest block.
type evidenceService struct {
	pb.UnimplementedEvidenceServiceServer
	node *node
}

func (s evidenceService) GetHighestBlock(context.Context, *pb.GetHighestBlockRequest) (*pb.GetHighestBlockResponse, error) {
	return &pb.GetHighestBlockResponse{Evidence: s.node.evidence.stored.Load()}, nil
}

// storeBlock returns once the verified block or a higher one is durable. A failure stops the node.
func (n *node) storeBlock(block *pb.SignedBlock) error {
	if block.GetHeader().GetHeight() <= n.evidence.getHeight() {
		return nil
	}
	err := n.validatorChanges.saveChanges(n.directory, n.ledger.LightClient())
	if err == nil {
		err = n.evidence.storeEvidence(n.ledger.LightClient().BuildBlockEvidence(block))
	}
	if err != nil {
		n.stop(err)
	}
	return err
}

// queueBlock replaces a block that storeQueuedBlocks has not taken yet. Only the feed's goroutine calls it.
func (n *node) queueBlock(block *pb.SignedBlock) {
	select {
	case <-n.blockQueue:
	default:
	}
	n.blockQueue <- block
}

// storeQueuedBlocks keeps evidence of the blocks that no answer of this node needs, without delaying the feed.
func (n *node) storeQueuedBlocks(ctx context.Context) {
	for {
		select {
		case block := <-n.blockQueue:
			_ = n.storeBlock(block) // A failure ends ctx.
		case <-ctx.Done():
			return
		}
	}
}

// reportRequests holds at most one pending request for reportBlocks: the block that was stored at its time.
// The next feed may replace that block with one of a second chain.
type reportRequests chan *pb.BlockEvidence

func (r reportRequests) requestReport(file *evidenceFile) {
	select {
	case r <- file.stored.Load():
	default:
	}
}

// reportBlocks reports the stored block at the start, and whenever a feed fails or is silent. Starting
// validators do not ask for it if this node is unreachable, or if their registry lacks its address.
// It returns the blocks whose report the end of ctx has interrupted.
func (n *node) reportBlocks(ctx context.Context, blocks ...*pb.BlockEvidence) (unanswered []*pb.BlockEvidence) {
	for reporter := n.ledger.NewReporter(n.stopAtConflict); ; {
		if reportEachBlock(ctx, reporter, blocks) != nil {
			return blocks
		}
		if wait.Sleep(ctx, ledgerclient.ReportRetryInterval) != nil {
			return nil
		}
		select {
		case requested := <-n.reports:
			blocks = []*pb.BlockEvidence{n.evidence.stored.Load(), requested}
		case <-ctx.Done():
			return nil
		}
	}
}

// reportEachBlock skips the nil and the duplicate elements of blocks.
func reportEachBlock(ctx context.Context, reporter *ledgerclient.Reporter, blocks []*pb.BlockEvidence) error {
	for index, evidence := range blocks {
		if slices.Contains(blocks[:index], evidence) {
			continue
		}
		if err := reporter.ReportBlock(ctx, evidence); err != nil {
			return err
		}
	}
	return nil
}

func (n *node) stopAtConflict(conflict error) { n.stop(fmt.Errorf("%w: %w", errFork, conflict)) }

// reportFork makes the validators halt, since hosts with old or empty disks would extend their chain.
// unanswered is the result of reportBlocks.
func (n *node) reportFork(ctx context.Context, unanswered []*pb.BlockEvidence) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finalReportTimeout)
	defer cancel()
	blocks := append([]*pb.BlockEvidence{n.forkEvidence.Load(), n.evidence.stored.Load()}, unanswered...)
	select {
	case requested := <-n.reports:
		blocks = append(blocks, requested)
	default:
	}
	if err := reportEachBlock(ctx, n.ledger.NewReporter(n.stopAtConflict), blocks); err != nil {
		n.logger.Warn("the fork was reported to at most two thirds of the validators", "error", err)
	}
}
