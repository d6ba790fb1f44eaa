package compute

import (
	"context"
	"fmt"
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

// reportRequests holds at most one pending request for reportBlocks.
type reportRequests chan struct{}

func (r reportRequests) requestReport() {
	select {
	case r <- struct{}{}:
	default:
	}
}

// reportBlocks reports the stored block at the start, and whenever a feed fails or is silent. Starting
// validators do not ask for it if this node is unreachable, or if their registry lacks its address.
func (n *node) reportBlocks(ctx context.Context, evidence *pb.BlockEvidence) {
	for reporter := n.ledger.NewReporter(n.stopAtConflict); ; {
		if reporter.ReportBlock(ctx, evidence) != nil || wait.Sleep(ctx, ledgerclient.ReportRetryInterval) != nil {
			return
		}
		select {
		case <-n.reports:
			evidence = n.evidence.stored.Load()
		case <-ctx.Done():
			return
		}
	}
}

func (n *node) stopAtConflict(conflict error) { n.stop(fmt.Errorf("%w: %w", errFork, conflict)) }

// reportFork makes the validators halt, since hosts with old or empty disks would extend their chain.
func (n *node) reportFork(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finalReportTimeout)
	defer cancel()
	if err := n.ledger.NewReporter(n.stopAtConflict).ReportBlock(ctx, n.evidence.stored.Load()); err != nil {
		n.logger.Warn("the fork was reported to at most two thirds of the validators", "error", err)
	}
}
