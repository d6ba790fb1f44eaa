package runner_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/load/checker"
	"github.com/maren-ledger/maren/internal/testing/load/history"
	"github.com/maren-ledger/maren/internal/testing/load/report"
	"github.com/maren-ledger/maren/internal/testing/load/runner"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
	"github.com/maren-ledger/maren/internal/testing/load/workload"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

func TestSeparateClientsAndSubscribersProduceACorrectHistory(t *testing.T) {
	network, load := mocknet.Start(t), workload.DefaultOptions()
	network.ElectCommittee("claims", 1, 2, 1)
	load.Rate, load.Duration, load.StageDelay, load.AccountCount, load.RuntimeCount = 100, 2*time.Second, 100*time.Millisecond, 4, 1
	var content strings.Builder
	require.NoError(t, workload.GenerateTrace(&content, load))
	options := writeTrace(t, content.String())
	options.ClientCount, options.ReconnectAt = 3, time.Second
	options.SubscriberCount, options.AuditorShare = 12, 0.3
	options.LateShare, options.LateDelay, options.StalledShare = 0.3, time.Second, 0.3
	var clientCount atomic.Int64
	options.NewClient = func() (*client.Client, error) {
		clientCount.Add(1)
		return client.New(network.Genesis, client.Options{})
	}
	target, err := client.New(network.Genesis, client.Options{})
	require.NoError(t, err)
	defer target.Close()
	_, err = target.ExecuteCall(t.Context(), network.AdminKey, client.NewGrantCall("claims", keyring.GetDefaultAccountKey().Public(), "admin"))
	require.NoError(t, err)

	figures, err := runner.RunTrace(t.Context(), target, keyring, options, logger)
	require.NoError(t, err)
	require.EqualValues(t, 2*3+12, clientCount.Load())
	require.Equal(t, 1, figures.Reconnection.StartSeconds)
	require.Equal(t, 12, figures.Subscribers.Count)
	require.Zero(t, figures.Subscribers.UnfinishedCount)
	require.Positive(t, figures.Subscribers.StalledCount)
	require.Positive(t, figures.Subscribers.CatchUp.Count)
	require.Positive(t, figures.Subscribers.Lag.Count)
	summarized, err := report.SummarizeHistory(options.TracePath, []string{options.HistoryPath}, options.Shard)
	require.NoError(t, err)
	require.Equal(t, figures.Subscribers, summarized.Subscribers)

	reconnectedByClient, accounts := map[uint32]bool{}, map[string]bool{}
	result, err := checker.CheckHistory(options.TracePath, []string{options.HistoryPath}, checker.Options{
		ObserveRecord: func(_ trace.Metadata, record *history.Record) {
			reconnectedByClient[record.Client] = record.IsReconnected
			if record.Stream != nil {
				accounts[record.Stream.Account] = true
			}
		},
	})
	require.NoError(t, err)
	require.Equal(t, checker.Correct, result.Verdict, "%s", result)
	require.Equal(t, result.RequestCount, result.ReplayedCount)
	require.Equal(t, figures.Subscribers.EventCount, result.StreamedCount)
	require.Equal(t, map[uint32]bool{0: false, 1: false, 2: false, 3: false, 4: true, 5: true, 6: true}, reconnectedByClient)
	require.Greater(t, len(accounts), load.AccountCount+1, "expected scoped accounts and auditors")
}

func TestInvalidClientOptionsSendNothing(t *testing.T) {
	for expected, edit := range map[string]func(*runner.Options){
		"--reconnect-at needs --clients":   func(o *runner.Options) { o.ReconnectAt = time.Second },
		"reconnect_at=1.5s":                func(o *runner.Options) { o.ClientCount, o.ReconnectAt = 1, 1500*time.Millisecond },
		"the trace has account_count=1":    func(o *runner.Options) { o.ClientCount = 2 },
		"clients=1 is below process_count": func(o *runner.Options) { o.ClientCount, o.Shard.Count = 1, 2 },
		"needs a runtime with events":      func(o *runner.Options) { o.SubscriberCount = 1 },
		"late_share=0.6, stalled_share":    func(o *runner.Options) { o.LateShare, o.StalledShare = 0.6, 0.6 },
		"connect_rate=0":                   func(o *runner.Options) { o.ConnectRate = 0 },
	} {
		options := writeTrace(t, formatTrace(`"at_us":0`))
		edit(&options)
		_, err := runner.RunTrace(t.Context(), nil, keyring, options, logger)
		require.ErrorContains(t, err, expected)
	}
}
