package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"
	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/internal/testing/load/trace"
)

type hostOptions struct {
	tracePath, listenIP, dataDirectory string
	hostIndex                          int
	maxBlockBytes                      int64
	bundleInterval                     time.Duration
}

func newHostOptions() *hostOptions {
	return &hostOptions{listenIP: loopback, maxBlockBytes: 4 << 20, bundleInterval: 20 * time.Millisecond}
}

func runHost(ctx context.Context, network *topology, options *hostOptions) error {
	if options.hostIndex < 0 || options.hostIndex >= len(network.hosts) {
		return fmt.Errorf("host_index=%d is outside [0, %d)", options.hostIndex, len(network.hosts))
	}
	header, err := trace.ReadHeader(options.tracePath)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp(options.dataDirectory, "peer-")
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for index := options.hostIndex; index < network.validatorCount; index += len(network.hosts) {
		settings := buildConfig(filepath.Join(directory, fmt.Sprint("validator-", index)))
		settings.P2P.ListenAddress, settings.P2P.PersistentPeers = network.getConsensusAddress(options.listenIP, index), network.formatDialedPeers(index)
		group.Go(func() error {
			app := newApplication()
			err := app.openRuntimes(settings.DBDir(), header.Runtimes)
			if err == nil {
				err = runValidator(ctx, network, options, index, settings, app)
			}
			return errors.Join(err, app.closeRuntimes())
		})
	}
	return errors.Join(group.Wait(), os.RemoveAll(directory))
}

// buildConfig applies the tuning of maren's validators. Only the timeouts are longer, so that no
// full block misses its round; they cost nothing while every validator runs.
func buildConfig(directory string) *config.Config {
	settings := config.DefaultConfig().SetRoot(directory)
	settings.Moniker, settings.RPC.ListenAddress, settings.DBBackend = filepath.Base(directory), "", "goleveldb"
	settings.TxIndex.Indexer, settings.Storage.DiscardABCIResponses = "null", true
	consensus, links, pool := settings.Consensus, settings.P2P, settings.Mempool
	consensus.TimeoutPropose, consensus.TimeoutPrevote, consensus.TimeoutPrecommit = 3*time.Second, 600*time.Millisecond, 300*time.Millisecond
	consensus.TimeoutCommit, consensus.SkipTimeoutCommit = 0, true
	consensus.CreateEmptyBlocksInterval, consensus.PeerGossipSleepDuration = time.Second, 5*time.Millisecond
	links.PexReactor, links.AllowDuplicateIP, links.AddrBookStrict = false, true, false
	links.FlushThrottleTimeout, links.MaxPacketMsgPayloadSize = 2*time.Millisecond, 32<<10
	links.SendRate, links.RecvRate = 256<<20, 256<<20
	pool.Recheck, pool.Size, pool.CacheSize = false, maxPooledBundles, 8*maxPooledBundles
	return settings
}

func runValidator(ctx context.Context, network *topology, options *hostOptions, index int, settings *config.Config, app *application) error {
	config.EnsureRoot(settings.RootDir)
	key := deriveKey(index)
	validator, err := node.NewNode(settings,
		privval.NewFilePV(key, settings.PrivValidatorKeyFile(), settings.PrivValidatorStateFile()), &p2p.NodeKey{PrivKey: key},
		// One lock for each ABCI connection lets signature checks overlap with execution.
		proxy.NewConnSyncLocalClientCreator(app),
		func() (*types.GenesisDoc, error) { return network.buildGenesis(options.maxBlockBytes) },
		config.DefaultDBProvider, node.DefaultMetricsProvider(settings.Instrumentation),
		log.NewFilter(log.NewTMLogger(os.Stderr), log.AllowError()).With("validator", index))
	if err != nil {
		return err
	}
	if err := validator.Start(); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
	case <-app.started:
		slog.Info("serving", "validator", index)
		service := newService(settings.Moniker, app)
		go service.publishBundles(ctx, validator.Mempool(), options.bundleInterval)
		err = service.serveClients(ctx, network.getServiceAddress(options.listenIP, index))
	}
	return errors.Join(err, validator.Stop())
}
