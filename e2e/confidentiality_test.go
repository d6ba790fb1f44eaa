package e2e

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// mockPeer has the key and the address of a compute node. It records what the real nodes send it.
type mockPeer struct {
	pb.UnimplementedPeerServiceServer
	t           *testing.T
	hosts       []*pb.NodeRegistration
	connections *transport.Connections

	mutex    sync.Mutex
	received []byte
}

func (m *member) startMockPeer(node string) *mockPeer {
	config, configErr := nodedir.ReadConfig(m.getNodePath(node))
	keys, keysErr := nodedir.ReadKeys(m.getNodePath(node))
	genesis, genesisErr := configfile.ReadGenesis(m.cooperative.getGenesisPath())
	require.NoError(m.t, errors.Join(configErr, keysErr, genesisErr))
	registry, registryErr := protocol.NewGenesisRegistry(genesis)
	getRegistry := func() *protocol.Registry { return registry }
	server, serverErr := transport.NewServer(keys.Node, getRegistry)
	listener, listenErr := net.Listen("tcp", config.ListenAddress)
	require.NoError(m.t, errors.Join(registryErr, serverErr, listenErr))

	peer := &mockPeer{t: m.t, hosts: registry.ListHosts("kv"), connections: transport.NewConnections(keys.Node, getRegistry)}
	pb.RegisterPeerServiceServer(server, peer)
	go func() { _ = server.Serve(listener) }()
	m.t.Cleanup(server.Stop)
	m.t.Cleanup(peer.connections.Close)
	return peer
}

func (p *mockPeer) Deliver(stream pb.PeerService_DeliverServer) error {
	for {
		envelope, err := stream.Recv()
		if err != nil {
			return err
		}
		p.mutex.Lock()
		p.received = append(p.received, protocol.Marshal(envelope)...)
		p.mutex.Unlock()
	}
}

func (p *mockPeer) hasReceived(text string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return bytes.Contains(p.received, []byte(text))
}

// requestData asks each founder's compute node for the state and the rounds of "kv", and returns
// the distinct status codes. The answer to a RoundsRequest arrives through Deliver.
func (p *mockPeer) requestData() (statusCodes []codes.Code) {
	ctx := p.t.Context()
	for _, host := range p.hosts {
		connection, err := p.connections.Get(host.Name)
		require.NoError(p.t, err)
		messages, err := pb.NewPeerServiceClient(connection).Deliver(ctx)
		require.NoError(p.t, err)
		request := &pb.PeerMessage{Kind: &pb.PeerMessage_RoundsRequest{RoundsRequest: &pb.RoundsRequest{FirstRound: 1, RoundCount: protocol.MaxFetchRounds}}}
		_ = messages.Send(&pb.PeerEnvelope{Runtime: "kv", Message: request})
		_, _ = messages.CloseAndRecv()

		service := pb.NewSyncServiceClient(connection)
		_, roundsErr := service.FetchStoredRounds(ctx, &pb.StoredRoundsRequest{Runtime: "kv", FirstRound: 1, RoundCount: 1})
		parts, err := service.FetchChunk(ctx, &pb.ChunkRequest{Runtime: "kv", MaxBytes: 1 << 20})
		require.NoError(p.t, err)
		_, chunkErr := parts.Recv()
		_, proposalsErr := service.FetchSavedProposals(ctx, &pb.SavedProposalsRequest{Runtime: "kv", Round: 1})
		statusCodes = append(statusCodes, status.Code(roundsErr), status.Code(chunkErr), status.Code(proposalsErr))
	}
	slices.Sort(statusCodes)
	return slices.Compact(statusCodes)
}

func (m *member) waitUntilServed(peer *mockPeer, text string) {
	m.t.Helper()
	m.waitUntil("the peer is served", func() bool { return slices.Equal(peer.requestData(), []codes.Code{codes.OK}) && peer.hasReceived(text) })
}

func TestOnlyCurrentHostsAndAccountsWithARoleGetData(t *testing.T) {
	t.Parallel()
	c := createCooperative(t, time.Hour)
	north, central := c.members[0], c.createMember("central")
	contributionPath := central.writeOutput("member", "contribute", central.createNode("removed", "--runtimes", "kv"))
	c.enactProposal("--admit-member", contributionPath, "--set-hosts", "kv=north,south,east,west,central")
	peers := map[string]*mockPeer{"removed": central.startMockPeer("removed")}
	for node, runtime := range map[string]string{"control": "kv", "suspended": "kv", "revoked": "kv", "other-runtime": "claims", "unregistered": "kv"} {
		if requestPath := north.createNode(node, "--runtimes", runtime); node != "unregistered" {
			north.publishRequest(requestPath)
		}
		peers[node] = north.startMockPeer(node)
	}
	earlyMarker, lateMarker := rand.Text(), rand.Text()
	north.putValue(earlyMarker)
	for _, node := range []string{"control", "removed", "suspended", "revoked"} {
		north.waitUntilServed(peers[node], earlyMarker)
	}

	north.installGenesis()
	north.updateNode("revoked", "--rotate", "node")
	c.enactProposal("--remove-member", "central", "--suspend-node", "suspended")
	// A node that proves a later round has seen the block with these changes.
	for _, m := range c.members[:4] {
		north.putValue("later", "--node", m.name+"-compute")
	}
	north.putValue(lateMarker)
	excluded := []string{"removed", "suspended", "revoked", "other-runtime", "unregistered"}
	for _, node := range excluded {
		require.Equal(t, []codes.Code{codes.PermissionDenied}, peers[node].requestData(), node)
	}
	north.waitUntilServed(peers["control"], lateMarker)

	central.installGenesis()
	require.Contains(t, central.runFailing(1, "governance", "vote", central.writeOutput("governance", "propose", "--halt-height", "0")), "is not registered")
	for _, command := range [][]string{{"get", "kv", lateMarker}, {"list", "kv"}} {
		require.Contains(t, c.members[1].runFailing(1, command...), "forbidden")
	}
	for _, node := range excluded {
		require.False(t, peers[node].hasReceived(lateMarker), node)
	}
	require.False(t, peers["other-runtime"].hasReceived(earlyMarker) || peers["unregistered"].hasReceived(earlyMarker))

	c.enactProposal("--reinstate-node", "suspended")
	north.waitUntilServed(peers["suspended"], lateMarker)
}

// findFiles returns the files under root that hold secret: raw, in hexadecimal or in base64.
func findFiles(t *testing.T, root string, secret []byte) (paths []string) {
	forms := [][]byte{secret, hex.AppendEncode(nil, secret), bytes.ToUpper(hex.AppendEncode(nil, secret))}
	for offset := range 3 {
		forms = append(forms, base64.StdEncoding.AppendEncode(nil, secret[offset:][:(len(secret)-offset)/3*3]))
	}
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if slices.ContainsFunc(forms, func(form []byte) bool { return bytes.Contains(content, form) }) {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func TestMarkerAndKeysReachNoValidatorLogOrTraffic(t *testing.T) {
	t.Parallel()
	c := createCooperative(t, 2*time.Second)
	north, marker := c.members[0], rand.Text()
	north.putValue(marker)
	require.NotZero(t, north.start("tx", "kv", marker, `{"unknown": "`+marker+`"}`).wait())
	north.run("devnet", "wipe", "north-compute")
	north.run("devnet", "start", "north-compute")
	for _, m := range c.members {
		require.Contains(t, north.run("get", "kv", marker, "--node", m.name+"-compute"), marker)
	}
	// After SIGKILL, recent writes are in write-ahead logs, which are not compressed.
	c.runInParallel(c.members, "devnet", "kill", "--all")

	var computeFiles []string
	secrets, publicPaths := [][]byte{[]byte(marker)}, []string{c.capturePath, c.getGenesisPath()}
	for _, m := range c.members {
		validatorPath, computePath := m.getNodePath(m.name+"-validator"), m.getNodePath(m.name+"-compute")
		computeFiles = append(computeFiles, findFiles(t, computePath, []byte(marker))...)
		publicPaths = append(publicPaths, filepath.Join(validatorPath, "data"), filepath.Join(validatorPath, "node.log"), filepath.Join(computePath, "node.log"))
		keyPaths, err := filepath.Glob(filepath.Join(m.getNodePath("*"), "keys", "*"))
		require.NoError(t, err)
		for _, path := range append(keyPaths, filepath.Join(m.homePath, "operator.key")) {
			seed, err := configfile.ReadSeed(path)
			require.NoError(t, err)
			secrets = append(secrets, seed[:])
		}
	}
	require.NotEmpty(t, computeFiles, "the search must find the marker where it belongs")
	// The ALPN extension of a TLS ClientHello is not encrypted.
	require.NotEmpty(t, findFiles(t, c.capturePath, []byte("\x00\x10\x00\x05\x00\x03\x02h2")), "the proxies must have captured the links")
	for _, secret := range secrets {
		for _, path := range publicPaths {
			require.Empty(t, findFiles(t, path, secret))
		}
	}
}
