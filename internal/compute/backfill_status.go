package compute

import (
	"sync/atomic"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// backfillState tells which receipts within the retention the round log lacks.
type backfillState int32

const (
	// backfillPending means that a host may hold some of them.
	backfillPending backfillState = iota
	// backfillSuspended means that every host has denied holding them. They are expected back, because the
	// node is an archive or a former host is excluded.
	backfillSuspended
	// backfillExhausted means that every host has denied holding them, or that only proofs are missing.
	backfillExhausted
	// backfillComplete means that none is missing.
	backfillComplete
)

// backfillStatus describes the receipts that a sync has skipped, or whose proofs are missing.
type backfillStatus struct {
	state atomic.Int32
	// missingRound is the newest round that is still to be fetched, or 0.
	missingRound atomic.Uint64
	// placeholderRound is the newest round that the replica has applied with a placeholder, and
	// checkedRound the newest such round that state accounts for.
	placeholderRound, checkedRound atomic.Uint64
	// isSalvaged is set once the round log holds all that can be read from the damaged logs.
	isSalvaged atomic.Bool
}

func (s *backfillStatus) getState() backfillState {
	if s.checkedRound.Load() != s.placeholderRound.Load() {
		return backfillPending
	}
	return backfillState(s.state.Load())
}

func (s *backfillStatus) setState(state backfillState) { s.state.Store(int32(state)) }

// isPending reports whether the node may lack receipts that it can get. It is not ready until then,
// so that an operator who replaces one host after another loses none.
func (s *backfillStatus) isPending() bool { return s.getState() == backfillPending }

func (s *backfillStatus) hasAllRounds() bool { return s.getState() == backfillComplete }

// expectsRounds reports whether a receipt that the node lacks may lie in a gap that can still be filled.
func (s *backfillStatus) expectsRounds() bool { return s.getState() <= backfillSuspended }

// refuseMissingReceipt is retryable while the receipt may lie in a gap or in a round that the node cannot
// apply, so that the client asks another node.
func (r *replica) refuseMissingReceipt(tip *snapshot, transactionID []byte, account protocol.PublicKey, hadGaps bool) error {
	code := pb.RefusalCode_REFUSAL_CODE_NOT_FOUND
	if r.isStalled(tip.round) {
		code = pb.RefusalCode_REFUSAL_CODE_BEHIND
	} else if hadGaps {
		code = pb.RefusalCode_REFUSAL_CODE_PRUNED
	}
	return protocol.Refusef(code, "node=%s holds no receipt of transaction_id=%x that account=%s may read", r.node.name, transactionID, account)
}
