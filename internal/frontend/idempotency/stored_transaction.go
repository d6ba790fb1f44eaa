package idempotency

import "github.com/maren-ledger/maren/protocol"

// DecodeStoredTransaction returns the transaction of a Pending call.
func (a *Attempt) DecodeStoredTransaction() (*protocol.Transaction, error) {
	return a.executor.client.LightClient().Chain().DecodeTransaction(a.request.Call.Runtime, a.record.Transaction)
}
