package ledgerclient

import (
	"context"
	"math/rand/v2"
	"sync"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Survey holds the validators' answers to GetLatestBlock.
type Survey struct {
	// Responders answered with a valid block or with none.
	Responders []string
	// Latest is the highest of those blocks, or nil.
	Latest *pb.SignedBlock
	// Precommits are the responders' latest precommits of the surveyed key. They are unverified.
	Precommits [][]byte
}

// SurveyValidators asks every known validator once for its latest block, and for the latest
// precommit of consensusKey.
func (c *Client) SurveyValidators(ctx context.Context, consensusKey protocol.PublicKey) Survey {
	return c.runSurvey(ctx, c.validators.listForRequest(), consensusKey)
}

// SampleLatestBlock returns the highest block of up to validatorCount random validators, or nil.
func (c *Client) SampleLatestBlock(ctx context.Context, validatorCount int) *pb.SignedBlock {
	validators := c.validators.listForRequest()
	rand.Shuffle(len(validators), func(i, j int) { validators[i], validators[j] = validators[j], validators[i] })
	return c.runSurvey(ctx, validators[:min(len(validators), validatorCount)], protocol.PublicKey{}).Latest
}

func (c *Client) runSurvey(ctx context.Context, validators []string, consensusKey protocol.PublicKey) (survey Survey) {
	var (
		queries sync.WaitGroup
		mutex   sync.Mutex
	)
	for _, validator := range validators {
		queries.Go(func() {
			response, err := c.fetchLatestBlock(ctx, validator, &pb.GetLatestBlockRequest{ConsensusKey: consensusKey[:]})
			if err != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			survey.Responders = append(survey.Responders, validator)
			survey.Precommits = append(survey.Precommits, response.LatestPrecommit)
			if response.Block.GetHeader().GetHeight() > survey.Latest.GetHeader().GetHeight() {
				survey.Latest = response.Block
			}
		})
	}
	queries.Wait()
	return survey
}

func (c *Client) fetchLatestBlock(ctx context.Context, validator string, request *pb.GetLatestBlockRequest) (*pb.GetLatestBlockResponse, error) {
	var response *pb.GetLatestBlockResponse
	_, err := c.queryValidator(ctx, validator, minAttemptTimeout, func(ctx context.Context, service pb.LedgerServiceClient) (err error) {
		response, err = service.GetLatestBlock(ctx, request)
		if response.GetBlock() != nil {
			response.Block, err = c.resolveBlock(ctx, service, response.Block)
		}
		return err
	})
	return response, err
}
