package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestTimedKeysThroughTheGateway(t *testing.T) {
	t.Parallel()
	const args = `{"key":"counter","delta":1}`
	n := startNetwork(t, "--compute-nodes", "3", "--committee", "2+1", "--epoch", "2s")
	networkClient, opened := n.openClient(client.Options{})
	url, _ := n.startHTTPServer("gateway")
	token := n.readGatewayToken()
	type answer struct {
		Code          string `json:"code"`
		TransactionID string `json:"transaction_id"`
		Replayed      bool   `json:"replayed"`
	}
	postIncrement := func(key string, keyTime time.Time) (decoded answer) {
		body := strings.NewReader(`{"method":"increment","args":` + args + `}`)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url+"/v1/runtimes/kv/transactions", body)
		require.NoError(t, err)
		request.Header = http.Header{
			"Authorization": {"Bearer " + token}, "Idempotency-Key": {key}, "Idempotency-Key-Time": {keyTime.Format(time.RFC3339Nano)},
		}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, errors.Join(json.NewDecoder(response.Body).Decode(&decoded), response.Body.Close()))
		return decoded
	}
	executeIncrement := func(key string, keyTime time.Time) (*client.Result, error) {
		call := client.Call{Runtime: "kv", Method: "increment", Args: []byte(args), IdempotencyKey: key, KeyTime: keyTime}
		return networkClient.ExecuteCall(t.Context(), opened.GetDefaultAccountKey(), call)
	}
	ledger, err := ledgerclient.New(opened.Genesis, ledgerclient.Options{})
	require.NoError(t, err)
	defer ledger.Close()
	setKeyWindow := func(window time.Duration) {
		descriptor := n.readGenesisRegistry().Runtimes["kv"]
		descriptor.KeyWindowMs = window.Milliseconds()
		upgrade := &pb.GovernanceAction{Kind: &pb.GovernanceAction_UpgradeRuntime{UpgradeRuntime: descriptor}}
		_, err := governance.Enact(t.Context(), ledger, opened.Keyring, fmt.Sprint("key_window=", window), upgrade)
		require.NoError(t, err)
		expected := networkClient.LightClient().Chain().Hash(protocol.DomainDescriptor, protocol.Marshal(descriptor))
		read := client.Call{Runtime: "kv", Method: "delete", Args: []byte(`{"key":"absent"}`)}
		for deadline := time.Now().Add(waitTimeout); ; {
			result, err := networkClient.ExecuteCall(t.Context(), opened.GetDefaultAccountKey(), read)
			require.NoError(t, err)
			if result.DescriptorHash == expected {
				return
			}
			require.True(t, time.Now().Before(deadline), "the new descriptor is not in force")
		}
	}

	// The gateway, the command line and the Go client share a key.
	keyTime := time.Now().Add(-30 * time.Minute)
	first := postIncrement("a", keyTime)
	require.Equal(t, answer{TransactionID: first.TransactionID}, first)
	require.Contains(t, n.run("tx", "kv", "increment", args, "--idempotency-key", "a", "--key-time", keyTime.Format(time.RFC3339Nano)), first.TransactionID)
	second, err := executeIncrement("b", keyTime)
	require.NoError(t, err)
	require.Equal(t, answer{TransactionID: second.TransactionID.String(), Replayed: true}, postIncrement("b", keyTime))
	require.False(t, postIncrement("a", time.Now()).Replayed, "another time makes another key")
	_, err = executeIncrement("c", keyTime)
	require.NoError(t, err)

	require.Equal(t, "malformed", postIncrement("d", time.Now().Add(time.Hour)).Code)
	require.Equal(t, "key_window_expired", postIncrement("d", time.Now().Add(-2*time.Hour)).Code)

	// The shorter window deletes the rows, and the longer one does not admit their keys again.
	for _, window := range []time.Duration{10 * time.Minute, 24 * time.Hour} {
		setKeyWindow(window)
		require.Equal(t, "key_window_expired", postIncrement("c", keyTime).Code)
		_, err = executeIncrement("a", keyTime)
		require.ErrorIs(t, err, client.ErrKeyWindowExpired)
	}
	require.Contains(t, n.run("tx", "kv", "increment", `{"key":"counter","delta":0}`), `{"value":4}`)
}
