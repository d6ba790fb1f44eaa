package execution

import (
	"github.com/maren-ledger/maren/internal/reuse"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/protocol"
)

var expiryTables reuse.Pool[keyTable[int64]]

// selectDueTransactions drops repeated transactions, those that must not execute at the given time, and
// those whose predecessor is neither executed in state nor due before them.
//
// A due predecessor has executed already, or gets its outcome before the round reaches a limit, or else
// the round ends before its successor too. So the selection does not depend on any execution, and a
// sequence whose keys differ still executes in parallel.
func selectDueTransactions(
	state store.Reader, timeUnixMs int64, transactions []*protocol.Transaction,
) ([]*protocol.Transaction, error) {
	// A loop that does nothing else lets the processor overlap the cache misses of consecutive transactions.
	timely := make([]*protocol.Transaction, 0, len(transactions))
	for _, transaction := range transactions {
		if lifetimeMs := transaction.Body.ExpiryUnixMs - timeUnixMs; lifetimeMs >= 0 && lifetimeMs <= protocol.MaxTransactionLifetime.Milliseconds() {
			timely = append(timely, transaction)
		}
	}
	due := timely[:0]
	dueExpiries := expiryTables.Get()
	dueExpiries.reset(len(timely))
	defer expiryTables.Put(dueExpiries)
	defer dueExpiries.reset(0)
	for _, transaction := range timely {
		predecessor := transaction.Body.Predecessor
		if predecessor != nil && dueExpiries.getValue(predecessor.TransactionId) != predecessor.ExpiryUnixMs {
			key := protocol.EncodeExecutedKey(predecessor.ExpiryUnixMs, protocol.Hash(predecessor.TransactionId))
			_, isExecuted, err := state.Get(key)
			if err != nil {
				return nil, err
			}
			if !isExecuted {
				continue
			}
		}
		if entry, isNew := dueExpiries.openEntry(transaction.ID[:]); isNew {
			due, entry.value = append(due, transaction), transaction.Body.ExpiryUnixMs
		}
	}
	return due, nil
}
