package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

func TestSilentHostDoesNotBlockTheResumptionOfAnExpiredTransaction(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{MaxStaleness: time.Hour})
	lost := f.signIncrement()
	f.ClockOffset.Store(int64(15 * time.Minute))
	f.FinalizeRound("kv")
	f.replaceClient(Options{MaxStaleness: time.Hour})
	f.preferProposer("kv")
	f.SetFault(mocknet.DropRequests, mocknet.Proposer)

	ctx, cancel := context.WithTimeout(f.ctx, 30*time.Second)
	defer cancel()
	_, err := f.client.ResumeTransaction(ctx, f.AdminKey, lost, 1)
	require.ErrorAs(t, err, new(*NotExecutedError))
}
