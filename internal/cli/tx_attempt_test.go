package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/protocol"
)

// Another kind of key would be another key, under which a resumed command executes again.
func TestGeneratedKeyIsTimedUnlessAnEarlierTokenNamesAnotherKind(t *testing.T) {
	signer, err := client.New(mocknet.Start(t).Genesis, client.Options{})
	require.NoError(t, err)
	defer signer.Close()
	for version, expected := range map[uint8][2]bool{1: {false, false}, 2: {true, false}, resumeTokenVersion: {true, true}} {
		nowUnixMs := time.Now().UnixMilli()
		attempt := callAttempt{
			client: signer, key: protocol.GeneratePrivateKey(), call: client.Call{Runtime: "kv", Method: "put", Args: []byte("{}")},
			token: resumeToken{Version: version, ExpiryUnixMs: nowUnixMs, FirstAttemptUnixMs: nowUnixMs},
		}
		transaction, err := attempt.signWithToken()
		require.NoError(t, err)
		key := transaction.Body.IdempotencyKey
		require.Equal(t, expected, [2]bool{key.IsTransient, key.IsTimed}, "version=%d", version)
	}
}
