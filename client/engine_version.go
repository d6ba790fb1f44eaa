package client

import "context"

// GetEngineVersion returns the engine version of a runtime's current committee, as the verified ledger
// names it. Idempotency keys and sequences need version 2.
func (c *Client) GetEngineVersion(ctx context.Context, runtime string) (uint32, error) {
	r, err := c.getRoute(ctx, runtime)
	if err != nil {
		return 0, err
	}
	return r.routingTable.Load().getEngineVersion(runtime), nil
}
