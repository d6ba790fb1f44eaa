package follower

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/compute/state"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// A round is unproved if the validators pruned its block before any host had stored it. The ledger's
// state still holds the runtime's newest header, whose parent hashes authenticate the earlier ones. So
// hosts can apply such a round, although nobody can prove its outcomes to a client.

const (
	maxUnprovedRounds = state.MaxUnprovedRounds
	// headerRecoveryInterval limits the attempts, each of which may execute that many rounds.
	headerRecoveryInterval = 2 * time.Second
)

// buildPlaceholderProof returns what the round log holds in place of an unproved round's proof: the
// header without a Merkle path, and a block whose state shows that the round is finalized.
func buildPlaceholderProof(header *pb.RoundHeader, block *pb.SignedBlock) *pb.RoundProof {
	transaction := &pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Commitment{Commitment: &pb.Commitment{Header: header}}}
	return &pb.RoundProof{Block: block, Commitment: &pb.IncludedCommitment{LedgerTransaction: protocol.Marshal(transaction)}}
}

// IsPlaceholderProof reports whether proof stands for one that exists nowhere, and so proves nothing to a client.
func IsPlaceholderProof(proof *pb.RoundProof) bool {
	return roundlog.IsPlaceholder(proof)
}

// recoverHeaders gives the Replica the headers from the applied round to the ledger's tip. The Replica
// then finds their batches itself.
func (w *lagWatcher) recoverHeaders() error {
	tip := w.Replica.GetProgress().LedgerTip
	applied := w.Replica.AcquireTip()
	defer applied.Release()
	if tip.GetRound() <= applied.Round {
		return nil
	}
	if tip.GetRound() > applied.Round+maxUnprovedRounds {
		return w.checkNextRound(applied.Round + 1)
	}
	later := w.fetcher.fetchAncestors(w.ctx, tip.Header, applied.Round+1)
	earlier, err := w.deriveHeaders(applied.RoundState, later[0])
	if err != nil {
		return err
	}
	for _, header := range slices.Concat(earlier, later) {
		proof, err := w.findProof(header, tip.Block)
		if err != nil {
			return err
		}
		w.deliverRounds(ledgerclient.Round{Header: header, Proof: proof})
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
		w.deliverRounds(ledgerclient.Round{Header: rounds[0].Data.Header, Proof: rounds[0].Proof})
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
	proven, err := w.Ledger.FetchRounds(ctx, w.Runtime, number, 1)
	if errors.Is(err, ledgerclient.ErrRoundUnavailable) {
		w.Logger.Warn("recovering a round whose block is pruned; it has no receipts until its proof is found", "round", number)
		return buildPlaceholderProof(header, tipBlock), nil
	}
	if err != nil {
		return nil, err
	}
	return proven[0].Proof, nil
}

// requestProvableRound asks for an empty round while the tip is unproved, since no read can be
// proved until then.
func (f *Follower) requestProvableRound() error {
	tip := f.getTip()
	if !IsPlaceholderProof(tip.Proof) {
		return nil
	}
	return f.requestEmptyRound(tip.Header.Input.TimeUnixMs)
}

// requestEmptyRound submits a transaction that has expired with the tip, and so executes nothing.
func (f *Follower) requestEmptyRound(tipUnixMs int64) error {
	key := protocol.GeneratePrivateKey()
	body := &pb.TransactionBody{
		Runtime: f.Runtime, Account: key.PublicBytes(), Nonce: make([]byte, protocol.NonceSize),
		ExpiryUnixMs: tipUnixMs,
	}
	rand.Read(body.Nonce)
	transaction, err := f.Chain.DecodeTransaction(f.Runtime, f.Chain.SignMessage(key, protocol.DomainTransaction, body))
	if err != nil {
		return err
	}
	return f.Replica.RequestRound(transaction)
}
