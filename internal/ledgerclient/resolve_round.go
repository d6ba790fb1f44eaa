package ledgerclient

import (
	"context"
	"fmt"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/verify"
)

// ResolveRound verifies that a proof from a compute node is that of the given round. It asks the
// validators only for missing validator-set changes, so it works after they have pruned the block.
func (c *Client) ResolveRound(ctx context.Context, runtime string, round uint64, proof *pb.RoundProof) (*verify.Round, error) {
	proven, err := c.lightClient.ResolveRound(proof)
	if findUnknownValidators(err) != nil && c.FetchValidatorSet(ctx, proof.Block) == nil {
		proven, err = c.lightClient.ResolveRound(proof)
	}
	if err != nil {
		return nil, err
	}
	if input := proven.Header.Input; input.Runtime != runtime || input.Round != round {
		return nil, fmt.Errorf("got runtime=%s round=%d, expected runtime=%s round=%d", input.Runtime, input.Round, runtime, round)
	}
	return proven, nil
}
