package api

import (
	"errors"
	"strconv"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/compute/state"
	"github.com/maren-ledger/maren/internal/execution"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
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
func (r *Runtime) proveOutcome(
	tip *state.Snapshot, transactionID protocol.Hash, work *ratelimit.WorkMeter,
) (response *pb.Response, signer []byte, err error) {
	if err := tip.WaitUntilLogged(r.ctx); err != nil {
		return nil, nil, err
	}
	countSeeks := func(count int) { work.AddWork(count, protocol.SeekCost) }
	for number, err := range r.log.FindRounds(transactionID, countSeeks) {
		// A sync or a backfill can have stored rounds that the replica has not applied.
		if number > tip.Round {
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
func (r *Runtime) loadProvableRound(number uint64, work *ratelimit.WorkMeter) (*provableRound, error) {
	if cached, found := r.provableRounds.Get(number); found && r.replica.CanProve(cached.Proof) {
		return cached, nil
	}
	// Every stream asks for a new round at the same time.
	loaded, err, _ := r.roundLoads.Do(strconv.FormatUint(number, 10), func() (any, error) {
		stored, err := r.log.GetOutcomes(number)
		if err != nil {
			return nil, err
		}
		work.AddWork(len(stored.Outcomes), protocol.RowCost)
		work.AddWork(2*proto.Size(stored.Data), protocol.ByteCost)
		round := newProvableRound(r.node.Chain, stored)
		r.provableRounds.Add(number, round)
		return round, nil
	})
	round, _ := loaded.(*provableRound)
	return round, err
}

// fetchReceipt gives an account that gets no proofs the same answer for another's transaction as for none.
func (r *Runtime) fetchReceipt(tip *state.Snapshot, pending *query, getsProofs bool) (*pb.Response, error) {
	hadGaps := r.replica.HasGaps()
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

// proveNonExecution requires a transaction that has expired at tip without executing.
func (r *Runtime) proveNonExecution(tip *state.Snapshot, transaction *protocol.Transaction) *pb.Response {
	expiry := transaction.Body.ExpiryUnixMs
	if pruningTime := protocol.ComputePruningTime(tip.Header.Input.TimeUnixMs); expiry < pruningTime {
		return r.buildRefusal(protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_EXPIRED,
			"transaction has expiry_unix_ms=%d, and executed IDs are pruned through unix_ms=%d; fetch its receipt by ID", expiry, pruningTime))
	}
	proof, err := tip.Version.Prove(protocol.NewPointRange(protocol.EncodeExecutedKey(expiry, transaction.ID)), 1, protocol.MaxPageBytes)
	if err != nil {
		return r.buildRefusal(err)
	}
	return &pb.Response{Round: tip.Round, RoundProof: tip.Proof, Kind: &pb.Response_NonExecution{NonExecution: proof}}
}

// refuseMissingReceipt is retryable while the receipt may lie in a gap or in a round that the node cannot
// apply, so that the client asks another node.
func (r *Runtime) refuseMissingReceipt(tip *state.Snapshot, transactionID []byte, account protocol.PublicKey, hadGaps bool) error {
	code := pb.RefusalCode_REFUSAL_CODE_NOT_FOUND
	if r.replica.IsStalled(tip.Round) {
		code = pb.RefusalCode_REFUSAL_CODE_BEHIND
	} else if hadGaps {
		code = pb.RefusalCode_REFUSAL_CODE_PRUNED
	}
	return protocol.Refusef(code, "node=%s holds no receipt of transaction_id=%x that account=%s may read", r.node.Name, transactionID, account)
}

// proveKeyRow looks only at the caller's own keys, so it needs no role.
func (r *Runtime) proveKeyRow(tip *state.Snapshot, pending *query) (*pb.Response, error) {
	keyHash := protocol.Hash(pending.request.GetReceipt().KeyHash)
	pending.work.AddWork(5, protocol.SeekCost)
	identity := protocol.KeyIdentity{Account: pending.account, KeyHash: keyHash, TimeUnixMs: pending.request.GetReceipt().KeyTimeUnixMs}
	rowKey, err := execution.FindKeyRow(r.node.Chain, tip.Version, identity)
	if err != nil {
		return nil, err
	}
	if rowKey == nil {
		return nil, protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_NOT_FOUND, "round=%d holds no key_hash=%s of account=%s", tip.Round, keyHash, pending.account)
	}
	proof, err := tip.Version.Prove(protocol.NewPointRange(rowKey), 1, protocol.MaxPageBytes)
	return &pb.Response{Round: tip.Round, RoundProof: tip.Proof, Kind: &pb.Response_KeyRow{KeyRow: proof}}, err
}
