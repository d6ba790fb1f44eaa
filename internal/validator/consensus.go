package validator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/blocksync"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/proxy"
	cometstate "github.com/cometbft/cometbft/state"
	cometstore "github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/validator/broadcast"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// genesisAppHash is in the header of block 1, against which nothing can be proved.
var genesisAppHash = make([]byte, protocol.HashSize)

// consensusEngine is CometBFT, assembled from its reactors. Its node package is not used, because
// that brings an RPC server, an indexer and a second network stack into the binary.
type consensusEngine struct {
	blocks    *cometstore.BlockStore
	states    cometstate.Store
	events    *types.EventBus
	app       proxy.AppConns
	machine   *consensus.State
	reactor   *consensus.Reactor
	transport *p2p.MultiplexTransport
	peers     *p2p.Switch
	address   *p2p.NetAddress

	surveyedHeight atomic.Int64
}

type fastStore interface {
	cometstate.Store
	LoadValidatorsFast(height int64) (*types.ValidatorSet, error)
}

// executorStore omits proposer priorities, which the block executor does not read. It loads the
// validators for each block, and would replay the rotation of up to 100,000 heights each time.
type executorStore struct{ fastStore }

func (s executorStore) LoadValidators(height int64) (*types.ValidatorSet, error) {
	return s.LoadValidatorsFast(height)
}

func (v *validator) buildConsensusConfig() *config.ConsensusConfig {
	settings, timeout := config.DefaultConsensusConfig(), v.directory.Config.Validator.ProposeTimeout.Duration
	settings.TimeoutPropose, settings.TimeoutProposeDelta = timeout, timeout/2
	settings.TimeoutPrevote, settings.TimeoutPrevoteDelta = timeout/5, timeout/5
	settings.TimeoutPrecommit, settings.TimeoutPrecommitDelta = timeout/10, timeout/5
	// Gossip is only the fallback of the fast path, which also replaces timeout_commit.
	settings.PeerGossipSleepDuration = 50 * time.Millisecond
	return settings
}

func buildLinkConfig() *config.P2PConfig {
	settings := config.DefaultP2PConfig()
	settings.AllowDuplicateIP, settings.MaxNumInboundPeers = true, protocol.MaxValidators
	settings.FlushThrottleTimeout, settings.MaxPacketMsgPayloadSize = 10*time.Millisecond, 32<<10
	settings.SendRate, settings.RecvRate = 256<<20, 256<<20
	return settings
}

func buildGenesisDocument(genesis *pb.Genesis) (*types.GenesisDoc, error) {
	registry, err := protocol.NewGenesisRegistry(genesis)
	if err != nil {
		return nil, err
	}
	document := &types.GenesisDoc{ChainID: genesis.ChainId, GenesisTime: time.UnixMilli(genesis.TimeUnixMs).UTC(), AppHash: genesisAppHash, ConsensusParams: types.DefaultConsensusParams()}
	document.ConsensusParams.Block.MaxBytes, document.ConsensusParams.Evidence.MaxBytes = protocol.MaxBlockBytes, 0
	// CometBFT never deletes the header and commit of a block that it prunes before evidence for it expires.
	document.ConsensusParams.Evidence.MaxAgeNumBlocks, document.ConsensusParams.Evidence.MaxAgeDuration = protocol.MinRetainedBlocks, time.Nanosecond
	for _, node := range registry.ListValidators() {
		document.Validators = append(document.Validators, types.GenesisValidator{PubKey: ed25519.PubKey(node.Validator.ConsensusKey), Power: ledger.ValidatorPower})
	}
	return document, document.ValidateAndComplete()
}

func convertPrivateKey(key *protocol.PrivateKey) ed25519.PrivKey {
	seed := key.Seed()
	return slices.Concat(seed[:], key.PublicBytes())
}

// openConsensus opens CometBFT's databases, and replays the blocks that the ledger state lacks.
func (v *validator) openConsensus(ctx context.Context) error {
	genesis, genesisErr := buildGenesisDocument(v.directory.Genesis)
	app, appErr := newApplication(v)
	if err := cmp.Or(genesisErr, appErr); err != nil {
		return err
	}
	engine := &consensusEngine{
		blocks: cometstore.NewBlockStore(v.archive.getTable(blockPrefix)),
		states: cometstate.NewStore(v.archive.getTable(consensusPrefix), cometstate.StoreOptions{DiscardABCIResponses: true}),
		events: types.NewEventBus(),
		app:    proxy.NewAppConns(proxy.NewLocalClientCreator(app), proxy.NopMetrics()),
	}
	v.consensus = engine
	state, err := engine.states.LoadFromDBOrGenesisDoc(genesis)
	if err := cmp.Or(err, engine.app.Start(), engine.events.Start()); err != nil {
		return err
	}
	if err := consensus.NewHandshaker(engine.states, state, engine.blocks, genesis).HandshakeWithContext(ctx, engine.app); err != nil {
		return fmt.Errorf("replay blocks: %w", err)
	}
	app.isReplaying = false
	state, stateErr := engine.states.Load()
	if err := cmp.Or(stateErr, app.checkHalt()); err != nil {
		return err
	}
	return v.createSwitch(v.createReactors(state))
}

func (v *validator) createReactors(state cometstate.State) map[string]p2p.Reactor {
	engine, logger := v.consensus, cometLogger{v.logger}
	settings, evidence := v.buildConsensusConfig(), evidenceLog{logger: v.logger, lineRate: newLineLimiter()}
	executor := cometstate.NewBlockExecutor(executorStore{engine.states.(fastStore)}, logger, engine.app.Consensus(), &mempool.NopMempool{}, evidence, engine.blocks,
		cometstate.BlockExecutorWithBlockTimeTolerance(settings.BlockTimeTolerance))
	engine.machine = consensus.NewState(settings, state.Copy(), executor, engine.blocks, &mempool.NopMempool{}, evidence)
	engine.machine.SetLogger(logger)
	(&consensusWAL{rows: v.archive.getTable(walPrefix), getCommittedHeight: engine.blocks.Height, maxHeightBytes: maxWALHeightBytes}).install(engine.machine)
	v.fastPath.Attach(engine.machine, executor, engine.blocks, v.signer)
	engine.reactor = consensus.NewReactor(engine.machine, true)
	engine.reactor.SetEventBus(engine.events)
	// Adaptive sync stays off, since it would vote before the validator has caught up.
	blockSync := blocksync.NewReactor(true, false, state.Copy(), executor, engine.blocks, v.signer.address, 0, blocksync.NopMetrics())
	return map[string]p2p.Reactor{"CONSENSUS": engine.reactor, "BLOCKSYNC": blockSync}
}

func (v *validator) createSwitch(reactors map[string]p2p.Reactor) error {
	listenAddress, err := net.ResolveTCPAddr("tcp", v.directory.Config.Validator.ConsensusListenAddress)
	if err != nil {
		return fmt.Errorf("consensus_listen_address: %w", err)
	}
	if listenAddress.IP == nil {
		listenAddress.IP = net.IPv4zero
	}
	engine, logger, settings := v.consensus, cometLogger{v.logger}, buildLinkConfig()
	key := p2p.NodeKey{PrivKey: convertPrivateKey(v.directory.Keys.Node)}
	engine.address = p2p.NewNetAddress(key.ID(), listenAddress)
	info := p2p.DefaultNodeInfo{
		ProtocolVersion: p2p.NewProtocolVersion(version.P2PProtocol, version.BlockProtocol, 0),
		DefaultNodeID:   key.ID(), ListenAddr: listenAddress.String(), Network: v.chain.ID(), Moniker: v.name,
	}
	for _, reactor := range reactors {
		for _, channel := range reactor.GetChannels() {
			info.Channels = append(info.Channels, channel.ID)
		}
	}
	connection := p2p.MConnConfig(settings)
	connection.PingInterval, connection.PongTimeout = pingInterval, pongTimeout
	engine.transport = p2p.NewMultiplexTransport(info, key, connection)
	handshakes := newHandshakeFilter(listenAddress.Port)
	p2p.MultiplexTransportConnFilters(handshakes.admitConnection)(engine.transport)
	// Filters run concurrently with the listener, so this limit bounds the connections that await them.
	p2p.MultiplexTransportMaxIncomingConnections(settings.MaxNumInboundPeers + 2*protocol.MaxConsensusHandshakes)(engine.transport)
	engine.peers = p2p.NewSwitch(settings, engine.transport, p2p.SwitchPeerFilters(func(_ p2p.IPeerSet, peer p2p.Peer) error {
		handshakes.releaseConnection(peer.RemoteAddr())
		return v.checkPeer(peer.ID())
	}))
	engine.peers.SetLogger(logger)
	engine.peers.SetNodeInfo(info)
	engine.peers.SetAddrBook(emptyAddressBook{})
	engine.peers.SetNodeKey(&key)
	for name, reactor := range reactors {
		reactor.SetLogger(logger)
		engine.peers.AddReactor(name, reactor)
	}
	// Gossip then has half of the timeout left to deliver a proposal that was not pushed.
	engine.reactor.SetSwitch(broadcast.DelayGossip(engine.peers, v.directory.Config.Validator.ProposeTimeout.Duration/2))
	return nil
}

func (v *validator) startConsensus(ctx context.Context) error {
	engine := v.consensus
	if err := engine.transport.Listen(*engine.address); err != nil {
		return fmt.Errorf("consensus_listen_address: %w", err)
	}
	latest, err := v.fetchHighestBlock(ctx)
	if err != nil {
		return err
	}
	v.signer.observeSurvey(latest)
	engine.surveyedHeight.Store(int64(latest.GetHeader().GetHeight()))
	go func() {
		// The state machine ends by itself after a failed write to its storage.
		engine.machine.Wait()
		v.stop(errors.New("consensus has failed; the log names the cause"))
	}()
	return engine.peers.Start()
}

// isSyncing also compares heights, because CometBFT skips block sync with fewer than six validators.
func (e *consensusEngine) isSyncing() bool {
	return e.reactor.WaitSync() || e.blocks.Height() < e.surveyedHeight.Load()
}

// closeConsensus waits for the block that is being applied, unless that block fails.
func (v *validator) closeConsensus() error {
	closed := make(chan error, 1)
	go func() {
		v.fastPath.Detach()
		closed <- v.consensus.close()
	}()
	select {
	case err := <-closed:
		return err
	case err := <-v.blockFailures:
		return err
	}
}

func (e *consensusEngine) close() (err error) {
	if e.peers.IsRunning() {
		err = e.peers.Stop()
	}
	return errors.Join(err, e.transport.Close(), e.events.Stop(), e.app.Stop(), e.states.Close(), e.blocks.Close())
}
