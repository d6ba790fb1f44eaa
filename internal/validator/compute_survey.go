package validator

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// computeSurveyTimeout is how long a starting validator waits for compute nodes that are down or starting.
// One that starts later reports its block by itself.
const computeSurveyTimeout = 5 * time.Second

// minComputeSurveyDuration lets running nodes that the stored registry lacks repeat their reports.
const minComputeSurveyDuration = 2 * ledgerclient.ReportRetryInterval

// surveyComputeNodes passes the highest block of each registered compute node to handleEvidence. It accepts
// any node key, because the stored registry may hold an earlier one.
func (v *validator) surveyComputeNodes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, computeSurveyTimeout)
	defer cancel()
	connections := transport.NewUnpinnedConnections(v.registry.getRegistry)
	defer connections.Close()
	var queries sync.WaitGroup
	defer queries.Wait()
	if v.archive.blocks.GetHeight() > 0 {
		queries.Go(func() { _ = wait.Sleep(ctx, minComputeSurveyDuration) }) // The caller checks ctx.
	}
	for name, node := range v.registry.getRegistry().Nodes {
		if node.GetRegistration() == nil || node.Registration.Validator != nil {
			continue
		}
		queries.Go(func() {
			if err := v.surveyComputeNode(ctx, connections, name); err != nil {
				v.logger.Info("compute node has shown no block", "compute_node", name, "error", err)
			}
		})
	}
}

func (v *validator) surveyComputeNode(ctx context.Context, connections *transport.Connections, name string) error {
	connection, err := connections.Get(name)
	if err != nil {
		return err
	}
	response, err := pb.NewEvidenceServiceClient(connection).GetHighestBlock(ctx, &pb.GetHighestBlockRequest{}, grpc.WaitForReady(true))
	if err == nil {
		_, err = v.handleEvidence(response.Evidence, nil)
	}
	return err
}
