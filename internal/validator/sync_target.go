package validator

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/internal/validator/comet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

var errPeersUnavailable = errors.New("too few validators serve a recent state")

// syncTarget is all that a validator needs besides the ledger's rows to continue after a block.
type syncTarget struct {
	height    uint64
	root      protocol.Hash
	consensus *comet.VerifiedState
	changes   []*pb.ValidatorSetChange
	// sources names all validators.
	sources []string
}

// fetchSyncTarget checks the root and CometBFT's state against a signed block. No signature covers
// that state's proposer priorities and schedule, or the number of protocol 1's validator-set changes. For those it
// needs the same answer from at least a third of the validators with power, of whom one is honest.
// Only validators whose chain agrees with held count, because a sync deletes this validator's blocks.
func fetchSyncTarget(ctx context.Context, client *ledgerclient.Client, connections *transport.Connections, held heldEvidence) (syncTarget, error) {
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithTimeout(ctx, syncIdleTimeout)
	defer cancel()
	registry, err := client.FetchRegistry(ctx)
	if err != nil {
		return syncTarget{}, errors.Join(errPeersUnavailable, err)
	}
	_, block, err := client.ReadRange(ctx, protocol.TableSummary.Range())
	if err != nil {
		return syncTarget{}, errors.Join(errPeersUnavailable, err)
	}
	target := syncTarget{height: block.Header.Height - 1, root: protocol.Hash(block.Header.AppHash)}
	validators := registry.ListValidators()
	answers := make(chan syncAnswer, len(validators))
	for _, source := range validators {
		target.sources = append(target.sources, source.Name)
		requests.Go(func() {
			answer := syncAnswer{source: source}
			answer.err = answer.fetchContent(ctx, client.LightClient(), connections, block.Header, held)
			answers <- answer
		})
	}
	err = target.adoptAttestedAnswer(answers)
	target.changes = client.LightClient().ListValidatorSetChanges()
	return target, err
}

// adoptAttestedAnswer reads up to one answer for each source.
func (t *syncTarget) adoptAttestedAnswer(answers <-chan syncAnswer) error {
	var failure error
	answerCounts := map[protocol.Hash]int{}
	for range t.sources {
		answer := <-answers
		if answer.err != nil {
			failure = fmt.Errorf("validator=%s: %w", answer.source.Name, answer.err)
			continue
		}
		isSourceKey := func(key []byte) bool { return bytes.Equal(key, answer.source.Validator.ConsensusKey) }
		if !slices.ContainsFunc(answer.consensusKeys, isSourceKey) {
			continue
		}
		answerCounts[answer.hash]++
		if 3*answerCounts[answer.hash] >= len(answer.consensusKeys) {
			t.consensus = answer.consensus
			return nil
		}
	}
	return errors.Join(errPeersUnavailable, failure)
}

type syncAnswer struct {
	source    *pb.NodeRegistration
	consensus *comet.VerifiedState
	// hash covers the unverified fields of consensus too.
	hash protocol.Hash
	// consensusKeys have power at the signed block, and so are equal in all valid answers.
	consensusKeys [][]byte
	err           error
}

func (a *syncAnswer) fetchContent(
	ctx context.Context, lightClient *verify.LightClient, connections *transport.Connections, next *pb.BlockHeader, held heldEvidence,
) error {
	connection, err := connections.Get(a.source.Name)
	if err != nil {
		return err
	}
	exported, err := pb.NewSyncServiceClient(connection).FetchConsensusState(ctx, &pb.ConsensusStateRequest{Height: next.Height - 1})
	if err != nil {
		return err
	}
	if a.consensus, err = comet.VerifyState(exported, next); err != nil {
		return err
	}
	if err := checkSourceChain(ctx, connection, next, held); err != nil {
		return err
	}
	a.hash = sha256.Sum256(protocol.Marshal(exported))
	a.consensusKeys = a.consensus.ListConsensusKeys()
	getPage := func(minHeight uint64) ([]*pb.ValidatorSetChange, error) {
		request := &pb.GetValidatorSetChangesRequest{MinHeight: minHeight}
		page, err := pb.NewLedgerServiceClient(connection).GetValidatorSetChanges(ctx, request)
		return page.GetChanges(), err
	}
	return lightClient.AddChangePages(1, getPage, func() bool { return false })
}
