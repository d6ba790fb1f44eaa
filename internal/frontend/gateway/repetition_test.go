package gateway

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/verify"
)

// submitRepetition finalizes a second transaction under the key of submitDeposit, and returns its path.
func (f *fixture) submitRepetition(key string) string {
	call := client.Call{Runtime: "claims", Method: "deposit", Args: []byte(`{"deposit":"d5","party":"p","amount":5}`), IdempotencyKey: key}
	transaction, err := f.gateway.config.Client.SignTransaction(f.AdminKey, call)
	require.NoError(f.t, err)
	result, err := f.gateway.config.Client.SubmitTransaction(f.t.Context(), transaction)
	require.NoError(f.t, err)
	require.NotNil(f.t, result.Outcome.Repetition)
	return "/transactions/" + transaction.ID.String()
}

func TestLookupOfARepetitionGivesTheFirstOutcome(t *testing.T) {
	f := newFixture(t, time.Minute)
	f.submitDeposit(200, "accepted", 5)
	firstID := f.submitDeposit(422, "rejected", 5)["transaction_id"]
	path := f.submitRepetition("rejected")
	require.Subset(t, f.getObject(path), object{"error": "duplicate_deposit", "replayed": true, "transaction_id": firstID})

	encoded, err := json.Marshal(f.getObject(path + "/receipt"))
	require.NoError(t, err)
	receipt, err := verify.DecodeReceipt(encoded)
	require.NoError(t, err)
	execution, err := f.gateway.config.Client.LightClient().CheckReceipt(receipt)
	require.NoError(t, err)
	require.Equal(t, "duplicate_deposit", execution.Outcome.Error)
}

func TestMissingFirstReceiptIsFinalOnlyIfEveryHostLacksIt(t *testing.T) {
	first := newFixture(t, time.Minute)
	firstID := first.submitDeposit(200, "key", 5)["transaction_id"]
	refuseReceipts := func(code pb.RefusalCode) mocknet.Fault {
		return func(request proto.Message, answer func() proto.Message) proto.Message {
			if request.(*pb.Request).GetReceipt() == nil {
				return answer()
			}
			return mocknet.RefuseRequests(code)(request, answer)
		}
	}
	second := newFixtureOn(t, first.Network, client.Options{}, time.Minute)
	second.SetFault(refuseReceipts(pb.RefusalCode_REFUSAL_CODE_NOT_FOUND), second.ComputeNodes...)
	require.Subset(t, second.submitDeposit(410, "key", 5), object{"code": "pruned", "transaction_id": firstID})

	holder := second.ComputeNodes[1]
	second.SetFault(refuseReceipts(pb.RefusalCode_REFUSAL_CODE_SYNCING), holder)
	require.Subset(t, second.submitDeposit(504, "key", 5), object{"retryable": true, "transaction_id": firstID})
	second.SetFault(nil, holder)
	require.Equal(t, firstID, second.submitDeposit(200, "key", 5)["transaction_id"])
}

func TestEventsArePrunedOnlyIfEveryHostSaysSo(t *testing.T) {
	f := newFixture(t, time.Minute)
	f.SetFault(mocknet.RefuseRequests(pb.RefusalCode_REFUSAL_CODE_PRUNED), f.ComputeNodes...)
	f.Nodes[f.ComputeNodes[1]].Stop()
	require.Equal(t, true, f.callAPI(503, "GET", claimsPath+"/events?cursor=1.0.0", "")["retryable"])
}
