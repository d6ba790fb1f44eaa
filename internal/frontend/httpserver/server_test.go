package httpserver_test

import (
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/frontend/httpserver"
)

func TestServerRefusesHTTP2(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() {
		_ = httpserver.Serve(t.Context(), listener, http.NotFoundHandler(), slog.New(slog.DiscardHandler))
	}()
	sendRequest := func(useHTTP2 bool) error {
		protocols := &http.Protocols{}
		protocols.SetHTTP1(!useHTTP2)
		protocols.SetUnencryptedHTTP2(useHTTP2)
		response, err := (&http.Client{Transport: &http.Transport{Protocols: protocols}}).Get("http://" + listener.Addr().String())
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	require.NoError(t, sendRequest(false))
	require.Error(t, sendRequest(true))
}

func TestWebPagesMaySendTimedKeys(t *testing.T) {
	const origin = "https://portal.example"
	request, recorder := httptest.NewRequest(http.MethodOptions, "/", nil), httptest.NewRecorder()
	request.Header.Set("Origin", origin)
	httpserver.AllowOrigins([]string{origin}, http.NotFoundHandler()).ServeHTTP(recorder, request)
	require.Contains(t, recorder.Header().Get("Access-Control-Allow-Headers"), "Idempotency-Key-Time")
}
