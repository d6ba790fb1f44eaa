package cli

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/testing/knownbug"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestDeployAcceptsTheCodeInForceWhileOtherCodeIsEnacted(t *testing.T) {
	network := mocknet.Start(t)
	client, err := ledgerclient.New(network.Genesis, ledgerclient.Options{})
	require.NoError(t, err)
	defer client.Close()
	inForce, enacted := network.SealModule(0, "kv", []byte("in force")), network.SealModule(0, "kv", []byte("enacted"))
	hash := network.Chain.Chain.Hash(protocol.DomainDescriptor, protocol.Marshal(inForce))
	network.PutRow(protocol.TableCommittees.Key("kv"), &pb.RuntimeCommittees{Current: &pb.Committee{DescriptorHash: hash[:]}})
	checkCode := func(code string) error {
		r := rollout{ledger: client, name: "kv", hash: network.Chain.Chain.Hash(protocol.DomainWasm, []byte(code))}
		return r.checkDeployedCode(t.Context(), enacted)
	}
	require.NoError(t, checkCode("enacted"))
	require.ErrorIs(t, checkCode("in force"), errOtherCodeEnacted)
	require.NotErrorIs(t, checkCode("other"), errOtherCodeEnacted)
	enacted.Retired = true
	violation := errors.New("deploy does not mention the enacted code")
	if err := checkCode("in force"); err != nil {
		require.ErrorIs(t, err, errOtherCodeEnacted)
		violation = nil
	}
	knownbug.ExpectFailure(t, "verify-final-2", "does not mention the enacted code", violation)
	require.ErrorContains(t, checkCode("other"), "exists with other code")
}
