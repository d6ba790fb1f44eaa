package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/knownbug"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

func TestKeyInQuotationMarksIsAnotherKey(t *testing.T) {
	f := newFixture(t, time.Minute)
	f.submitDeposit(200, quoteKey(`"k1"`), 1)
	require.Equal(t, false, f.submitDeposit(200, "k1", 2)["replayed"])
}

func TestPermanentKeyHasNoEndOfSharing(t *testing.T) {
	f := newFixture(t, time.Minute)
	for range 2 {
		require.NotContains(t, f.submitDeposit(200, "k", 1), "key_shared_until")
	}
}

func TestTwoGatewaysShareAKeyUnderEngineVersion1(t *testing.T) {
	network := mocknet.StartWithOptions(t, mocknet.Options{IsEngineVersion1: true})
	var transactionIDs [2]any
	for index := range transactionIDs {
		f := newFixtureOn(t, network, client.Options{}, time.Minute)
		const body = `{"method":"increment","args":{"key":"counter","delta":1}}`
		transactionIDs[index] = f.callAPI(200, "POST", "/v1/runtimes/kv/transactions", body, "Idempotency-Key", "k")["transaction_id"]
	}
	var violation error
	if transactionIDs[0] != transactionIDs[1] {
		violation = errors.New("the key has executed twice")
	}
	knownbug.ExpectFailure(t, "K8", "executed twice", violation)
}
