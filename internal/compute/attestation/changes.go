package attestation

import (
	"bytes"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// writeOverheadBytes approximates the memory of a decoded write without its key and value.
const writeOverheadBytes = 120

// changeIndex holds the application's writes of a round. They ascend by key, so a reader finds those of its ranges by bisection.
type changeIndex struct {
	header *pb.RoundHeader
	// hasChanges is false for a round of an earlier engine version.
	hasChanges bool
	writes     []*pb.Write
	sizeBytes  int
}

func (x *changeIndex) estimateMemoryBytes() int {
	return x.sizeBytes + len(x.writes)*writeOverheadBytes
}

// loadChangeIndex charges the evaluation that builds the index.
func (e *evaluation) loadChangeIndex(round uint64) (*changeIndex, error) {
	return loadIndex(e, "changes", round, func() (*changeIndex, error) {
		header, part, err := e.round.LoadChanges(round)
		if err != nil {
			return nil, err
		}
		// The part may refer to a whole write log, which the cache must not keep.
		decoded, err := store.DecodeWriteLog(bytes.Clone(part.GetEncoded()))
		index := &changeIndex{header: header, hasChanges: part != nil, writes: decoded.GetWrites(), sizeBytes: len(part.GetEncoded())}
		e.cost += protocol.MessageCost + time.Duration(len(index.writes))*protocol.RowCost + time.Duration(index.sizeBytes)*protocol.ByteCost
		return index, err
	})
}

// selectWrites takes ranges of store keys.
func (x *changeIndex) selectWrites(ranges []protocol.KeyRange) (selected []*pb.Write) {
	findKey := func(key []byte) int {
		index, _ := slices.BinarySearchFunc(x.writes, key, func(write *pb.Write, key []byte) int { return bytes.Compare(write.Key, key) })
		return index
	}
	for _, keys := range ranges {
		selected = append(selected, x.writes[findKey(keys.Start):findKey(keys.End)]...)
	}
	return selected
}

// readChanges covers only the key ranges of the roles. A write log has no earlier values, so it cannot show
// that a row which was readable by its value has been deleted or has left the scope.
func (e *evaluation) readChanges(chain *protocol.Chain, request *pb.ChangesRequest) (err error) {
	changes := &pb.ScopedChanges{}
	e.answer.Changes = changes
	ranges := []protocol.KeyRange{{}}
	if !e.scopes.CanReadEverything(e.roles) {
		ranges = e.scopes.ListKeyRanges(e.roles)
		changes.ScopeHash = hashRanges(chain, ranges)
	}
	for index, keys := range ranges {
		ranges[index] = protocol.EncodeApplicationRange(keys)
	}
	e.cost += time.Duration(len(e.roles)) * protocol.SeekCost
	var roundCount, scannedBytes, writeCount int
	changes.Page, changes.IsFull, err = chain.BuildChangePage(request, e.round.GetHeader().Input.Round, func(number uint64) (*pb.RoundData, error) {
		if roundCount++; roundCount > protocol.MaxEventRounds || scannedBytes >= protocol.MaxRoundDataBytes {
			return nil, nil
		}
		index, err := e.loadChangeIndex(number)
		if err != nil || !index.hasChanges {
			return &pb.RoundData{}, err
		}
		writes := index.selectWrites(ranges)
		// The salt would let the account test guesses of the other writes.
		part := &pb.ApplicationWrites{Encoded: protocol.Marshal(&pb.WriteLog{Writes: writes})}
		scannedBytes, writeCount = scannedBytes+index.sizeBytes, writeCount+len(writes)
		e.cost += time.Duration(1+len(ranges)+len(writes))*protocol.ElementCost + time.Duration(len(part.Encoded))*protocol.ByteCost
		return &pb.RoundData{Header: index.header, ApplicationWrites: part}, nil
	})
	if err != nil || changes.IsFull {
		return err
	}
	if request.SnapshotStart == nil {
		e.isIdle = writeCount == 0
		return nil
	}
	return e.readSnapshotRows(ranges, protocol.EncodeApplicationKey(request.SnapshotStart))
}

func hashRanges(chain *protocol.Chain, ranges []protocol.KeyRange) []byte {
	bounds := &pb.RangeProof{}
	for _, keys := range ranges {
		bounds.Rows = append(bounds.Rows, &pb.Row{Key: keys.Start, Value: keys.End})
	}
	hash := chain.Hash(protocol.DomainChangeScope, protocol.Marshal(bounds))
	return hash[:]
}

// readSnapshotRows takes store keys.
func (e *evaluation) readSnapshotRows(ranges []protocol.KeyRange, start []byte) error {
	changes, page := e.answer.Changes, &pb.RangeProof{}
	changes.Page.Rows, changes.EndsSnapshot = page, true
	sizeBytes := 0
	for _, keys := range ranges {
		if bytes.Compare(keys.Start, start) < 0 {
			keys.Start = start
		}
		if keys.IsEmpty() {
			continue
		}
		e.cost += protocol.SeekCost
		err := e.round.GetState().Scan(keys, func(key, value []byte) bool {
			if changes.EndsSnapshot = len(page.Rows) < protocol.MaxSnapshotRows && sizeBytes < protocol.MaxPageBytes; changes.EndsSnapshot {
				e.cost += protocol.RowCost
				sizeBytes += len(key) + len(value)
				page.Rows = append(page.Rows, &pb.Row{Key: key, Value: value})
			}
			return changes.EndsSnapshot
		})
		if err != nil || !changes.EndsSnapshot {
			return err
		}
	}
	return nil
}
