package comet

import (
	"context"
	"fmt"

	cometstate "github.com/cometbft/cometbft/state"
)

// replayAndCorrect replays the blocks that the application lacks. If its root after the last one
// differs from the stored hash, a binary with other rules has executed that block. No stored block
// confirms the hash, so the root replaces it. A difference at any earlier block remains an error.
func (e *Engine) replayAndCorrect(ctx context.Context) (state cometstate.State, err error) {
	replay := func() (err error) {
		state, err = e.replayBlocks(ctx)
		return err
	}
	replayErr := e.recoverPanic(replay)
	if replayErr == nil || e.adapter.getFailure() != nil {
		return state, replayErr
	}
	stored := e.options.Store
	if state, err = stored.states.Load(); err != nil {
		return state, err
	}
	height, root := e.options.Application.GetLatestState()
	isAtLastBlock := int64(height) == state.LastBlockHeight && int64(height) == stored.blocks.Height()
	if !isAtLastBlock || root.Equal(state.AppHash) {
		return state, replayErr
	}
	e.options.Logger.Warn("another binary executed the last block under other rules: replacing its result",
		"height", height, "stored_app_hash", fmt.Sprintf("%x", state.AppHash), "app_hash", root)
	state.AppHash = root[:]
	if err := stored.states.Save(state); err != nil {
		return state, err
	}
	err = e.recoverPanic(replay)
	return state, err
}
