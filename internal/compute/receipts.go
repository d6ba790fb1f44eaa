package compute

import (
	"errors"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/execution"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// provableRound hashes a round's outcomes once, and only if a receipt is needed.
type provableRound struct {
	roundlog.Round
	getTree func() *protocol.MerkleTree
	// getIndexes maps transaction IDs to their positions in Outcomes.
	getIndexes func() map[protocol.Hash]int
}

func newProvableRound(chain *protocol.Chain, round roundlog.Round) *provableRound {
	return &provableRound{
		Round:   round,
		getTree: sync.OnceValue(func() *protocol.MerkleTree { return chain.BuildOutcomeTree(round.Data.Outcomes) }),
		getIndexes: sync.OnceValue(func() map[protocol.Hash]int {
			indexes := make(map[protocol.Hash]int, len(round.Outcomes))
			for index, outcome := range round.Outcomes {
				indexes[protocol.Hash(outcome.TransactionId)] = index
			}
			return indexes
		}),
	}
}

func (p *provableRound) proveOutcome(index int) *pb.Response {
	proven := &pb.ProvenOutcome{Outcome: p.Data.Outcomes[index], Path: p.getTree().BuildPath(index)}
	return &pb.Response{Round: p.Data.Header.Input.Round, RoundProof: p.Proof, Kind: &pb.Response_Outcome{Outcome: proven}}
}

// proveOutcome looks a transaction up in the round log. The response is nil if it is not there.
func (r *replica) proveOutcome(
	tip *snapshot, transactionID protocol.Hash, work *workMeter,
) (response *pb.Response, signer []byte, err error) {
	if err := r.waitUntilLogged(tip); err != nil {
		return nil, nil, err
	}
	countSeeks := func(count int) { work.addWork(count, protocol.SeekCost) }
	for number, err := range r.storage.log.FindRounds(transactionID, tip.round, countSeeks) {
		// A sync or a backfill can have stored rounds that the replica has not applied.
		if number > tip.round {
			continue
		}
		var round *provableRound
		if err == nil {
			round, err = r.loadProvableRound(number, work)
		}
		if errors.Is(err, roundlog.ErrNotFound) {
			continue
		} else if err != nil {
			return nil, nil, err
		}
		if index, found := round.getIndexes()[transactionID]; found {
			return round.proveOutcome(index), round.Outcomes[index].Account, nil
		}
	}
	return nil, nil, nil
}

// loadProvableRound caches, because a client that changes nodes asks for whole rounds of receipts.
func (r *replica) loadProvableRound(number uint64, work *workMeter) (*provableRound, error) {
	if cached, found := r.provableRounds.Get(number); found && !isPlaceholderProof(cached.Proof) {
		return cached, nil
	}
	stored, err := r.storage.log.GetOutcomes(number)
	if err != nil {
		return nil, err
	}
	work.addWork(len(stored.Outcomes), protocol.RowCost)
	work.addWork(2*proto.Size(stored.Data), protocol.ByteCost)
	round := newProvableRound(r.node.chain, stored)
	r.provableRounds.Add(number, round)
	return round, nil
}

// fetchReceipt gives an account that gets no proofs the same answer for another's transaction as for none.
func (r *replica) fetchReceipt(tip *snapshot, pending *query, getsProofs bool) (*pb.Response, error) {
	hadGaps := r.backfill.expectsRounds()
	transactionID := pending.request.GetReceipt().TransactionId
	response, signer, err := r.proveOutcome(tip, protocol.Hash(transactionID), pending.work)
	if err != nil {
		return nil, err
	}
	if response == nil || !getsProofs && string(signer) != string(pending.account[:]) {
		return nil, r.refuseMissingReceipt(tip, transactionID, pending.account, hadGaps)
	}
	return response, nil
}

// proveKeyRow looks only at the caller's own keys, so it needs no role.
func (r *replica) proveKeyRow(tip *snapshot, pending *query) (*pb.Response, error) {
	keyHash := protocol.Hash(pending.request.GetReceipt().KeyHash)
	pending.work.addWork(4, protocol.SeekCost)
	rowKey, err := execution.FindKeyRow(tip.version, pending.account, keyHash)
	if err != nil {
		return nil, err
	}
	if rowKey == nil {
		return nil, protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_NOT_FOUND, "round=%d holds no key_hash=%s of account=%s", tip.round, keyHash, pending.account)
	}
	proof, err := tip.version.Prove(protocol.NewPointRange(rowKey), 1, protocol.MaxPageBytes)
	return &pb.Response{Round: tip.round, RoundProof: tip.proof, Kind: &pb.Response_KeyRow{KeyRow: proof}}, err
}

// proveNonExecution requires a transaction that has expired at tip without executing.
func (r *replica) proveNonExecution(tip *snapshot, transaction *protocol.Transaction) *pb.Response {
	expiry := transaction.Body.ExpiryUnixMs
	if pruningTime := protocol.ComputePruningTime(tip.header.Input.TimeUnixMs); expiry < pruningTime {
		return r.buildRefusal(protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_EXPIRED,
			"transaction has expiry_unix_ms=%d, and executed IDs are pruned through unix_ms=%d; fetch its receipt by ID", expiry, pruningTime))
	}
	proof, err := tip.version.Prove(protocol.NewPointRange(protocol.EncodeExecutedKey(expiry, transaction.ID)), 1, protocol.MaxPageBytes)
	if err != nil {
		return r.buildRefusal(err)
	}
	return &pb.Response{Round: tip.round, RoundProof: tip.proof, Kind: &pb.Response_NonExecution{NonExecution: proof}}
}
