package validator

import "sync/atomic"

// blockTrigger decides whether the next block waits for the idle interval.
type blockTrigger struct {
	// remainingBlocks counts down from a transaction's arrival, so that one which no block can
	// include yet does not cause blocks for ever.
	remainingBlocks atomic.Int64
	isStateSettled  atomic.Bool
}

func (t *blockTrigger) hasWork() bool {
	return t.remainingBlocks.Load() > 0 || !t.isStateSettled.Load()
}

func (t *blockTrigger) observeTransaction() { t.remainingBlocks.Store(2) }

// observeCommit takes whether the ledger counts blocks, or has writes that the next block will prove.
func (t *blockTrigger) observeCommit(needsBlock bool) {
	t.remainingBlocks.Add(-1)
	t.isStateSettled.Store(!needsBlock)
}
