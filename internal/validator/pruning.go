package validator

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/maren-ledger/maren/protocol"
)

// Pruning runs on the consensus thread and may flush the state, so it handles many blocks at once.
const (
	blockPruningStep = 64
	indexPruningStep = 16 * blockPruningStep
)

// pruneHistory returns the height below which CometBFT may delete blocks, or 0. It keeps every
// block that a replay after a power loss needs.
func (v *validator) pruneHistory(height uint64) (retainHeight uint64, err error) {
	retainedBlocks := v.directory.Config.Validator.RetainedBlocks
	if height%blockPruningStep != 0 || height <= retainedBlocks {
		return 0, nil
	}
	retainHeight = height - retainedBlocks
	if v.state.GetDurableNumber() < retainHeight {
		err = v.state.Flush()
	}
	if err == nil && height%indexPruningStep == 0 {
		err = v.archive.pruneRounds(retainHeight)
	}
	return retainHeight, err
}

// pruneRounds deletes the index entries of the rounds below retainHeight, as one range per runtime.
func (a archive) pruneRounds(retainHeight uint64) error {
	rows, err := a.NewIter(&pebble.IterOptions{LowerBound: []byte(roundPrefix), UpperBound: protocol.NewPrefixRange([]byte(roundPrefix)).End})
	if err != nil {
		return err
	}
	for found := rows.First(); found && err == nil; {
		runtimeKeys := protocol.NewPrefixRange(bytes.Clone(rows.Key()[:len(rows.Key())-8]))
		for rows.Valid() && runtimeKeys.Contains(rows.Key()) && binary.BigEndian.Uint64(rows.Value()) < retainHeight {
			rows.Next()
		}
		end := runtimeKeys.End
		if rows.Valid() && runtimeKeys.Contains(rows.Key()) {
			end = rows.Key()
		}
		err = a.DeleteRange(runtimeKeys.Start, end, pebble.NoSync)
		found = rows.SeekGE(runtimeKeys.End)
	}
	return errors.Join(err, rows.Close())
}
