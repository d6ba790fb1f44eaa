package round

import (
	"bytes"
	"fmt"

	"github.com/maren-ledger/maren/internal/compute/round/txpool"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// recordTip takes an adopted view.
func (w *window) recordTip(view LedgerView) {
	tipRound := view.Tip.GetInput().GetRound()
	w.finalizedRound = max(w.finalizedRound, tipRound)
	if !w.hasVerifiedTip && len(view.Nonce) > 0 && bytes.Equal(view.Nonce, w.StartupNonce) {
		w.verifiedTip = tipRound
		w.hasVerifiedTip = true
	}
}

// recordFinalized returns nil unless the proof is the first one of a round in the window.
func (w *window) recordFinalized(header *pb.RoundHeader, proof *pb.RoundProof) *round {
	w.finalizedRound = max(w.finalizedRound, header.Input.Round)
	round := w.openRound(header.Input.Round)
	if round == nil || round.finalized != nil {
		return nil
	}
	round.finalized = w.openResult(round, header)
	round.proof = proof
	if !round.finalized.isCertified() {
		w.markCertified(round.finalized)
	}
	return round
}

// checkOwnExecution halts the Machine if a header that it computed contradicts a finalized one.
func (w *window) checkOwnExecution(own *pb.RoundHeader) {
	if finalized := w.findContradictedHeader(own); finalized != nil {
		w.haltRuntime(fmt.Errorf("runtime=%s round=%d: own execution gave state_root=%x outcomes_root=%x, "+
			"but state_root=%x outcomes_root=%x is finalized",
			w.Runtime, own.Input.Round, own.Output.StateRoot, own.Output.OutcomesRoot,
			finalized.Output.StateRoot, finalized.Output.OutcomesRoot))
	}
}

// findApplicableResult returns the branch's first result if it is finalized and its state exists, or else nil.
func (w *window) findApplicableResult() *result {
	if len(w.branch) == 0 || w.branch[0].getRound() > w.finalizedRound || !w.branch[0].hasState && !w.branch[0].isMerged {
		return nil
	}
	return w.branch[0]
}

// applyResult takes the result of findApplicableResult, and what the pool has to report with it.
func (w *window) applyResult(finalized *result, expired []*protocol.Transaction, admissions txpool.AdmissionTimes) {
	round := w.rounds[finalized.getRound()]
	w.emitAction(Finalize{
		State:      finalized.state,
		IsMerged:   !finalized.hasState,
		Data:       finalized.data,
		Proof:      round.proof,
		Outcomes:   finalized.outcomes,
		Expired:    expired,
		Admissions: admissions,
	})
	w.applied, w.appliedAt = finalized, w.now
	w.branch = w.branch[1:]
	w.recentHeaders[finalized.getRound()%protocol.EvidenceWindowRounds] = finalized.header
	w.dropEntries(round, func(*pb.RoundInput) bool { return true })
	delete(w.rounds, finalized.getRound())
}

func (w *window) isAppliedRoundFull() bool { return w.applied.header.GetOutput().GetFull() }

// decodeOutcomes sets the outcomes of a result that has data.
func (w *window) decodeOutcomes(decoded *result) (err error) {
	if decoded.outcomes != nil {
		return nil
	}
	if decoded.outcomes, err = protocol.SummarizeOutcomes(decoded.data.Outcomes); err != nil {
		return fmt.Errorf("runtime=%s round=%d: %w", w.Runtime, decoded.getRound(), err)
	}
	return nil
}

// findContradictedHeader returns the finalized header with the same input as header and another
// output, or nil.
func (w *window) findContradictedHeader(header *pb.RoundHeader) *pb.RoundHeader {
	number := header.Input.Round
	finalized := w.recentHeaders[number%protocol.EvidenceWindowRounds]
	if round := w.rounds[number]; round != nil && round.finalized != nil {
		finalized = round.finalized.header
	}
	if finalized.GetInput().GetRound() != number ||
		w.Chain.HashOutput(finalized.Output) == w.Chain.HashOutput(header.Output) ||
		w.Chain.HashInput(finalized.Input) != w.Chain.HashInput(header.Input) {
		return nil
	}
	return finalized
}

func (w *window) isSynced() bool {
	return w.hasVerifiedTip && w.applied.getRound() >= w.verifiedTip && !w.halted
}
