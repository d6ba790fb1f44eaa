package validator

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/validator/comet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestSignalWaitsUntilSigningIsEnabled(t *testing.T) {
	disk := vfs.NewMem()
	v := &validator{
		name: "validator-0", directory: &nodedir.Directory{Path: t.TempDir()}, logger: slog.New(slog.DiscardHandler),
		archive: openTestArchive(t, disk), state: openTestState(t, disk),
	}
	defer func() { require.NoError(t, v.state.Close()) }()
	var err error
	v.signer, err = comet.OpenSigner(comet.SignerOptions{
		Key: protocol.GeneratePrivateKey(), Store: v.archive.blocks, FS: disk, PositionPath: "position", Logger: v.logger,
	})
	require.NoError(t, err)
	summary := &pb.LedgerSummary{ProtocolVersion: 3, Validators: []string{v.name}}
	parent := v.state.AcquireLatest()
	defer parent.Release()
	state, err := parent.Apply(&pb.WriteLog{Writes: []*pb.Write{{Key: protocol.TableSummary.Key(""), Value: protocol.Marshal(summary)}}})
	require.NoError(t, err)
	defer state.Release()

	worker := &postCommitWorker{validator: v}
	require.NoError(t, worker.publishSignal(state))
	require.Zero(t, worker.signalTime)
	require.NoError(t, v.signer.ResumeAbove(1))
	require.NoError(t, worker.publishSignal(state))
	require.NotZero(t, worker.signalTime)
}
