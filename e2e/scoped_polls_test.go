package e2e

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestScopedStreamsSurviveLyingHostsAndEndWithTheirRole(t *testing.T) {
	t.Parallel()
	const streamCount, stepCount = 10, 3
	n := startNetwork(t, "--compute-nodes", "3", "--committee", "2+1", "--epoch", "4s")
	for account, role := range map[string]string{"north": "provider:north", "acme": "payer:acme"} {
		n.run("role", "grant", "claims", account, role)
	}
	writer, keys := n.openClient(client.Options{})
	cursor, err := writer.GetLatestCursor(t.Context(), "claims")
	require.NoError(t, err)

	type stream struct {
		transactionIDs []string
		eventCount     atomic.Int64
		ended          chan error
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var streams [streamCount]stream
	for index := range streams {
		s := &streams[index]
		s.ended = make(chan error, 1)
		reader, _ := n.openClient(client.Options{})
		go func() {
			s.ended <- reader.FollowEvents(ctx, keys.GetAccountKey("acme"), "claims", cursor, func(batch *client.EventBatch) error {
				for _, event := range batch.Events {
					s.transactionIDs = append(s.transactionIDs, event.TransactionID)
				}
				s.eventCount.Add(int64(len(batch.Events)))
				return nil
			})
		}()
	}
	submitClaim := func(claim, payer string) string {
		result, err := writer.ExecuteCall(t.Context(), keys.GetAccountKey("north"), newClaimCall("north", claim, payer, claim))
		require.NoError(t, err)
		return result.TransactionID.String()
	}

	// Each host in turn drops the events from its answers.
	var expected []string
	for step := range stepCount {
		liar := fmt.Sprint("compute-", step)
		n.run("devnet", "fault", liar, "incomplete-reads")
		for index := range 5 {
			submitClaim(fmt.Sprint("hidden", step, "-", index), "zenith")
			expected = append(expected, submitClaim(fmt.Sprint("visible", step, "-", index), "acme"))
		}
		for index := range streams {
			n.waitUntil("the stream has every event", func() bool { return streams[index].eventCount.Load() >= int64(len(expected)) })
		}
		n.run("devnet", "fault", liar, "none")
	}

	n.run("role", "revoke", "claims", "acme", "payer:acme")
	submitClaim("after-revocation", "acme")
	for index := range streams {
		err := <-streams[index].ended
		require.True(t, client.HasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_FORBIDDEN), "%v", err)
		require.Equal(t, expected, streams[index].transactionIDs)
	}
}
