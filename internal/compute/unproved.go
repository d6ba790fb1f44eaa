package compute

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// A round is unproved if the validators pruned its block before any host had stored it. The ledger's
// state still holds the runtime's newest header, whose parent hashes authenticate the earlier ones. So
// hosts can apply such a round, although nobody can prove its outcomes to a client.

const (
	// maxUnprovedRounds is the most by which a node's votes can be ahead of its applied round.
	maxUnprovedRounds = 2 * protocol.MaxFetchRounds
	// headerRecoveryInterval limits the attempts, each of which may execute that many rounds.
	headerRecoveryInterval = 2 * time.Second
)

// buildPlaceholderProof returns what the round log holds in place of an unproved round's proof: the
// header without a Merkle path, and a block whose state shows that the round is finalized.
func buildPlaceholderProof(header *pb.RoundHeader, block *pb.SignedBlock) *pb.RoundProof {
	transaction := &pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Commitment{Commitment: &pb.Commitment{Header: header}}}
	return &pb.RoundProof{Block: block, Commitment: &pb.IncludedCommitment{LedgerTransaction: protocol.Marshal(transaction)}}
}

func isPlaceholderProof(proof *pb.RoundProof) bool {
	return roundlog.IsPlaceholder(proof)
}

// refuseUnprovedRound replaces an answer that no client could verify.
func (r *replica) refuseUnprovedRound(answer *pb.Response) *pb.Response {
	message := fmt.Sprintf("the validators have pruned the block of round=%d", answer.Round)
	// The next round can prove everything but this round's outcomes.
	if answer.GetOutcome() == nil && answer.Round >= r.snapshots.getServedRound() {
		return r.buildRefusal(protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_BEHIND, "%s", message))
	}
	if r.backfill.isPending() {
		return r.buildRefusal(protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_SYNCING, "node=%s may still fetch the proof of round=%d", r.node.name, answer.Round))
	}
	return r.buildRefusal(r.refusePrunedRound(answer.Round, message))
}

// recoverHeaders gives the Machine the headers from the applied round to the ledger's tip. The Machine
// then finds their batches itself.
func (w *lagWatcher) recoverHeaders() error {
	w.mutex.Lock()
	applied := w.tip.retain()
	tip := w.ledgerTip
	w.mutex.Unlock()
	defer applied.release()
	if tip.getRound() <= applied.round {
		return nil
	}
	if tip.getRound() > applied.round+maxUnprovedRounds {
		return w.checkNextRound(applied.round + 1)
	}
	later := w.fetcher.fetchAncestors(w.ctx, tip.header, applied.round+1)
	earlier, err := w.deriveHeaders(applied.heldState, later[0])
	if err != nil {
		return err
	}
	for _, header := range slices.Concat(earlier, later) {
		proof, err := w.findProof(header, tip.block)
		if err != nil {
			return err
		}
		w.recordEvent(func(now time.Time) { w.handleFinalized(now, header, proof) })
		w.readOwnRounds(header.Input.Round, 1)
		if err := w.waitUntilApplied(header.Input.Round); err != nil {
			return fmt.Errorf("round=%d: %w", header.Input.Round, err)
		}
	}
	return nil
}

// checkNextRound fetches the proof of a round whose write log is pruned. Hosts keep it for much longer,
// and it reveals a second chain before a sync replaces the state.
func (w *lagWatcher) checkNextRound(number uint64) error {
	rounds, err := w.fetcher.fetchRounds(w.ctx, number, 1, true)
	if err == nil {
		w.recordEvent(func(now time.Time) { w.handleFinalized(now, rounds[0].Data.Header, rounds[0].Proof) })
	}
	return err
}

// findProof returns a placeholder if neither a host nor a validator delivers a finalized header's proof.
// One that did not answer may hold it, so the gapFiller keeps asking.
func (w *lagWatcher) findProof(header *pb.RoundHeader, tipBlock *pb.SignedBlock) (*pb.RoundProof, error) {
	number := header.Input.Round
	if stored, err := w.fetcher.fetchRounds(w.ctx, number, 1, true); err == nil {
		return stored[0].Proof, nil
	}
	ctx, cancel := context.WithTimeout(w.ctx, fetchTimeout)
	defer cancel()
	proven, err := w.node.ledger.FetchRounds(ctx, w.runtime, number, 1)
	if errors.Is(err, ledgerclient.ErrRoundUnavailable) {
		w.logger.Warn("recovering a round whose block is pruned; it has no receipts until its proof is found", "round", number)
		return buildPlaceholderProof(header, tipBlock), nil
	}
	if err != nil {
		return nil, err
	}
	return proven[0].Proof, nil
}

// requestProvableRound asks for an empty round while the tip is unproved, since no read can be
// proved until then. An expired transaction does that, and executes nothing.
func (r *replica) requestProvableRound() error {
	tip := r.getTip()
	if !isPlaceholderProof(tip.proof) {
		return nil
	}
	key := protocol.GeneratePrivateKey()
	body := &pb.TransactionBody{
		Runtime: r.runtime, Account: key.PublicBytes(), Nonce: make([]byte, protocol.NonceSize),
		ExpiryUnixMs: tip.header.Input.TimeUnixMs,
	}
	rand.Read(body.Nonce)
	transaction, err := r.node.chain.DecodeTransaction(r.runtime, r.node.chain.SignMessage(key, protocol.DomainTransaction, body))
	if err != nil {
		return err
	}
	r.recordEvent(func(now time.Time) {
		if r.machine.Status().PoolTransactions == 0 {
			err = r.machine.AddTransaction(now, round.Admission{Transaction: transaction, FromClient: true})
		}
	})
	return err
}
