package comet

import (
	"encoding/hex"
	"log/slog"

	cometstate "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	"golang.org/x/time/rate"
)

// evidenceLog replaces CometBFT's evidence pool, since the ledger does not penalize validators. With
// that pool, a block's validity depends on the evidence that a validator happens to hold, and CometBFT
// fails for good on a committed block that it finds invalid. The genesis allows no evidence in blocks.
type evidenceLog struct {
	cometstate.EmptyEvidencePool
	logger *slog.Logger
	// lineRates has a limiter for each offender's address, so that one cannot hide another. Consensus
	// reports only the votes of its validators, on its own goroutine.
	lineRates map[string]*rate.Limiter
}

func newEvidenceLog(logger *slog.Logger) evidenceLog {
	return evidenceLog{logger: logger, lineRates: map[string]*rate.Limiter{}}
}

// ReportConflictingVotes logs both signed votes, with which members can justify a removal.
func (l evidenceLog) ReportConflictingVotes(first, second *types.Vote) {
	address := string(first.ValidatorAddress)
	if l.lineRates[address] == nil {
		l.lineRates[address] = newLineLimiter()
	}
	if !l.lineRates[address].Allow() {
		return
	}
	encodeVote := func(vote *types.Vote) string {
		encoded, _ := vote.ToProto().Marshal() // Verifying the signature has encoded the same fields.
		return hex.EncodeToString(encoded)
	}
	l.logger.Error("validator signed conflicting votes", "validator_address", first.ValidatorAddress.String(), "height", first.Height,
		"first_vote", encodeVote(first), "second_vote", encodeVote(second))
}
