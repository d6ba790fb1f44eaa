package relay

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/frontend/httpserver"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	"github.com/maren-ledger/maren/protocol"
)

func TestRelayLimitsTheRateOfEachSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relay := &Relay{budget: ratelimit.NewBudget(1, httpserver.MaxPendingBytes), callRates: ratelimit.NewRateLimiter(1), sharedRates: ratelimit.NewRateLimiter(1)}
		postBody := func(address string) error {
			request := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(strings.Repeat(" ", protocol.RateBurstSeconds*protocol.CallUnitBytes)))
			request.RemoteAddr = address
			return relay.admitCall(httptest.NewRecorder(), request, method{})
		}
		require.ErrorContains(t, postBody("192.0.2.1:1"), "Content-Type")
		require.ErrorContains(t, postBody("192.0.2.1:2"), "overloaded: address=192.0.2.1:2 exceeds max_relayed_calls_per_second")
		require.ErrorContains(t, postBody("192.0.2.2:1"), "Content-Type")
	})
}
