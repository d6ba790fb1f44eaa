package gateway

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/frontend/httpserver"
)

// blockedConsumer reports its first write, which then lasts until resumed is closed and fails.
type blockedConsumer struct {
	*httptest.ResponseRecorder
	reportWrite func()
	resumed     <-chan struct{}
}

func (blockedConsumer) SetWriteDeadline(time.Time) error { return nil }

func (c blockedConsumer) Write([]byte) (int, error) {
	c.reportWrite()
	<-c.resumed
	return 0, http.ErrAbortHandler
}

func TestStreamThatIsNotReadIsChargedForItsBatch(t *testing.T) {
	f := newFixture(t, time.Minute)
	f.submitDeposit(200, "1", 1)
	// The rest has room for one batch with one event, but not for two.
	restBytes := 2 * (&client.EventBatch{}).EstimateMemoryBytes()
	require.True(t, f.gateway.unsentEventBytes.TryAcquire(maxUnsentEventBytes-restBytes))

	writing, resumed := make(chan struct{}), make(chan struct{})
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	request := httptest.NewRequestWithContext(t.Context(), "GET", claimsPath+"/events/stream", nil)
	request.Header.Set("Authorization", "Bearer "+testToken)
	var serving sync.WaitGroup
	serving.Go(func() {
		f.gateway.ServeHTTP(blockedConsumer{httptest.NewRecorder(), sync.OnceFunc(func() { close(writing) }), resumed}, request)
	})
	<-writing
	require.Equal(t, http.StatusTooManyRequests, f.sendRequest("GET", claimsPath+"/events/stream", "").StatusCode)
	require.Subset(t, f.callAPI(429, "GET", claimsPath+"/events/stream", ""), object{"code": "overloaded", "retryable": true})
	f.submitDeposit(200, "2", 2)

	resume()
	serving.Wait()
	require.True(t, f.gateway.unsentEventBytes.TryAcquire(restBytes))
	require.NoError(t, f.gateway.pendingBytes.Acquire(t.Context(), httpserver.MaxPendingBytes))
}
