package ledgerclient

import (
	"context"
	"sync"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// SurveyValidators asks every known validator once for its latest block. It returns those that
// answered with a valid block or with none, and the highest of those blocks, or nil.
func (c *Client) SurveyValidators(ctx context.Context) (responders []string, latest *pb.SignedBlock) {
	var (
		queries sync.WaitGroup
		mutex   sync.Mutex
	)
	for _, validator := range c.validators.listForRequest() {
		queries.Go(func() {
			var block *pb.SignedBlock
			if _, err := c.queryValidator(ctx, validator, minAttemptTimeout, func(ctx context.Context, service pb.LedgerServiceClient) (err error) {
				block, err = c.fetchLatestBlock(ctx, service)
				return err
			}); err != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			if responders = append(responders, validator); block.GetHeader().GetHeight() > latest.GetHeader().GetHeight() {
				latest = block
			}
		})
	}
	queries.Wait()
	return responders, latest
}

func (c *Client) fetchLatestBlock(ctx context.Context, service pb.LedgerServiceClient) (*pb.SignedBlock, error) {
	response, err := service.GetLatestBlock(ctx, &pb.GetLatestBlockRequest{})
	if response.GetBlock() == nil {
		return nil, err
	}
	return c.resolveBlock(ctx, service, response.Block)
}
