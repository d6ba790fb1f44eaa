package execution

import (
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/protocol"
)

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
	dueExpiries := make(map[protocol.Hash]int64, len(timely))
	for _, transaction := range timely {
		if _, isRepeated := dueExpiries[transaction.ID]; isRepeated {
			continue
		}
		predecessor := transaction.Body.Predecessor
		if predecessor != nil && dueExpiries[protocol.Hash(predecessor.TransactionId)] != predecessor.ExpiryUnixMs {
			key := protocol.EncodeExecutedKey(predecessor.ExpiryUnixMs, protocol.Hash(predecessor.TransactionId))
			_, isExecuted, err := state.Get(key)
			if err != nil {
				return nil, err
			}
			if !isExecuted {
				continue
			}
		}
		due = append(due, transaction)
		dueExpiries[transaction.ID] = transaction.Body.ExpiryUnixMs
	}
	return due, nil
}
