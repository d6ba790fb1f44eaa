package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestRefusedOperatorIsNotInstalled(t *testing.T) {
	state, err := store.Open(t.TempDir(), &protocol.Chain{}, store.Options{})
	require.NoError(t, err)
	defer func() { require.NoError(t, state.Close()) }()
	version := state.AcquireLatest()
	defer version.Release()
	transition := new(Ledger).newTransition(version)
	newOperator := func() *pb.Operator {
		return &pb.Operator{Name: "north", Region: "oslo", PublicKey: protocol.GeneratePrivateKey().PublicBytes()}
	}

	first := newOperator()
	require.NoError(t, transition.addOperator(first))
	require.ErrorContains(t, transition.addOperator(newOperator()), "duplicate")
	require.Equal(t, first.PublicKey, transition.readOperator("north").PublicKey)
}
