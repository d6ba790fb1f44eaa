package validator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/storage/statesync"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/internal/validator/broadcast"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// drainPeriod is how long a validator that shuts down keeps relaying transactions. Its feeds end with
// the next block, after which compute nodes submit elsewhere.
const drainPeriod = 500 * time.Millisecond

// validator holds the parts of one running validator.
type validator struct {
	name      string
	directory *nodedir.Directory
	chain     *protocol.Chain
	logger    *slog.Logger
	// stop ends Run with a fatal error.
	stop     context.CancelCauseFunc
	draining atomic.Bool
	// blockFailures gets the error that has blocked consensus for ever, even if stop has another cause.
	blockFailures chan error

	ledger    *ledger.Ledger
	pool      *ledger.Pool
	state     *store.Store
	archive   archive
	signer    *signer
	registry  registryCache
	recent    *recentBlocks
	fastPath  *broadcast.Path
	trigger   blockTrigger
	consensus *consensusEngine
	faults    faultInjector
	// committed wakes runPostCommitTasks after a block.
	committed chan struct{}
}

// Run runs a validator until ctx ends, its storage fails, or it reaches a halt height. After any
// error but ErrSyncRequested the process must exit, because CometBFT cannot be stopped in the middle of a block.
func Run(ctx context.Context, directory *nodedir.Directory, logger *slog.Logger, metrics prometheus.Registerer) error {
	if err := (ledgerSync{directory, logger, statesync.NewProgress(metrics)}).run(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	runCtx, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stop(nil)
	v := &validator{
		name: directory.Config.Name, directory: directory, chain: protocol.NewChain(directory.Genesis.ChainId), logger: logger, stop: stop,
		recent: newRecentBlocks(), faults: newFaultInjector(directory), committed: make(chan struct{}, 1), blockFailures: make(chan error, 1),
	}
	v.fastPath = broadcast.New(broadcast.Options{
		Name: v.name, Key: directory.Keys.Node, GetRegistry: v.registry.getRegistry, BlockInterval: directory.Config.Validator.BlockInterval.Duration,
		AddTransaction: v.addTransaction, HasWork: v.trigger.hasWork, Logger: logger, Metrics: metrics,
	})
	if err := v.openStorage(); err != nil {
		return err
	}
	if err := v.openConsensus(ctx); err != nil {
		return err
	}
	v.registerMetrics(metrics)
	defer context.AfterFunc(ctx, func() {
		v.draining.Store(true)
		time.AfterFunc(drainPeriod, func() { stop(context.Cause(ctx)) })
	})()
	if err := v.serveUntilStopped(runCtx); err != nil {
		return err
	}
	cause := context.Cause(runCtx)
	if !errors.Is(cause, context.Cause(ctx)) && !errors.Is(cause, ErrSyncRequested) {
		return cause
	}
	if err := v.closeConsensus(); err != nil {
		return err
	}
	v.recent.releaseAll()
	if err := errors.Join(v.state.Close(), v.archive.Close()); err != nil || ctx.Err() != nil {
		return err
	}
	return cause
}

func (v *validator) openStorage() (err error) {
	if v.ledger, err = ledger.New(v.directory.Genesis); err != nil {
		return err
	}
	v.pool = v.ledger.NewPool()
	options := store.Options{Cache: pebble.NewCache(int64(v.directory.Config.CacheMiB) << 20), Logger: v.logger, MemTableBytes: 4 << 20}
	defer options.Cache.Unref()
	if v.archive.DB, err = pebble.Open(filepath.Join(v.directory.DataPath, "archive"), store.NewPebbleOptions(options)); err != nil {
		return err
	}
	options.FS, options.PageCacheBytes = orderedFS{vfs.Default, v.archive}, v.directory.Config.GetPageCacheBytes()
	if v.state, err = store.Open(filepath.Join(v.directory.DataPath, "state"), v.chain, options); err != nil {
		return err
	}
	v.signer, err = openSigner(v.directory.Keys.Consensus, v.archive, v.logger)
	return err
}

func (v *validator) serveUntilStopped(ctx context.Context) error {
	server, err := transport.NewServer(v.directory.Keys.Node, v.registry.getRegistry, grpc.MaxRecvMsgSize(2*protocol.MaxLedgerTransactionBytes))
	if err != nil {
		return err
	}
	pb.RegisterLedgerServiceServer(server, &ledgerService{validator: v})
	pb.RegisterSyncServiceServer(server, newSyncService(v))
	v.fastPath.RegisterService(server)
	listener, err := net.Listen("tcp", v.directory.Config.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen_address: %w", err)
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { v.stop(server.Serve(listener)) })
	tasks.Go(func() { v.fastPath.Run(ctx) })
	if err := v.startConsensus(ctx); err != nil {
		v.stop(err)
	} else {
		tasks.Go(func() { v.maintainPeers(ctx) })
		tasks.Go(func() { v.stop(v.discoverValidators(ctx)) })
		tasks.Go(func() { v.stop(v.runPostCommitTasks(ctx)) })
	}
	<-ctx.Done()
	server.Stop()
	tasks.Wait()
	return nil
}

// isStalled reports whether several empty blocks are overdue.
func (v *validator) isStalled() bool { return v.recent.getIdleTime() > 3*protocol.IdleBlockInterval }

func (v *validator) registerMetrics(metrics prometheus.Registerer) {
	addGauge := func(name, help string, read func() float64) {
		metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read))
	}
	addGauge("maren_ready", "1 while the validator has caught up and may sign.", func() float64 {
		if v.checkSynced() != nil || v.isStalled() || v.recent.getLatest() == nil || !v.signer.hasState() {
			return 0
		}
		return 1
	})
	addGauge("maren_ledger_height", "The height of the latest block.", func() float64 { return float64(v.recent.getLatest().getHeight()) })
	addGauge("maren_ledger_epoch", "The current epoch.", func() float64 { return float64(v.recent.getLatest().getEpoch()) })
	addGauge("maren_ledger_epoch_overdue_seconds", "The block time by which the epoch exceeds its duration.", func() float64 {
		return v.recent.getLatest().computeEpochOverrun().Seconds()
	})
	addGauge("maren_ledger_peers", "The number of consensus links.", func() float64 { return float64(v.consensus.peers.Peers().Size()) })
}

func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}
