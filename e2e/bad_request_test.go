package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestBadRequestNamesTheCauseAndChangesNothing(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	requireRefusals(n)
	const args = `{"key":"k","value":1}`
	for expected, arguments := range map[string][]string{
		"is not a JSON object":        {"tx", "kv", "put", `{"key":`},
		"got 2 arguments, expected 3": {"tx", "kv", "put"},
		`"ledger"`:                    {"tx", "ledger", "put", args},
		`"compute-9"`:                 {"tx", "kv", "put", args, "--node", "compute-9"},
		"no such file or directory":   {"tx", "kv", "put", args, "--receipt", n.getNodePath("missing/receipt.json")},
		"does not exist":              {"devnet", "kill", "compute-0", "compute-9"},
		"--validators=4, not 7":       {"devnet", "up", "--validators", "7"},
		"does not apply to this node": {"devnet", "fault", "validator-0", "wrong-root"},
	} {
		assert.Contains(t, n.runFailing(1, arguments...), expected)
	}
	n.run("tx", "kv", "put", `{"key":"last","value":1}`, "--node", "compute-0")
	require.JSONEq(t, `{"key":"last","value":1}`, n.run("list", "kv"))
}

// requireRefusals sends the transactions that the client library would refuse to build.
func requireRefusals(n *network) {
	t := n.t
	_, opened := n.openClient(client.Options{})
	registry, err := protocol.NewGenesisRegistry(opened.Genesis)
	require.NoError(t, err)
	connection, err := transport.Dial(registry.Nodes["compute-0"].Registration, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, connection.Close()) }()

	key := opened.GetDefaultAccountKey()
	signPut := func(chainID, value string, lifetime time.Duration) *pb.Signed {
		return protocol.NewChain(chainID).SignMessage(key, protocol.DomainTransaction, &pb.TransactionBody{
			Runtime: "kv", Account: key.PublicBytes(), Nonce: make([]byte, protocol.NonceSize), ExpiryUnixMs: time.Now().Add(lifetime).UnixMilli(),
			Method: "put", Args: []byte(`{"key":"k","value":"` + value + `"}`),
		})
	}
	chainID := opened.Genesis.ChainId
	valid := signPut(chainID, "v", time.Minute)
	for _, test := range []struct {
		transaction  *pb.Signed
		expectedCode pb.RefusalCode
		expectedText string
	}{
		{&pb.Signed{Body: valid.Body[:len(valid.Body)-1], Signature: valid.Signature}, pb.RefusalCode_REFUSAL_CODE_MALFORMED, "body"},
		{signPut(chainID, strings.Repeat("v", protocol.MaxTransactionBytes), time.Minute), pb.RefusalCode_REFUSAL_CODE_TOO_LARGE, "1048576"},
		{signPut(chainID, "v", -time.Minute), pb.RefusalCode_REFUSAL_CODE_EXPIRED, "expir"},
		{signPut(chainID, "v", time.Hour), pb.RefusalCode_REFUSAL_CODE_EXPIRY_TOO_FAR, "expir"},
		{&pb.Signed{Body: signPut(chainID, "w", time.Minute).Body, Signature: valid.Signature}, pb.RefusalCode_REFUSAL_CODE_INVALID_SIGNATURE, "is not signed by"},
		{signPut("another-chain", "v", time.Minute), pb.RefusalCode_REFUSAL_CODE_INVALID_SIGNATURE, "is not signed by"},
	} {
		request := &pb.Request{Runtime: "kv", Kind: &pb.Request_Submit{Submit: &pb.SubmitRequest{Transaction: test.transaction}}}
		response, err := pb.NewRuntimeServiceClient(connection).Call(t.Context(), request)
		require.NoError(t, err)
		assert.Equal(t, test.expectedCode, response.GetRefusal().GetCode())
		assert.Contains(t, response.GetRefusal().GetMessage(), test.expectedText)
	}
}
