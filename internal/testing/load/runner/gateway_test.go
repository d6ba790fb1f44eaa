package runner_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/frontend/gateway"
	"github.com/maren-ledger/maren/internal/testing/load/checker"
	"github.com/maren-ledger/maren/internal/testing/load/history"
	"github.com/maren-ledger/maren/internal/testing/load/runner"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
	"github.com/maren-ledger/maren/internal/testing/load/workload"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

func TestAccountsWithAGatewayProduceACorrectHistory(t *testing.T) {
	network, load := mocknet.Start(t), workload.DefaultOptions()
	load.Rate, load.Duration, load.StageDelay, load.AccountCount, load.RuntimeCount = 100, time.Second, 100*time.Millisecond, 2, 1
	load.ReadsPerTransaction = 1
	var content strings.Builder
	require.NoError(t, workload.GenerateTrace(&content, load))
	options := writeTrace(t, content.String())
	options.GatewayTokenPath = filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(options.GatewayTokenPath, []byte("0123456789abcdef\n"), 0o600))
	newClient := func() *client.Client {
		target, err := client.New(network.Genesis, client.Options{})
		require.NoError(t, err)
		t.Cleanup(target.Close)
		return target
	}
	_, err := newClient().ExecuteCall(t.Context(), network.AdminKey, client.NewGrantCall("claims", keyring.GetDefaultAccountKey().Public(), "admin"))
	require.NoError(t, err)
	urlsByAccount := map[string]string{}
	var hasRefused atomic.Bool
	for _, account := range []string{"admin", "member-00"} {
		opened, err := gateway.Open(gateway.Config{
			Client: newClient(), Key: keyring.GetAccountKey(account), Relay: http.NotFoundHandler(), Token: "0123456789abcdef",
			StateDirectory: t.TempDir(), KeyRetention: time.Hour, RequestTimeout: time.Minute, Logger: logger,
		})
		require.NoError(t, err)
		t.Cleanup(func() { assert.NoError(t, opened.Close()) })
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPost && hasRefused.CompareAndSwap(false, true) {
				http.Error(writer, `{"code":"overloaded","retryable":true}`, http.StatusTooManyRequests)
				return
			}
			opened.ServeHTTP(writer, request)
		}))
		t.Cleanup(server.Close)
		urlsByAccount[account], options.GatewayURLs = server.URL, append(options.GatewayURLs, server.URL)
	}

	_, err = runner.RunTrace(t.Context(), newClient(), keyring, options, logger)
	require.NoError(t, err)
	require.True(t, hasRefused.Load())
	header, err := trace.ReadHeader(options.TracePath)
	require.NoError(t, err)
	result, err := checker.CheckHistory(options.TracePath, []string{options.HistoryPath}, checker.Options{
		ObserveRecord: func(request trace.Metadata, record *history.Record) {
			if url := urlsByAccount[header.Accounts[request.AccountIndex].Name]; url != "" && request.Phase == trace.PhaseTimed {
				assert.Equal(t, url, record.Node)
			} else {
				assert.Contains(t, network.Nodes, record.Node)
			}
		},
	})
	require.NoError(t, err)
	require.Equal(t, checker.Correct, result.Verdict, "%s", result)
	require.Equal(t, result.RequestCount, result.ReplayedCount)

	options.Phases, options.GatewayURLs[1] = []trace.Phase{trace.PhaseTimed}, options.GatewayURLs[0]
	_, err = runner.RunTrace(t.Context(), newClient(), keyring, options, logger)
	require.ErrorContains(t, err, "that no other gateway has")
}
