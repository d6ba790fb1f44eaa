package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestReplayedStateSetsNoRetentionAndAConvictionSuspendsIt(t *testing.T) {
	chain := mocknet.NewChain(t, ledgertest.Config{EditDescriptor: func(descriptor *pb.RuntimeDescriptor) {
		protocol.SetLatestVersions(descriptor)
		protocol.SetDefaultRetention(descriptor)
	}}, time.Now)
	env := newStorageEnvironment(t, chain)
	env.Name, env.StartHeight = "compute-0", 100
	r := &Replica{env: env, runtime: "kv", logger: env.Logger, storage: storeRounds(t, env, chain)}
	defer func() { require.NoError(t, r.storage.Close()) }()

	r.updateRetention(&round.LedgerView{Height: 99, BlockTime: time.Now()})
	require.Negative(t, r.storage.GetRetentionStart())
	r.updateRetention(&round.LedgerView{Height: 100, BlockTime: time.Now()})
	require.Equal(t, protocol.DefaultRetention, r.storage.GetErasureDeadline())

	conviction := &pb.Conviction{Operator: env.Ledger.GetRegistry().Nodes[env.Name].Registration.Operator}
	r.updateRetention(&round.LedgerView{Height: 101, BlockTime: time.Now(), Committees: &pb.RuntimeCommittees{Convictions: []*pb.Conviction{conviction}}})
	require.Zero(t, r.storage.GetErasureDeadline())
}

func TestOnlyAChosenRetentionOverridesTheNodesSettings(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for name, test := range map[string]struct {
		chosenMs         int64
		isArchive        bool
		expectedDeadline time.Duration
	}{
		"default on an archive":           {0, true, 0},
		"default below receipt_retention": {0, false, year},
		"chosen":                          {protocol.DefaultRetention.Milliseconds(), true, protocol.DefaultRetention},
	} {
		chain := mocknet.NewChain(t, ledgertest.Config{EditDescriptor: func(descriptor *pb.RuntimeDescriptor) {
			protocol.SetLatestVersions(descriptor)
			descriptor.RetentionMs = test.chosenMs
			protocol.SetDefaultRetention(descriptor)
		}}, time.Now)
		env := newStorageEnvironment(t, chain)
		settings := &env.Directory.Config.Compute
		env.Name, settings.Archive, settings.ReceiptRetention.Duration = "compute-0", test.isArchive, year
		r := &Replica{env: env, runtime: "kv", logger: env.Logger, storage: storeRounds(t, env, chain)}
		r.updateRetention(&round.LedgerView{Height: 1, BlockTime: time.Now()})
		require.Equal(t, test.expectedDeadline, r.storage.GetErasureDeadline(), name)
		require.NoError(t, r.storage.Close())
	}
}

func TestHaltIsRecordedBesideTheCopy(t *testing.T) {
	chain := mocknet.NewChain(t, ledgertest.Config{}, time.Now)
	env := newStorageEnvironment(t, chain)
	r := &Replica{env: env, runtime: "kv", logger: env.Logger, storage: storeRounds(t, env, chain)}
	defer func() { require.NoError(t, r.storage.Close()) }()
	// The replica has no service to stop.
	r.isHalted.Store(true)
	r.performAction(round.Halt{})
	require.FileExists(t, env.Directory.GetRuntimeDirectory("kv").GetHaltRecordPath())
}
