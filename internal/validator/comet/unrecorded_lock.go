package comet

// unknownBlockHash stands for the block of a lock that may exist but has no record.
const unknownBlockHash = "unknown"

// isReleasedBy takes the block hash of a later round's quorum of prevotes, which is empty for nil.
func (l blockLock) isReleasedBy(blockHash []byte) bool {
	if string(l.BlockHash) == unknownBlockHash {
		return len(blockHash) == 0
	}
	return string(blockHash) != string(l.BlockHash)
}

// assumeUnrecordedLock forbids all prevotes of the open height if the first release may have left its
// lock in neither the signing state nor the log. The validator still precommits, and follows the chain.
func (e *Engine) assumeUnrecordedLock() error {
	signer, committedHeight := e.options.Signer, e.log.getCommittedHeight()
	signer.mutex.Lock()
	defer signer.mutex.Unlock()
	state := signer.state
	if state == nil || state.RecordsLock || state.Lock != nil || state.Height != committedHeight+1 || state.Round == 0 || len(state.Message) == 0 {
		return nil
	}
	if _, _, err := e.log.SearchForEndHeight(committedHeight, nil); err != nil || e.log.flushedBytes < e.log.maxHeightBytes {
		return err
	}
	e.options.Logger.Warn("an earlier release may have lost this validator's lock: no prevote is signed in this height", "height", state.Height)
	state.Lock = &blockLock{Round: state.Round - 1, BlockHash: []byte(unknownBlockHash)}
	return nil
}
