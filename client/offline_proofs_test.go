package client

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestProofOfAValueHoldsNoOtherRow(t *testing.T) {
	f, north := newScopedFixture(t, Options{}, 3)
	page, err := f.client.ReadPrefix(f.ctx, f.AdminKey, PrefixQuery{Runtime: "claims", Prefix: "claim/"})
	require.NoError(t, err)
	proved := page.Entries[1]
	for _, key := range []*protocol.PrivateKey{f.AdminKey, north} {
		value, receipt, err := f.client.ProveKey(f.ctx, key, KeyQuery{Runtime: "claims", Key: proved.Key})
		require.NoError(t, err)
		require.Equal(t, proved.Value, value.JSON)
		execution, err := f.client.LightClient().CheckReceipt(receipt)
		require.NoError(t, err)
		require.EqualValues(t, proved.Value, execution.Outcome.Entry.Value)
		for _, entry := range page.Entries {
			require.Equal(t, entry.Key == proved.Key, bytes.Contains(protocol.Marshal(receipt), []byte(entry.Key)), entry.Key)
		}
	}
	value, _, err := f.client.ProveKey(f.ctx, north, KeyQuery{Runtime: "claims", Key: "claim/north/absent"})
	require.NoError(t, err)
	require.Nil(t, value.JSON)
	_, _, err = f.client.ProveKey(f.ctx, north, KeyQuery{Runtime: "claims", Key: "claim/south/absent"})
	require.True(t, HasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_FORBIDDEN), err)
	_, _, err = f.client.ProveKey(f.ctx, north, KeyQuery{Runtime: "claims", Key: proved.Key, MinRound: 1000})
	require.True(t, HasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_BEHIND), err)
}

func TestOnlyTheSigningAttemptAddsItsCallToAReceipt(t *testing.T) {
	f := newFixture(t, Options{})
	call := Call{Runtime: "kv", Method: "put", Args: json.RawMessage(`{"key":"k","value":1}`), IdempotencyKey: "k"}
	first, err := f.client.ExecuteCall(f.ctx, f.AdminKey, call)
	require.NoError(t, err)
	receipt, err := first.BuildReceiptWithCall()
	require.NoError(t, err)
	require.Empty(t, first.Receipt.TransactionBody)
	execution, err := f.client.LightClient().CheckReceipt(receipt)
	require.NoError(t, err)
	require.EqualValues(t, call.Args, execution.Call.Args)

	repetition, err := f.client.ExecuteCall(f.ctx, f.AdminKey, call)
	require.NoError(t, err)
	_, err = repetition.BuildReceiptWithCall()
	require.ErrorIs(t, err, ErrCallUnknown)
}
