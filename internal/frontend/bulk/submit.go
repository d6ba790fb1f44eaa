package bulk

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/frontend/idempotency"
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
		if err := r.checkFileVersion(); err != nil {
			return err
		}
		err := r.runPass(ctx, reportedLine+1, func(result Result) error {
			reportedLine = result.Line
			progressTime = time.Now()
			return report(result)
		})
		if err == nil {
			return r.checkFileVersion()
		}
		if !errors.Is(err, client.ErrAttemptExpired) || time.Since(progressTime) > r.config.CallTimeout {
			return err
		}
	}
}

func (r *Run) checkFileVersion() error {
	// A file that is moved away during its last pass has still been read whole.
	if version, err := r.file.readVersion(); err == nil && version != r.summary.version {
		return fmt.Errorf("%s was written during its submission", r.config.Path)
	}
	return nil
}
