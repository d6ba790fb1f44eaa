package ledgerclient

import (
	"context"
	"sync"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// SurveyValidators asks every known validator once for its latest block. It returns those that
// answered with a valid block or with none, and the highest height that the Client has verified.
func (c *Client) SurveyValidators(ctx context.Context) (responders []string, height uint64) {
	var (
		queries sync.WaitGroup
		mutex   sync.Mutex
	)
	for _, validator := range c.validators.listForRequest() {
		queries.Go(func() {
			if _, err := c.queryValidator(ctx, validator, minAttemptTimeout, c.fetchLatestBlock); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				responders = append(responders, validator)
			}
		})
	}
	queries.Wait()
	return responders, c.getHighestHeight()
}

func (c *Client) fetchLatestBlock(ctx context.Context, service pb.LedgerServiceClient) error {
	response, err := service.GetLatestBlock(ctx, &pb.GetLatestBlockRequest{})
	if response.GetBlock() != nil {
		_, err = c.resolveBlock(ctx, service, response.Block)
	}
	return err
}
