package ledgerclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/verify"
)

const (
	reportTimeout       = 2 * time.Second
	reportRetryInterval = 500 * time.Millisecond
)

// ReportBlock shows a verified block to the validators until more than two thirds have answered, or ctx
// ends. evidence may be nil. handleFork gets each proof of a conflicting block, as an error.
func (c *Client) ReportBlock(ctx context.Context, evidence *pb.BlockEvidence, handleFork func(error)) error {
	if evidence == nil {
		return nil
	}
	// A node otherwise connects to few validators, so these connections end with the call.
	connections := transport.NewConnections(c.options.Key, c.GetRegistry)
	defer connections.Close()
	var (
		mutex      sync.Mutex
		responders []string
	)
	for {
		validators := c.validators.listForRequest()
		remaining := slices.DeleteFunc(slices.Clone(validators), func(name string) bool { return slices.Contains(responders, name) })
		answeredCount := len(validators) - len(remaining)
		var reports sync.WaitGroup
		for _, validator := range remaining {
			reports.Go(func() {
				block, err := c.sendReport(ctx, connections, validator, evidence)
				if err != nil {
					return
				}
				mutex.Lock()
				defer mutex.Unlock()
				responders = append(responders, validator)
				answeredCount++
				if block == nil {
					return
				}
				if err := verify.CheckBlockOrder(evidence.Block.Header, block.Header); err != nil {
					handleFork(err)
				}
			})
		}
		reports.Wait()
		if 3*answeredCount > 2*len(validators) {
			return nil
		}
		if err := wait.Sleep(ctx, reportRetryInterval); err != nil {
			return err
		}
	}
}

// sendReport returns the verified block that the validator claims to conflict with evidence, or nil.
func (c *Client) sendReport(ctx context.Context, connections *transport.Connections, validator string, evidence *pb.BlockEvidence) (*pb.SignedBlock, error) {
	connection, err := connections.Get(validator)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	response, err := pb.NewEvidenceServiceClient(connection).ReportBlock(ctx, &pb.ReportBlockRequest{Evidence: evidence})
	// An earlier release lacks the method, and a validator in checkpoint sync asks for blocks afterwards.
	if status.Code(err) == codes.Unimplemented {
		return nil, nil
	}
	if err != nil || response.ConflictingBlock == nil {
		return nil, err
	}
	return c.resolveBlock(ctx, pb.NewLedgerServiceClient(connection), response.ConflictingBlock)
}
