package validator

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

var errPeersUnavailable = errors.New("too few validators serve a recent state")

// syncTarget is all that a validator needs besides the ledger's rows to continue after a block.
type syncTarget struct {
	height    uint64
	root      protocol.Hash
	consensus *pb.ConsensusState
	// changes holds the validator-set changes by height.
	changes map[uint64]*pb.ValidatorSetChange
	// sources names all validators.
	sources []string
}

// fetchSyncTarget takes the root from a signed block. No signature covers the proposer priorities in
// CometBFT's state, or shows that no validator-set change is omitted. For those it needs the same
// answer from at least a third of the validators, of whom one is honest.
func fetchSyncTarget(ctx context.Context, client *ledgerclient.Client, connections *transport.Connections) (syncTarget, error) {
	ctx, cancel := context.WithTimeout(ctx, syncIdleTimeout)
	defer cancel()
	_, registryErr := client.FetchRegistry(ctx)
	_, block, err := client.ReadRange(ctx, protocol.TableSummary.Range())
	if err := errors.Join(registryErr, err); err != nil {
		return syncTarget{}, errors.Join(errPeersUnavailable, err)
	}
	target := syncTarget{height: block.Header.Height - 1, root: protocol.Hash(block.Header.AppHash), changes: map[uint64]*pb.ValidatorSetChange{}}
	validators := client.GetRegistry().ListValidators()
	answers := make(chan syncAnswer, len(validators))
	for _, source := range validators {
		target.sources = append(target.sources, source.Name)
		go func() {
			answers <- fetchSyncAnswer(ctx, client.LightClient(), connections, source.Name, block.Header.Height-1)
		}()
	}
	answerCounts := map[protocol.Hash]int{}
	for range validators {
		answer := <-answers
		if answer.err != nil {
			err = answer.err
			continue
		}
		maps.Copy(target.changes, answer.changes)
		hash := sha256.Sum256(protocol.Marshal(answer.consensus))
		if answerCounts[hash]++; 3*answerCounts[hash] >= len(validators) {
			target.consensus = answer.consensus
			return target, nil
		}
	}
	return syncTarget{}, errors.Join(errPeersUnavailable, err)
}

type syncAnswer struct {
	consensus *pb.ConsensusState
	changes   map[uint64]*pb.ValidatorSetChange
	err       error
}

func fetchSyncAnswer(ctx context.Context, lightClient *verify.LightClient, connections *transport.Connections, source string, height uint64) (answer syncAnswer) {
	connection, err := connections.Get(source)
	if err == nil {
		answer.consensus, err = pb.NewSyncServiceClient(connection).FetchConsensusState(ctx, &pb.ConsensusStateRequest{Height: height})
	}
	if err == nil {
		answer.changes, err = fetchAllChanges(ctx, lightClient, pb.NewLedgerServiceClient(connection))
	}
	if err != nil {
		answer.err = fmt.Errorf("validator=%s: %w", source, err)
	}
	return answer
}

func fetchAllChanges(ctx context.Context, lightClient *verify.LightClient, service pb.LedgerServiceClient) (map[uint64]*pb.ValidatorSetChange, error) {
	changes := map[uint64]*pb.ValidatorSetChange{}
	for minHeight := uint64(0); ; {
		page, err := service.GetValidatorSetChanges(ctx, &pb.GetValidatorSetChangesRequest{MinHeight: minHeight})
		if len(page.GetChanges()) == 0 {
			return changes, err
		}
		for _, change := range page.Changes {
			if err := lightClient.AddValidatorSetChange(change); err != nil {
				return nil, err
			}
			header := change.Block.Header
			if header.Height < minHeight || bytes.Equal(header.ValidatorsHash, header.NextValidatorsHash) {
				return nil, fmt.Errorf("height=%d is no validator-set change from min_height=%d on", header.Height, minHeight)
			}
			changes[header.Height], minHeight = protocol.CloneKnownFields(change), header.Height+1
		}
	}
}
