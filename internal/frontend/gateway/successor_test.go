package gateway

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/knownbug"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const lostCallBody = `{"method":"deposit","args":{"deposit":"d","party":"p","amount":1}}`

// newFixtureWithLostCall executes the key "k" in claims, makes kv its successor, and restarts the gateway.
func newFixtureWithLostCall(t *testing.T, timeout time.Duration) *fixture {
	f := newFixture(t, time.Minute)
	f.callAPI(200, "POST", claimsPath+"/transactions", lostCallBody, "Idempotency-Key", "k")
	successor, replaced := proto.CloneOf(f.Genesis.Runtimes[0]), proto.CloneOf(f.Genesis.Runtimes[1])
	successor.ReplacedRuntime = &pb.ReplacedRuntime{Name: "claims", KeyRuntime: "claims", RestoredRound: 1, LastRound: 3}
	replaced.Retired, replaced.Successor = true, &pb.Successor{Name: "kv", RestoredRound: 1, LastRound: 3}
	f.PutRow(protocol.TableRuntimes.Key("kv"), successor)
	f.PutRow(protocol.TableRuntimes.Key("claims"), replaced)

	config := f.gateway.config
	require.NoError(t, f.gateway.Close())
	var err error
	config.RequestTimeout = timeout
	config.Client, err = client.New(f.Genesis, client.Options{})
	require.NoError(t, err)
	t.Cleanup(config.Client.Close)
	f.gateway, err = Open(config)
	require.NoError(t, err)
	f.startServer()
	return f
}

func (f *fixture) repeatInSuccessor(expectedStatus int) object {
	return f.callAPI(expectedStatus, "POST", "/v1/runtimes/kv/transactions", `{"method":"increment","args":{"key":"n","delta":1}}`, "Idempotency-Key", "k")
}

func TestLostCallExecutesInTheSuccessorAlthoughValidatorsAreSlow(t *testing.T) {
	t.Parallel()
	f := newFixtureWithLostCall(t, time.Minute)
	answerTime := time.Now().Add(descriptorTimeout + time.Second)
	f.SetFault(func(_ proto.Message, answer func() proto.Message) proto.Message {
		time.Sleep(time.Until(answerTime))
		return answer()
	}, f.Validators...)
	require.Subset(t, f.repeatInSuccessor(200), object{"replayed": false, "result": object{"value": 1.0}})
	require.Subset(t, f.repeatInSuccessor(200), object{"replayed": true, "result": object{"value": 1.0}})
	f.callAPI(410, "POST", claimsPath+"/transactions", lostCallBody, "Idempotency-Key", "k")
}

func TestLostCallIsNoConflictWhileNoValidatorAnswers(t *testing.T) {
	t.Parallel()
	f := newFixtureWithLostCall(t, descriptorTimeout+time.Second)
	f.SetFault(mocknet.DropRequests, f.Validators...)
	require.Equal(t, true, f.repeatInSuccessor(503)["retryable"])
}

func TestOpenBugGatewayReplaysALostOutcomeWhileNoValidatorAnswers(t *testing.T) {
	t.Parallel()
	f := newFixtureWithLostCall(t, time.Minute)
	f.SetFault(mocknet.DropRequests, f.Validators...)
	var violation error
	if status := f.sendRequest("POST", claimsPath+"/transactions", lostCallBody, "Idempotency-Key", "k").StatusCode; status == http.StatusOK {
		violation = fmt.Errorf("a call of a lost round has status=%d", status)
	}
	knownbug.ExpectFailure(t, "replayed-lost-outcome", "has status=200", violation)
}
