package replica

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/compute/state"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/protocol"
)

// newStorageEnvironment returns as much of a node as its storage needs.
func newStorageEnvironment(t *testing.T, chain *mocknet.Chain) *Environment {
	directory := &nodedir.Directory{DataPath: t.TempDir(), Config: nodedir.DefaultConfig()}
	ledger, err := ledgerclient.New(chain.Genesis, ledgerclient.Options{})
	require.NoError(t, err)
	t.Cleanup(ledger.Close)
	return &Environment{
		Directory: directory, Chain: chain.Chain, Ledger: ledger, Logger: slog.New(slog.DiscardHandler), Stop: func(err error) { t.Error(err) },
	}
}

// storeRounds returns the node's storage with all rounds of the chain queued. The caller closes it.
func storeRounds(t *testing.T, env *Environment, chain *mocknet.Chain) *state.Storage {
	s, tip, err := state.Open(env.getStateConfig("kv", env.Logger))
	require.NoError(t, err)
	for _, stored := range chain.ListRounds("kv")[tip.Round+1:] {
		version, err := state.ApplyRounds(tip.Version, stored.Data)
		require.NoError(t, err)
		tip = state.NewSnapshot(state.RoundState{Header: stored.Data.Header, Version: version}, stored.Proof)
		outcomes, err := protocol.DecodeOutcomes(stored.Data.Outcomes)
		require.NoError(t, err)
		s.QueueRounds(tip, roundlog.Round{Data: stored.Data, Proof: stored.Proof, Outcomes: outcomes})
	}
	return s
}
