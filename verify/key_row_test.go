package verify_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/protocol"
)

func TestProofOfAKeyRowShowsThatRowAndNoOther(t *testing.T) {
	network := mocknet.Start(t)
	signer, err := client.New(network.Genesis, client.Options{})
	require.NoError(t, err)
	defer signer.Close()
	var transactions []*protocol.Transaction
	for index := range 8 {
		call := client.Call{Runtime: "kv", Method: "put", Args: []byte(`{}`), IdempotencyKey: fmt.Sprint(index)}
		call.IsKeyTransient = index%3 == 1
		if index%3 == 0 {
			call.KeyTime = time.Now()
		}
		transaction, err := signer.SignTransaction(protocol.GeneratePrivateKey(), call)
		require.NoError(t, err)
		transactions = append(transactions, transaction)
	}
	finalized := network.FinalizeRound("kv", transactions...)
	round, err := signer.LightClient().ResolveRound(finalized.Proof)
	require.NoError(t, err)

	for _, own := range transactions {
		keyHash := protocol.Hash(own.Body.IdempotencyKey.KeyHash)
		key := own.Body.IdempotencyKey
		rowKey := signer.LightClient().Chain().EncodeCompactKey(protocol.GetKeyIdentity(own.Account, key))
		if key.IsTransient && !key.IsTimed {
			rowKey = protocol.EncodeIdempotencyKey(1, own.Account, keyHash)
		}
		proof := finalized.ProveKeyRow(rowKey).GetKeyRow()
		value, err := round.CheckKeyRow(own.Account, keyHash, proof)
		require.NoError(t, err)
		first := protocol.MatchKeyRow(value, own.Body.IdempotencyKey.CallHash)
		require.Equal(t, own.ID[:], first.TransactionId)
		for _, other := range transactions {
			if other != own {
				require.False(t, bytes.Contains(proof.Trie, other.Account[:]), "the proof names another account")
				_, err = round.CheckKeyRow(other.Account, keyHash, proof)
				require.Error(t, err)
				_, err = round.CheckKeyRow(own.Account, protocol.Hash(other.Body.IdempotencyKey.KeyHash), proof)
				require.Error(t, err)
			}
		}
		proof.Rows[0].Value = bytes.Repeat([]byte{1}, len(value))
		_, err = round.CheckKeyRow(own.Account, keyHash, proof)
		require.Error(t, err)
	}
}
