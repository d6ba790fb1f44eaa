package mirror

import (
	"maps"
	"slices"

	"github.com/maren-ledger/maren/client"
)

// encodedBatch is the net effect of a batch with at least one set.
type encodedBatch struct {
	cursor client.ChangeCursor
	// time is that of the cursor's round.
	time any
	// No key is in two of these.
	deletedKeys, writtenRows, snapshotRows []row
	versions                               []row
	changeCount                            int
	// inexactCount counts the values that need "value_bytes".
	inexactCount int
}

func (t *tables) encodeBatch(batch *client.ChangeBatch) *encodedBatch {
	encoded := &encodedBatch{cursor: batch.Cursor}
	recordsVersions := t.state.hasHistory && t.state.cursor.IsComplete()
	// A nil row is a deletion.
	newestRows := map[string]row{}
	for _, set := range batch.Sets {
		encoded.time = t.encodeTime(set.Time)
		encoded.changeCount += len(set.Changes)
		for _, change := range set.Changes {
			key := formatKey(change.Key)
			entry := row{key, nil, nil}
			if !change.Deleted {
				if entry[1], entry[2] = encodeValue(change.Value); entry[2] != nil {
					encoded.inexactCount++
				}
			}
			if recordsVersions {
				encoded.versions = append(encoded.versions, row{entry[0], entry[1], entry[2], change.Deleted, int64(set.Round), encoded.time})
			}
			switch {
			case set.IsSnapshot:
				encoded.snapshotRows = append(encoded.snapshotRows, entry)
			case change.Deleted:
				newestRows[key] = nil
			default:
				newestRows[key] = entry
			}
		}
	}
	// In the order of the keys, consecutive writes share the index's pages.
	for _, key := range slices.Sorted(maps.Keys(newestRows)) {
		if entry := newestRows[key]; entry == nil {
			encoded.deletedKeys = append(encoded.deletedKeys, row{key})
		} else {
			encoded.writtenRows = append(encoded.writtenRows, entry)
		}
	}
	return encoded
}
