package validator

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// openResumedApplication returns the application of a protocol 2 chain that is resumed at haltHeight=2.
func openResumedApplication(t *testing.T) *application {
	const haltHeight = 2
	genesis := ledgertest.NewNetwork(ledgertest.Config{ChainID: "test", ProtocolVersion: 2}).Genesis
	v := &validator{directory: &nodedir.Directory{Genesis: genesis}, state: openTestState(t, vfs.NewMem())}
	t.Cleanup(func() { require.NoError(t, v.state.Close()) })
	v.directory.Config.Validator.ResumeHeight = haltHeight
	var err error
	v.ledger, err = ledger.New(genesis)
	require.NoError(t, err)
	v.pool, v.faults = v.ledger.NewPool(), newFaultInjector(v.directory)
	commitWrites := func(buildWrites func(parent *store.Version) *pb.WriteLog) {
		parent := v.state.AcquireLatest()
		defer parent.Release()
		child, err := parent.Apply(buildWrites(parent))
		require.NoError(t, err)
		defer child.Release()
		require.NoError(t, v.state.Commit(child))
	}
	commitWrites(func(parent *store.Version) *pb.WriteLog {
		result, err := v.ledger.ApplyBlock(parent, ledger.Block{Height: 1, Time: time.UnixMilli(genesis.TimeUnixMs)})
		require.NoError(t, err)
		return result.WriteLog
	})
	commitWrites(func(parent *store.Version) *pb.WriteLog {
		key, summary := protocol.TableSummary.Key(""), &pb.LedgerSummary{}
		require.NoError(t, readRow(parent, key, summary))
		summary.HaltHeight = haltHeight
		return &pb.WriteLog{Writes: []*pb.Write{{Key: key, Value: protocol.Marshal(summary)}}}
	})
	app, err := newApplication(v)
	require.NoError(t, err)
	return app
}

func TestValidatorResumesOnlyWithAVersionMarker(t *testing.T) {
	app := openResumedApplication(t)
	block := ledger.Block{Height: app.height + 1, Time: time.UnixMilli(app.directory.Genesis.TimeUnixMs).Add(time.Second)}
	var invalid *ledger.InvalidBlockError
	require.ErrorAs(t, app.ProcessProposal([]byte("earlier release"), block), &invalid)
	require.ErrorContains(t, invalid, "lacks the marker")

	var err error
	block.Transactions, err = app.PrepareProposal(block.Height, block.Time, protocol.MaxLedgerTransactionBytes)
	require.NoError(t, err)
	require.NoError(t, app.ProcessProposal([]byte("this release"), block))
	require.True(t, app.result.BeginsVersion)
}

func TestOnlyProtocol4HasProposerReputation(t *testing.T) {
	for version, isExpected := range map[uint32]bool{2: false, 3: false, 4: true} {
		genesis := ledgertest.NewNetwork(ledgertest.Config{ChainID: "test", ProtocolVersion: version}).Genesis
		v := &validator{
			directory: &nodedir.Directory{Genesis: genesis, Config: nodedir.DefaultConfig()}, recent: newRecentBlocks(),
			state: openTestState(t, vfs.NewMem()), archive: openTestArchive(t, vfs.NewMem()),
		}
		var err error
		v.ledger, err = ledger.New(genesis)
		require.NoError(t, err)
		app, err := newApplication(v)
		require.NoError(t, err)
		for height := uint64(1); height <= 2; height++ {
			hash, block := protocol.Hash{byte(height)}, ledger.Block{Height: height, Time: time.UnixMilli(genesis.TimeUnixMs)}
			result, err := app.FinalizeBlock(hash[:], block, &pb.SignedBlock{Header: &pb.BlockHeader{Height: height}})
			require.NoError(t, err)
			require.Equal(t, isExpected && height > 1, result.HasProposerReputation, "protocol_version=%d height=%d", version, height)
			_, err = app.Commit()
			require.NoError(t, err)
		}
		v.recent.releaseAll()
		require.NoError(t, v.state.Close())
	}
}
