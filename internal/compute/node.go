package compute

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/maren-ledger/maren/internal/compute/attestation"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/timeline"
	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// node holds what the replicas of one process share.
type node struct {
	name         string
	directory    *nodedir.Directory
	chain        *protocol.Chain
	logger       *slog.Logger
	metrics      prometheus.Registerer
	timeline     *timeline.Recorder
	startupNonce []byte
	ledger       *ledgerclient.Client
	peers        *transport.Connections
	// syncPeers keeps bulk transfers out of the connections that carry rounds.
	syncPeers        *transport.Connections
	blockCache       *pebble.Cache
	fileCache        *pebble.FileCache
	credentials      *credentialCache
	attestationWork  *ratelimit.Allowance
	clock            ledgerClock
	evidence         *evidenceFile
	validatorChanges validatorChangeFile
	address          transport.AddressMonitor
	// blockQueue holds the latest block of the feed, once every replica has checked it.
	blockQueue chan *pb.SignedBlock
	// forkEvidence is the block of the applied round that a second chain contradicts, or nil.
	forkEvidence atomic.Pointer[pb.BlockEvidence]
	// stop ends Run with a fatal error.
	stop context.CancelCauseFunc

	// A hosted runtime has a replica or a reopening. The map is replaced as a whole, by followLedger alone.
	replicas atomic.Pointer[map[string]*replica]
	epoch    atomic.Uint64
	// versions is what the node must state under the protocol version in force.
	versions atomic.Pointer[pb.SupportedVersions]
	// protocolVersion is the field of the latest summary.
	protocolVersion atomic.Uint32
	// damageCount counts the times that a runtime's storage was found damaged.
	damageCount atomic.Uint64

	// delayMeasurement is nil once the feed has shown its statement.
	delayMeasurement atomic.Pointer[delayMeasurement]

	// The remaining fields belong to followLedger.
	reopenings  map[string]*reopening
	newestBlock *pb.BlockHeader
}

// Run runs a compute node until ctx ends or its storage fails. When ctx ends, the node first hands
// its duties over.
func Run(
	ctx context.Context, directory *nodedir.Directory, logger *slog.Logger,
	metrics prometheus.Registerer, recorder *timeline.Recorder,
) error {
	config, key := directory.Config, directory.Keys.Node
	evidence, err := openEvidenceFile(directory.DataPath)
	if err != nil {
		return err
	}
	defer evidence.close()
	ledger, err := ledgerclient.New(directory.LoadEntryPoints(), ledgerclient.Options{
		Node: config.Name, Key: key, HandleFeedError: evidence.requestReport, Logger: logger,
	})
	if err != nil {
		return err
	}
	defer ledger.Close()
	runCtx, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stop(nil)
	// Each runtime has a state and a round log. The genesis lacks a node that registered later.
	databaseCount := 2 * max(2, len(ledger.GetRegistry().Nodes[config.Name].GetRegistration().GetRuntimes()))
	n := &node{
		name: config.Name, directory: directory, chain: ledger.LightClient().Chain(), logger: logger, metrics: metrics,
		timeline:        recorder,
		startupNonce:    make([]byte, protocol.NonceSize),
		ledger:          ledger,
		peers:           transport.NewConnections(key, ledger.GetRegistry),
		syncPeers:       transport.NewConnections(key, ledger.GetRegistry),
		blockCache:      store.NewCache(int64(config.CacheMiB)<<20, databaseCount),
		fileCache:       store.NewFileCache(ratelimit.GetDescriptorLimit() / transport.DescriptorShares),
		credentials:     newCache[string, *pb.Credential](cachedCredentialCount),
		attestationWork: attestation.NewNodeAllowance(),
		evidence:        evidence,
		blockQueue:      make(chan *pb.SignedBlock, 1),
		stop:            stop,
		reopenings:      map[string]*reopening{},
	}
	defer n.blockCache.Unref()
	defer n.fileCache.Unref()
	defer n.peers.Close()
	defer n.syncPeers.Close()
	n.validatorChanges.loadChanges(directory, ledger.LightClient())
	rand.Read(n.startupNonce)
	n.delayMeasurement.Store(&delayMeasurement{startTime: time.Now()})
	n.replicas.Store(&map[string]*replica{})
	metrics.MustRegister(nodeCollector{n})

	defer context.AfterFunc(ctx, func() {
		n.leaveCommittees(runCtx)
		stop(nil)
	})()
	if err := n.serveUntilStopped(runCtx); err != nil || ctx.Err() != nil {
		return err
	}
	return context.Cause(runCtx)
}

func (n *node) serveUntilStopped(ctx context.Context) error {
	server, err := transport.NewServer(n.directory.Keys.Node, n.ledger.GetRegistry)
	if err != nil {
		return err
	}
	pb.RegisterRuntimeServiceServer(server, newRuntimeService(n))
	pb.RegisterModuleServiceServer(server, &moduleService{node: n})
	pb.RegisterPeerServiceServer(server, newPeerService(n))
	pb.RegisterAttestationServiceServer(server, &attestationService{node: n})
	pb.RegisterSyncServiceServer(server, newSyncService(n))
	pb.RegisterEvidenceServiceServer(server, evidenceService{node: n})
	monitorAddress := n.address.Register(server, transport.AddressMonitorConfig{
		Node: n.name, ListenAddress: n.directory.Config.ListenAddress, Key: n.directory.Keys.Node, Logger: n.logger,
		ListReadyRuntimes: n.listReadyRuntimes,
	})
	listener, err := net.Listen("tcp", n.directory.Config.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen_address: %w", err)
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { n.stop(server.Serve(listener)) })
	tasks.Go(func() { monitorAddress(ctx) })
	tasks.Go(func() { n.reportStoredBlock(ctx) })
	tasks.Go(func() { n.reportReplacedBlocks(ctx) })
	tasks.Go(func() { n.storeQueuedBlocks(ctx) })
	var announcement sync.Once
	n.stop(n.followLedger(ctx, func(status *pb.NodeStatus) {
		announcement.Do(func() { tasks.Go(func() { n.announceReadiness(ctx, status.GetStatement()) }) })
	}))
	server.Stop()
	tasks.Wait()
	if errors.Is(context.Cause(ctx), errFork) {
		n.reportFork(ctx)
	}

	for _, hosted := range n.listReplicas() {
		err = errors.Join(err, hosted.close())
	}
	for _, task := range n.reopenings {
		err = errors.Join(err, task.close())
	}
	return err
}

func (n *node) listReplicas() map[string]*replica { return *n.replicas.Load() }

// getOperator returns the operator of a registered node, or "".
func (n *node) getOperator(name string) string {
	return n.ledger.GetRegistry().Nodes[name].GetRegistration().GetOperator()
}
