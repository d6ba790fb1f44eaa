package ledgerclient

import (
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Publish sends registrations or ballots until listMissing, which reads the ledger, returns none.
// It needs no node key. It returns the cause of a refusal by several validators only if that recurs
// some blocks later, because a validator also refuses a transaction that a block already holds.
func (c *Client) Publish(ctx context.Context, listMissing func() ([]*pb.LedgerTransaction, error)) error {
	var refusalHeight uint64
	for pollCount := 0; ; pollCount++ {
		readHeight := c.getHighestHeight()
		missing, err := listMissing()
		if err != nil || len(missing) == 0 {
			return err
		}
		if pollCount%pollsPerSubmission == 0 {
			switch err := c.publishTransactions(ctx, missing); {
			case err == nil:
				refusalHeight = 0
			case !isInconclusive(err) || refusalHeight > 0 && readHeight >= refusalHeight+refusalConfirmationBlocks:
				return err
			case refusalHeight == 0:
				refusalHeight = c.getHighestHeight()
			}
		}
		if err := wait.Sleep(ctx, statusPollInterval); err != nil {
			return fmt.Errorf("wait for a block with the transaction: %w", err)
		}
	}
}

// refusalConfirmationBlocks covers the block that may hold a refused transaction, and the one
// whose app_hash proves its effect.
const refusalConfirmationBlocks = 2

func (c *Client) publishTransactions(ctx context.Context, transactions []*pb.LedgerTransaction) error {
	for _, transaction := range transactions {
		err := c.runQuery(ctx, func(ctx context.Context, service pb.LedgerServiceClient) error {
			_, err := service.Publish(ctx, &pb.PublishRequest{Transaction: protocol.Marshal(transaction)})
			if refusal := status.Convert(err); refusal.Code() == codes.InvalidArgument {
				return inconclusiveError{fmt.Errorf("validators refused the transaction: %s", protocol.SanitizeText(refusal.Message()))}
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	// A validator may accept a transaction and drop it, so a repetition goes to another one.
	c.validators.recordFailure(c.validators.listForRequest()[0])
	return nil
}
