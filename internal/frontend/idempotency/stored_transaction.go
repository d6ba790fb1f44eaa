package idempotency

import (
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// DecodeStoredTransaction returns the transaction of a Pending call. That of another call under the same key
// may be for another runtime.
func (a *Attempt) DecodeStoredTransaction() (*protocol.Transaction, error) {
	body := &pb.TransactionBody{}
	if err := protocol.Unmarshal(a.record.Transaction.GetBody(), body); err != nil {
		return nil, err
	}
	return a.executor.client.LightClient().Chain().DecodeTransaction(body.Runtime, a.record.Transaction)
}
