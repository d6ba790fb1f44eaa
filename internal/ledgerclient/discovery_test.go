package ledgerclient

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/protocol"
)

func (f *fixture) storeObsoleteRegistry(t *testing.T, client *Client) {
	obsolete, err := protocol.NewGenesisRegistry(f.Genesis)
	require.NoError(t, err)
	for _, validator := range f.Validators {
		obsolete.Nodes[validator].Registration.NodeKey = protocol.GeneratePrivateKey().PublicBytes()
	}
	client.storeRegistry(obsolete, 0)
}

func TestClientFindsValidatorsThatHaveAllRotatedTheirNodeKeys(t *testing.T) {
	f := newFixture(t)
	client, err := New(f.Genesis, Options{})
	require.NoError(t, err)
	defer client.Close()
	f.storeObsoleteRegistry(t, client)

	ctx, cancel := context.WithTimeout(f.ctx, 30*time.Second)
	defer cancel()
	_, _, err = client.ReadRange(ctx, protocol.TableSummary.Range())
	require.NoError(t, err)
	for _, validator := range client.GetRegistry().ListValidators() {
		require.Equal(t, f.NodeKeys[validator.Name].Node.PublicBytes(), validator.NodeKey)
	}
}

func TestNodeFollowsValidatorsThatHaveAllRotatedTheirNodeKeys(t *testing.T) {
	f := newFixture(t)
	f.storeObsoleteRegistry(t, f.client)
	ctx, cancel := context.WithTimeout(f.ctx, 30*time.Second)
	defer cancel()
	require.ErrorIs(t, f.client.Follow(ctx, nil, func(Update) { cancel() }), context.Canceled)
}
