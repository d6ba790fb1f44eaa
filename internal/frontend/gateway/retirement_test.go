package gateway

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/knownbug"
	"github.com/maren-ledger/maren/protocol"
)

func TestRepetitionAfterARetirementGetsTheFirstOutcome(t *testing.T) {
	first := newFixture(t, time.Minute)
	const body = `{"method":"deposit","args":{"deposit":"d","party":"p","amount":1}}`
	first.callAPI(200, "POST", claimsPath+"/transactions", body, "Idempotency-Key", "k")
	retired := proto.CloneOf(first.Genesis.Runtimes[1])
	retired.Retired = true
	first.PutRow(protocol.TableRuntimes.Key("claims"), retired)

	second := newFixtureOn(t, first.Network, client.Options{}, time.Minute)
	response := second.sendRequest("POST", claimsPath+"/transactions", body, "Idempotency-Key", "k")
	answer, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	var violation error
	if response.StatusCode != http.StatusOK {
		violation = fmt.Errorf("status=%d body=%s", response.StatusCode, answer)
	}
	knownbug.ExpectFailure(t, "operator2-7", "accepts no more transactions; an earlier attempt", violation)
}
