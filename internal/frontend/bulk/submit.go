package bulk

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/frontend/idempotency"
	"github.com/maren-ledger/maren/protocol"
)

// Result is the outcome of one line.
type Result struct {
	Line int `json:"line"`
	// Outcome is nil if Unknown is set, or if the line's idempotency_key belongs to another call.
	*idempotency.Outcome
	// Error is the outcome's error code, or protocol.ErrorKeyConflict.
	Error string `json:"error,omitempty"`
	// Unknown says why no run can learn whether the line has executed. It can no longer execute.
	Unknown string `json:"unknown,omitempty"`
}

// SubmitCalls passes the results to report in line order. It stops at the first line that gets no
// verified outcome, unless no later run could get one either. A rejected call has an outcome.
func (r *Run) SubmitCalls(ctx context.Context, report func(Result) error) error {
	reportedLine := 0
	progressTime := time.Now()
	for {
		if err := r.file.source.checkVersion(); err != nil {
			return err
		}
		err := r.runPass(ctx, reportedLine+1, func(result Result) error {
			reportedLine = result.Line
			progressTime = time.Now()
			return report(result)
		})
		if err == nil {
			// Lines that were appended meanwhile have no outcome.
			err := errors.Join(r.recordCompletion(), r.forgetTimedKeys(ctx), r.file.source.checkVersion())
			r.eraseCalls(ctx)
			return err
		}
		if !errors.Is(err, client.ErrAttemptExpired) || time.Since(progressTime) > r.config.CallTimeout {
			return err
		}
	}
}

// recordCompletion marks the file as finished, and with Resume also the earlier versions that it corrects.
func (r *Run) recordCompletion() error {
	r.record.Unfinished = slices.DeleteFunc(r.record.Unfinished, func(file unfinishedFile) bool {
		return file.Digest == r.summary.digest || r.config.Mode == Resume && file.Path == r.absolutePath
	})
	return r.state.writeRuns()
}

// forgetTimedKeys bounds a directory that serves one file after another. The outcomes of the present file stay,
// and so do those that an unfinished run may still need.
func (r *Run) forgetTimedKeys(ctx context.Context) error {
	isInFile := func(callHash []byte) bool {
		return len(callHash) == protocol.HashSize && countOccurrences(r.summary.keyedHashes, computeLineHash(protocol.Hash(callHash))) > 0
	}
	return r.state.executor.ForgetTimedKeys(ctx, time.Now().Add(-unfinishedRunRetention), 0, isInFile)
}

// eraseCalls follows the last outcome, since no process may open the directory again. A failure changes no outcome.
func (r *Run) eraseCalls(ctx context.Context) {
	if err := r.state.executor.EraseAllCalls(ctx); err != nil && ctx.Err() == nil {
		r.config.Warn("the state directory may still hold calls and results; submit the file again to erase them: " + err.Error())
	}
}
