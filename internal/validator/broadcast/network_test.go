package broadcast

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/proxy"
	cmtstate "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	testTimeout = time.Minute
	// unreachedTimeout fails a test that depends on its expiry.
	unreachedTimeout = time.Hour
)

// testValidator is CometBFT with a Path and an application that accepts everything.
type testValidator struct {
	abci.BaseApplication
	path     *Path
	signer   types.PrivValidator
	listener net.Listener
	gossip   *p2p.Switch
	// proposed is the content of this validator's blocks.
	proposed atomic.Pointer[[][]byte]
	relayed  chan []byte
	// firstBlockDelay stands for a slow machine.
	firstBlockDelay time.Duration
}

func (v *testValidator) FinalizeBlock(ctx context.Context, request *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	if request.Height == 1 {
		time.Sleep(v.firstBlockDelay)
	}
	return v.BaseApplication.FinalizeBlock(ctx, request)
}

func (v *testValidator) PrepareProposal(context.Context, *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	return &abci.ResponsePrepareProposal{Txs: *v.proposed.Load()}, nil
}

// createValidators returns validators of one region that have not started and have no gossip links.
func createValidators(t testing.TB, count int) []*testValidator {
	listeners := map[string]net.Listener{}
	network := ledgertest.NewNetwork(ledgertest.Config{ValidatorCount: count, RegionCount: 1, EditRegistration: func(node *pb.NodeRegistration) {
		if node.Validator != nil {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			t.Cleanup(func() { _ = listener.Close() })
			listeners[node.Name], node.Address = listener, listener.Addr().String()
		}
	}})
	registry, err := protocol.NewGenesisRegistry(network.Genesis)
	require.NoError(t, err)
	genesis := &types.GenesisDoc{ChainID: network.Chain.ID()}
	for _, node := range registry.ListValidators() {
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{PubKey: ed25519.PubKey(node.Validator.ConsensusKey), Power: 1})
	}
	var validators []*testValidator
	for _, name := range network.Validators {
		v, keys := &testValidator{listener: listeners[name], relayed: make(chan []byte, 16)}, network.NodeKeys[name]
		v.proposed.Store(&[][]byte{})
		v.path = New(Options{
			Name: name, Key: keys.Node, Logger: slog.New(slog.DiscardHandler),
			GetRegistry:    func() *protocol.Registry { return registry },
			HasWork:        func() bool { return true },
			AddTransaction: func(transaction []byte) (bool, error) { v.relayed <- transaction; return true, nil },
		})
		v.attachConsensus(t, genesis, keys.Consensus)
		validators = append(validators, v)
	}
	return validators
}

func (v *testValidator) attachConsensus(t testing.TB, genesis *types.GenesisDoc, key *protocol.PrivateKey) {
	state, err := cmtstate.MakeGenesisState(genesis)
	require.NoError(t, err)
	states, blocks := cmtstate.NewStore(dbm.NewMemDB(), cmtstate.StoreOptions{}), store.NewBlockStore(dbm.NewMemDB())
	application, events := proxy.NewAppConns(proxy.NewLocalClientCreator(v), proxy.NopMetrics()), types.NewEventBus()
	require.NoError(t, states.Save(state))
	require.NoError(t, application.Start())
	require.NoError(t, events.Start())

	settings := config.DefaultConsensusConfig()
	settings.SetWalFile(filepath.Join(t.TempDir(), "wal"))
	settings.TimeoutPropose, settings.PeerGossipSleepDuration = unreachedTimeout, 5*time.Millisecond
	executor := cmtstate.NewBlockExecutor(states, log.NewNopLogger(), application.Consensus(), &mempool.NopMempool{}, cmtstate.EmptyEvidencePool{}, blocks)
	machine := consensus.NewState(settings, state, executor, blocks, &mempool.NopMempool{}, cmtstate.EmptyEvidencePool{})
	seed := key.Seed()
	v.signer = plainSigner{types.NewMockPVWithParams(ed25519.PrivKey(slices.Concat(seed[:], key.PublicBytes())), false, false)}
	v.path.Attach(machine, executor, blocks, v.signer)

	reactor := consensus.NewReactor(machine, false)
	reactor.SetEventBus(events)
	v.gossip = p2p.MakeSwitch(config.TestP2PConfig(), 0, func(_ int, created *p2p.Switch) *p2p.Switch {
		created.AddReactor("CONSENSUS", reactor)
		return created
	})
	v.gossip.SetLogger(log.NewNopLogger())
	reactor.SetSwitch(DelayGossip(v.gossip, 50*time.Millisecond))
}

// plainSigner signs no vote extensions, which are off.
type plainSigner struct{ types.PrivValidator }

func (s plainSigner) SignVote(chainID string, vote *cmtproto.Vote) error {
	defer func() { vote.ExtensionSignature = nil }()
	return s.PrivValidator.SignVote(chainID, vote)
}

func startValidators(t *testing.T, validators ...*testValidator) {
	for _, v := range validators {
		server, err := transport.NewServer(v.path.Key, v.path.GetRegistry)
		require.NoError(t, err)
		v.path.RegisterService(server)
		var tasks sync.WaitGroup
		tasks.Go(func() { _ = server.Serve(v.listener) }) // It fails at once if the test has closed the listener.
		tasks.Go(func() { v.path.Run(t.Context()) })
		require.NoError(t, v.gossip.Start())
		t.Cleanup(func() {
			server.Stop()
			tasks.Wait()
			v.path.Detach()
			require.NoError(t, v.gossip.Stop())
		})
	}
}

func waitForHeight(t *testing.T, height int64, validators ...*testValidator) {
	t.Helper()
	for _, v := range validators {
		require.Eventually(t, func() bool { return v.path.blocks.Height() >= height }, testTimeout, time.Millisecond, "validator=%s", v.path.Name)
		require.Equal(t, validators[0].path.blocks.LoadBlockMeta(height).BlockID, v.path.blocks.LoadBlockMeta(height).BlockID)
	}
}

func connectGossip(first, second *testValidator) {
	p2p.Connect2Switches([]*p2p.Switch{first.gossip, second.gossip}, 0, 1)
}
