package validator

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/validator/comet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestValidatorWithoutVotingPowerIsNotReady(t *testing.T) {
	network, disk := ledgertest.NewNetwork(ledgertest.Config{}), vfs.NewMem()
	name := network.Validators[0]
	v := &validator{name: name, directory: &nodedir.Directory{Keys: network.NodeKeys[name]}, recent: newRecentBlocks()}
	rows, err := protocol.ListGenesisRows(network.Genesis)
	require.NoError(t, err)
	require.NoError(t, v.registry.storeRows(rows, 0))
	v.signer, err = comet.OpenSigner(comet.SignerOptions{
		Key: v.directory.Keys.Consensus, Store: openTestArchive(t, disk).blocks, FS: disk, PositionPath: "position",
		IsFirstStart: true, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	appendBlock := func(height uint64, validators []string) {
		signed := &pb.SignedBlock{Header: &pb.BlockHeader{Height: height}}
		v.recent.appendBlock(newRecentBlock(signed, nil, nil, provedState{summary: &pb.LedgerSummary{Validators: validators}}))
	}

	appendBlock(1, network.Validators[1:])
	require.ErrorContains(t, v.checkSigning(), "no voting power")
	appendBlock(2, network.Validators)
	require.NoError(t, v.checkSigning())

	v.registry.getRegistry().Nodes[name].Suspended = true
	appendBlock(3, network.Validators[1:])
	require.NoError(t, v.checkSigning())
}
