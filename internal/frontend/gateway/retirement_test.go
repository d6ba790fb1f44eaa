package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestRepetitionAfterARetirementGetsTheFirstOutcome(t *testing.T) {
	first := newFixture(t, time.Minute)
	const body = `{"method":"deposit","args":{"deposit":"d","party":"p","amount":1}}`
	executed := first.callAPI(200, "POST", claimsPath+"/transactions", body, "Idempotency-Key", "k")
	retired := proto.CloneOf(first.Genesis.Runtimes[1])
	retired.Retired = true
	first.PutRow(protocol.TableRuntimes.Key("claims"), retired)
	first.SetFault(func(request proto.Message, answer func() proto.Message) proto.Message {
		if request.(*pb.Request).GetSubmit() == nil {
			return answer()
		}
		return mocknet.RefuseRequests(pb.RefusalCode_REFUSAL_CODE_RETIRED)(request, answer)
	}, first.ComputeNodes...)

	second := newFixtureOn(t, first.Network, client.Options{}, time.Minute)
	second.callAPI(409, "POST", claimsPath+"/transactions", `{"method":"deposit","args":{}}`, "Idempotency-Key", "k")
	repeated := second.callAPI(200, "POST", claimsPath+"/transactions", body, "Idempotency-Key", "k")
	require.Subset(t, repeated, object{"transaction_id": executed["transaction_id"], "replayed": true})
	second.callAPI(410, "POST", claimsPath+"/transactions", body, "Idempotency-Key", "unused")
}
