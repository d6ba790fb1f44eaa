package e2e

import (
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestFloodWithoutARoleIsRefusedAndItsAddressIsStillServed(t *testing.T) {
	t.Parallel()
	e := startEssentialNode(t)
	stream, err := e.service.Session(e.ctx)
	require.NoError(t, err)
	// A missing credential costs no signature check, so even a loaded node passes the rate.
	flood := &pb.Requests{Requests: slices.Repeat([]*pb.Request{{Runtime: "kv", Kind: &pb.Request_Read{Read: &pb.ReadRequest{}}}}, protocol.MaxMessageRequests)}
	var refusal *pb.Refusal
	for refusal.GetCode() != pb.RefusalCode_REFUSAL_CODE_OVERLOADED {
		require.NoError(t, stream.Send(flood))
		for count := 0; count < len(flood.Requests); {
			message, err := stream.Recv()
			require.NoError(t, err)
			refusal, count = message.Responses[0].GetRefusal(), count+len(message.Responses)
		}
	}
	require.Contains(t, refusal.Message, "max_unauthorized_requests_per_second")
	require.NotNil(t, e.readRound(0, 0).GetRead())
	e.run("tx", "kv", "put", `{"key":"k","value":1}`, "--node", essentialNodeName)
}

func TestValidatorSurvivesMoreUnfinishedHandshakesThanItsLimit(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	address := n.readConfig("validator-0").Validator.ConsensusListenAddress
	for range 2 * protocol.MaxValidators {
		connection, err := net.Dial("tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		// The validator starts each handshake by sending an ephemeral key.
		require.NoError(t, connection.SetReadDeadline(time.Now().Add(waitTimeout)))
		_, err = io.ReadFull(connection, make([]byte, 1))
		require.NoError(t, err)
	}
	// Every block now needs the vote of validator-0.
	n.run("devnet", "kill", "validator-1")
	n.run("tx", "kv", "put", `{"key":"k","value":1}`)
}
