package ledgerclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/verify"
)

const (
	reportTimeout = 2 * time.Second
	// ReportRetryInterval separates two reports of a node to a validator that is down.
	ReportRetryInterval = 500 * time.Millisecond
)

// ReportBlock shows a verified block to the validators until more than two thirds have answered, or ctx
// ends. evidence may be nil. handleFork gets each proof of a conflicting block, as an error.
func (c *Client) ReportBlock(ctx context.Context, evidence *pb.BlockEvidence, handleFork func(error)) error {
	if evidence == nil {
		return nil
	}
	var responders []string
	for {
		validators := c.validators.listForRequest()
		remaining := slices.DeleteFunc(slices.Clone(validators), func(name string) bool { return slices.Contains(responders, name) })
		answers := c.sendReports(ctx, remaining, evidence)
		for validator, block := range answers {
			responders = append(responders, validator)
			if block == nil {
				continue
			}
			if err := verify.CheckBlockOrder(evidence.Block.Header, block.Header); err != nil {
				handleFork(err)
			}
		}
		if answeredCount := len(validators) - len(remaining) + len(answers); 3*answeredCount > 2*len(validators) {
			return nil
		}
		if err := wait.Sleep(ctx, ReportRetryInterval); err != nil {
			return err
		}
	}
}

// ReportBlockOnce shows a block to each validator once, and returns the blocks that they claim to conflict with it.
func (c *Client) ReportBlockOnce(ctx context.Context, evidence *pb.BlockEvidence) (conflicting []*pb.BlockEvidence) {
	for _, block := range c.sendReports(ctx, c.validators.listForRequest(), evidence) {
		if block != nil {
			conflicting = append(conflicting, c.lightClient.BuildBlockEvidence(block))
		}
	}
	return conflicting
}

// sendReports maps each validator that answers to its verified conflicting block, or to nil.
func (c *Client) sendReports(ctx context.Context, validators []string, evidence *pb.BlockEvidence) map[string]*pb.SignedBlock {
	// A restored validator may have an earlier node key. A node otherwise connects to few validators, so
	// these connections end with the call.
	connections := transport.NewUnpinnedConnections(c.GetRegistry)
	defer connections.Close()
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	var (
		reports sync.WaitGroup
		mutex   sync.Mutex
	)
	answers := map[string]*pb.SignedBlock{}
	for _, validator := range validators {
		reports.Go(func() {
			connection, err := connections.Get(validator)
			if err != nil {
				return
			}
			block, err := SendReport(ctx, connection, evidence)
			if block != nil {
				block, err = c.resolveBlock(ctx, pb.NewLedgerServiceClient(connection), block)
			}
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				answers[validator] = block
			}
		})
	}
	reports.Wait()
	return answers
}

// SendReport returns the unverified block that the validator at connection claims to conflict with evidence, or nil.
func SendReport(ctx context.Context, connection grpc.ClientConnInterface, evidence *pb.BlockEvidence) (*pb.SignedBlock, error) {
	response, err := pb.NewEvidenceServiceClient(connection).ReportBlock(ctx, &pb.ReportBlockRequest{Evidence: evidence})
	// An earlier release lacks the method, and a validator in checkpoint sync asks for blocks afterwards.
	if status.Code(err) == codes.Unimplemented {
		return nil, nil
	}
	return response.GetConflictingBlock(), err
}
