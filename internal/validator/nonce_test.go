package validator

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/validator/comet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Consensus asks for the next height's prevote right after Commit, and never again.
func TestCommitOfTheNonceEnablesSigning(t *testing.T) {
	for name, test := range map[string]struct {
		surveyedHeight uint64
		isEnabled      bool
	}{
		"caught up":                          {0, true},
		"the surveyed block may need a vote": {2, true},
		"earlier commits are unchecked":      {3, false},
	} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewMem()
			v := &validator{
				name: "validator-0", directory: &nodedir.Directory{Config: nodedir.DefaultConfig()},
				archive: openTestArchive(t, disk), state: openTestState(t, disk),
			}
			defer func() { require.NoError(t, v.state.Close()) }()
			var err error
			v.signer, err = comet.OpenSigner(comet.SignerOptions{
				Key: protocol.GeneratePrivateKey(), Store: v.archive.blocks, FS: disk, PositionPath: "position", Logger: slog.New(slog.DiscardHandler),
			})
			require.NoError(t, err)
			v.surveyedHeight.Store(test.surveyedHeight)
			nonce, err := v.signer.GetNonce()
			require.NoError(t, err)

			status := &pb.NodeStatus{Height: 1, Statement: &pb.NodeStatement{Nonce: nonce}}
			writes := &pb.WriteLog{Writes: []*pb.Write{{Key: protocol.TableStatuses.Key(v.name), Value: protocol.Marshal(status)}}}
			parent := v.state.AcquireLatest()
			defer parent.Release()
			app := &application{validator: v, result: &ledger.Result{WriteLog: writes}}
			app.finalized, err = parent.Apply(writes)
			require.NoError(t, err)
			_, err = app.Commit()
			require.NoError(t, err)
			require.Equal(t, test.isEnabled, v.signer.HasState())
		})
	}
}
