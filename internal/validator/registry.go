package validator

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	discoveryTimeout      = 10 * time.Second
	signingReportInterval = time.Minute
)

// registryCache holds the newest registry that a block proves, and so decides who may connect. It
// trails the state by one block, which is the last one that a replaced validator key must sign.
type registryCache struct {
	registry atomic.Pointer[protocol.Registry]
	// loadedVersion is the registry_version of the last local state. It belongs to the application.
	loadedVersion uint64

	mutex sync.Mutex
	// height is that of the state which registry comes from.
	height uint64
}

func (c *registryCache) getRegistry() *protocol.Registry { return c.registry.Load() }

func (c *registryCache) storeRows(rows []*pb.Row, height uint64) error {
	registry, err := protocol.DecodeRegistry(rows)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil && height >= c.height {
		c.height = height
		c.registry.Store(registry)
	}
	return err
}

func (c *registryCache) loadState(genesis *pb.Genesis, state *store.Version, summary *pb.LedgerSummary) (err error) {
	if c.getRegistry() != nil && summary.RegistryVersion == c.loadedVersion {
		return nil
	}
	var rows []*pb.Row
	if state.Number() == 0 {
		rows, err = protocol.ListGenesisRows(genesis)
	} else {
		appendRow := func(key, value []byte) bool {
			rows = append(rows, &pb.Row{Key: key, Value: value})
			return true
		}
		err = errors.Join(state.Scan(protocol.TableRegistry.Range(), appendRow), state.Scan(protocol.TablePendingNodes.Range(), appendRow))
	}
	if err != nil {
		return err
	}
	c.loadedVersion = summary.RegistryVersion
	return c.storeRows(rows, state.Number())
}

// discoverValidators asks other validators for the registry while this one gets no blocks. With a
// new, empty or old disk, its own registry may lack their addresses and keys.
func (v *validator) discoverValidators(ctx context.Context) error {
	var lag lagDetector
	report := rate.Sometimes{Interval: signingReportInterval}
	syncReport := rate.Sometimes{Interval: signingReportInterval}
	for ticks, isFirst := time.Tick(protocol.IdleBlockInterval), true; ; isFirst = false {
		if isFirst || v.isStalled() {
			localHeight := v.getStateHeight()
			if networkHeight, err := v.fetchRegistry(ctx); err != nil {
				v.logger.Debug("registry not fetched", "error", err)
			} else if lag.requiresSync(time.Now(), localHeight, networkHeight) {
				// A sync deletes the blocks, which may be the only evidence of a rollback of the others.
				v.reportEvidence(ctx)
				if err := v.checkNetworkHistory(ctx); err != nil {
					syncReport.Do(func() { v.logger.Warn("checkpoint sync not started", "error", err) })
				} else if ctx.Err() == nil && v.evidence.getForkError() == nil {
					return v.requestSync()
				}
			}
		} else if !v.isSyncing() {
			if err := v.directory.SaveEntryPoints(v.registry.getRegistry()); err != nil {
				return err
			}
		}
		cause := v.checkEvidence()
		if cause == nil && !isFirst && !v.isSyncing() {
			cause = v.checkSigning()
		}
		if cause != nil {
			report.Do(func() { v.logger.Warn("not voting", "cause", cause) })
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return nil
		}
	}
}

// fetchRegistry saves the newest known registry's validators as entry points, and returns the height of the
// block that proves the fetched one. The others may have changed their node keys during an outage.
func (v *validator) fetchRegistry(ctx context.Context) (height uint64, err error) {
	client, err := ledgerclient.New(v.directory.LoadEntryPoints(), ledgerclient.Options{AcceptsAnyNodeKey: true})
	if err != nil {
		return 0, err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	rows, block, err := client.ReadRanges(ctx, protocol.TableRegistry.Range(), protocol.TablePendingNodes.Range())
	if err != nil {
		return 0, err
	}
	if err := v.registry.storeRows(rows, block.Header.Height-1); err != nil {
		return 0, err
	}
	return block.Header.Height, v.directory.SaveEntryPoints(v.registry.getRegistry())
}

// fetchOtherValidators returns the validators of the network's registry, without this one.
func (v *validator) fetchOtherValidators(ctx context.Context, client *ledgerclient.Client) ([]*pb.NodeRegistration, error) {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	registry, err := client.FetchRegistry(ctx)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(registry.ListValidators(), func(source *pb.NodeRegistration) bool { return source.Name == v.name }), nil
}
