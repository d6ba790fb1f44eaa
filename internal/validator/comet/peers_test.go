package comet

import (
	"context"
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestEachValidatorHasItsSuccessorAndUpToEightDistinctLinks(t *testing.T) {
	var validators []*pb.NodeRegistration
	for count := 1; count <= 150; count++ {
		validators = append(validators, &pb.NodeRegistration{Name: fmt.Sprintf("%03d", count)})
		links := map[string][]string{}
		for index, node := range validators {
			for rank, neighbor := range selectNeighbors(validators, node.Name) {
				require.Equal(t, rank == 0, neighbor == validators[(index+1)%count])
				require.NotContains(t, links[node.Name], neighbor.Name, "validator_count=%d", count)
				links[node.Name], links[neighbor.Name] = append(links[node.Name], neighbor.Name), append(links[neighbor.Name], node.Name)
			}
		}
		for _, node := range validators {
			require.Len(t, links[node.Name], min(count-1, 2*outboundPeerCount), "validator_count=%d", count)
		}
	}
}

// startLinks runs a node's switch on a free port of 127.0.0.1, without dialing anyone.
func startLinks(t *testing.T, c *cluster, n *node) (links *Links, port string) {
	reserved := must(net.Listen("tcp", "127.0.0.1:0"))
	require.NoError(t, reserved.Close())
	p := c.openProcess(n)
	t.Cleanup(p.close)
	links = must(p.engine.Listen(LinkOptions{NodeKey: n.keys.Node, ListenAddress: reserved.Addr().String()}))
	started := make(chan struct{})
	p.running.Go(func() {
		assert.NoError(t, p.engine.runConsensus(p.ctx, links.peers, func(context.Context) { close(started) }))
		assert.NoError(t, links.Close())
	})
	<-started
	return links, fmt.Sprint(reserved.Addr().(*net.TCPAddr).Port)
}

func TestEveryAddressOfAHostNameIsDialed(t *testing.T) {
	c := newCluster(t, 4, 0)
	dialer, _ := startLinks(t, c, c.nodes[0])
	_, port := startLinks(t, c, c.nodes[1])
	dialer.lookUpHost = func(context.Context, string) ([]net.IPAddr, error) {
		return []net.IPAddr{{IP: net.IPv6loopback}, {IP: net.IPv4(127, 0, 0, 1)}}, nil
	}
	target := proto.CloneOf(c.registry.Nodes[c.nodes[1].name].Registration)
	target.Validator.ConsensusAddress = "validator.test:" + port
	require.NoError(t, dialer.dialPeer(t.Context(), target))
	require.Equal(t, 1, dialer.CountPeers())
}

func TestHandshakeWithItselfLeavesTheSwitchRunning(t *testing.T) {
	c := newCluster(t, 4, 0)
	links, port := startLinks(t, c, c.nodes[0])
	err := links.dialAddress(fmt.Sprintf("%s@127.0.0.1:%s", getPeerID(c.registry.Nodes[c.nodes[0].name].Registration), port))
	require.ErrorContains(t, err, "self ID")
	require.True(t, links.peers.IsRunning())
}
