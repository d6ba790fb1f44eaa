package validator

import "sync/atomic"

// blockTrigger ends CometBFT's wait for the next empty block.
type blockTrigger struct {
	signals chan struct{}
	// remainingBlocks counts down from a transaction's arrival, so that one which no block can
	// include yet does not cause blocks for ever.
	remainingBlocks atomic.Int64
}

func newBlockTrigger() *blockTrigger { return &blockTrigger{signals: make(chan struct{}, 1)} }

// TxsAvailable is what consensus.State needs of a mempool.
func (t *blockTrigger) TxsAvailable() <-chan struct{} { return t.signals }

func (t *blockTrigger) observeTransaction() {
	t.remainingBlocks.Store(2)
	sendSignal(t.signals)
}

// observeCommit repeats the signal, which CometBFT ignores once a height's proposal is due.
func (t *blockTrigger) observeCommit(needsBlock bool, pooledCount int) {
	if t.remainingBlocks.Add(-1) >= 0 && pooledCount > 0 || needsBlock {
		sendSignal(t.signals)
	}
}
