package execution

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func setPredecessor(predecessor *protocol.Transaction) func(*pb.TransactionBody) {
	return func(body *pb.TransactionBody) {
		body.Predecessor = &pb.Predecessor{TransactionId: predecessor.ID[:], ExpiryUnixMs: predecessor.Body.ExpiryUnixMs}
	}
}

func TestTransactionExecutesOnlyAfterItsPredecessor(t *testing.T) {
	r := newBuiltinRuntime(t, "kv")
	r.grantRoles("writer")
	failing := r.newTransaction("increment", "{}")
	second := r.newTransaction("increment", incrementArgs, setPredecessor(failing))
	third := r.newTransaction("increment", incrementArgs, setPredecessor(second))
	wrongExpiry := r.newTransaction("increment", incrementArgs, setPredecessor(failing),
		func(body *pb.TransactionBody) { body.Predecessor.ExpiryUnixMs++ })
	require.Empty(t, r.executeRound(second, third))
	require.Equal(t, []string{"invalid_args", `{"value":1}`}, r.executeRound(third, second, failing, wrongExpiry, second))
	require.Equal(t, []string{`{"value":2}`}, r.executeRound(third, wrongExpiry))

	expired := r.newExpiringTransaction(-1)
	require.Empty(t, r.executeRound(expired, r.newTransaction("increment", incrementArgs, setPredecessor(expired))))
}

func TestExecutedIDOutlastsEverySuccessor(t *testing.T) {
	r := newBuiltinRuntime(t, "kv")
	first := r.newExpiringTransaction(0)
	r.executeRound(first)
	r.timeUnixMs += protocol.MaxPredecessorExpiryGap.Milliseconds()
	r.executeRound()
	expireNow := func(body *pb.TransactionBody) { body.ExpiryUnixMs = r.timeUnixMs }
	require.Equal(t, "unknown_method", r.executeCall("none", "{}", setPredecessor(first), expireNow))
}
