package validator

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/validator/cometblock"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// The archive's keys. Each starts with the version of its format.
const (
	roundPrefix     = "1/round/"     // runtime, "/" and round: the height of the block that finalized it
	changePrefix    = "1/change/"    // height: ValidatorSetChange
	signingStateKey = "1/signing"    // signingState in JSON
	blockPrefix     = "1/block/"     // CometBFT's block store
	consensusPrefix = "1/consensus/" // CometBFT's state store
	walPrefix       = "1/wal/"       // the rows of consensusWAL
)

// archive holds what a validator stores apart from the ledger state.
type archive struct{ *pebble.DB }

func encodeKey(prefix string, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(prefix), number)
}

func (a archive) indexRounds(height uint64, rounds []ledger.FinalizedRound) (err error) {
	batch := a.NewBatch()
	for _, round := range rounds {
		input := round.Header.Input
		err = errors.Join(err, batch.Set(encodeKey(roundPrefix+input.Runtime+"/", input.Round), encodeKey("", height), nil))
	}
	return errors.Join(err, batch.Commit(pebble.NoSync), batch.Close())
}

// findRoundHeight returns 0 for a round that is not in the index.
func (a archive) findRoundHeight(runtime string, round uint64) (uint64, error) {
	value, closer, err := a.Get(encodeKey(roundPrefix+runtime+"/", round))
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return binary.BigEndian.Uint64(value), closer.Close()
}

func (a archive) saveValidatorSetChange(change *pb.ValidatorSetChange) error {
	return a.Set(encodeKey(changePrefix, change.Block.Header.Height), protocol.Marshal(change), pebble.Sync)
}

// listValidatorSetChanges returns about one page of changes from minHeight on.
func (a archive) listValidatorSetChanges(minHeight uint64) (changes []*pb.ValidatorSetChange, err error) {
	rows, err := a.NewIter(&pebble.IterOptions{LowerBound: encodeKey(changePrefix, minHeight), UpperBound: protocol.NewPrefixRange([]byte(changePrefix)).End})
	if err != nil {
		return nil, err
	}
	for sizeBytes, found := 0, rows.First(); found && sizeBytes < protocol.MaxPageBytes && err == nil; found = rows.Next() {
		change := &pb.ValidatorSetChange{}
		err = proto.Unmarshal(rows.Value(), change)
		changes, sizeBytes = append(changes, change), sizeBytes+len(rows.Value())
	}
	return changes, errors.Join(err, rows.Close())
}

func (e *consensusEngine) loadSignedBlock(height uint64) (*pb.SignedBlock, *types.Commit, error) {
	meta, commit := e.blocks.LoadBlockMeta(int64(height)), e.blocks.LoadSeenCommit(int64(height))
	if meta == nil || commit == nil {
		return nil, nil, fmt.Errorf("block store lacks height=%d", height)
	}
	signed, err := cometblock.BuildSignedBlock(&meta.Header, commit)
	return signed, commit, err
}

// loadCommitments returns nil if the block is not stored.
func (e *consensusEngine) loadCommitments(height uint64) (*blockCommitments, error) {
	block := e.blocks.LoadBlock(int64(height))
	if block == nil {
		return nil, nil
	}
	signed, _, err := e.loadSignedBlock(height)
	var rounds []ledger.FinalizedRound
	for index, encoded := range block.Txs {
		transaction := &pb.LedgerTransaction{}
		if err = errors.Join(err, proto.Unmarshal(encoded, transaction)); transaction.GetCommitment() == nil {
			break
		}
		rounds = append(rounds, ledger.FinalizedRound{Header: transaction.GetCommitment().Header, TransactionIndex: index})
	}
	return newBlockCommitments(signed, block.Txs.ToSliceOfBytes(), rounds), err
}
