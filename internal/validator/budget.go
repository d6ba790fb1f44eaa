package validator

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/maren-ledger/maren/protocol"
)

// budgetBurstSeconds covers the backlog of a pause, and the largest single feed message or transaction.
const budgetBurstSeconds = 2

// operatorBudget bounds the work that all streams of all nodes of one operator cause together.
type operatorBudget struct {
	feeds                    *semaphore.Weighted
	feedWork, submissionWork *rate.Limiter
}

// submissionUnitBytes of a transaction hold about one signature.
const submissionUnitBytes = 128

// waitForSubmission delays the caller's stream, so that an excess overflows the sender's queue.
func (b *operatorBudget) waitForSubmission(ctx context.Context, transaction []byte) error {
	return b.submissionWork.WaitN(ctx, 1+len(transaction)/submissionUnitBytes)
}

// operatorBudgets is safe for concurrent use. The zero value is ready for use.
type operatorBudgets struct {
	mutex      sync.Mutex
	byOperator map[string]*operatorBudget
}

// getBudget forgets the operators that have left registry whenever it adds one.
func (b *operatorBudgets) getBudget(registry *protocol.Registry, operator string) *operatorBudget {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if budget := b.byOperator[operator]; budget != nil {
		return budget
	}
	budgets := map[string]*operatorBudget{operator: {
		feeds:          semaphore.NewWeighted(protocol.MaxFeedsPerOperator),
		feedWork:       rate.NewLimiter(protocol.MaxFeedWorkRate, budgetBurstSeconds*protocol.MaxFeedWorkRate),
		submissionWork: rate.NewLimiter(protocol.MaxSubmissionWorkRate, budgetBurstSeconds*protocol.MaxSubmissionWorkRate),
	}}
	for name, budget := range b.byOperator {
		if registry.Operators[name] != nil {
			budgets[name] = budget
		}
	}
	b.byOperator = budgets
	return budgets[operator]
}
