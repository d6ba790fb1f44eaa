package ledgerclient

import (
	"context"
	"time"

	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// maxDiscoveredBlockAge keeps whoever has a validator's former address from supplying an obsolete registry.
const maxDiscoveredBlockAge = time.Minute

// startDiscovery runs after every known validator has failed, because all may have rotated their node keys.
func (c *Client) startDiscovery(ctx context.Context) {
	if c.options.AcceptsAnyNodeKey || !c.isDiscovering.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer c.isDiscovering.Store(false)
		if err := c.discoverRegistry(ctx); err != nil {
			c.options.Logger.Debug("registry not discovered", "error", err)
		}
	}()
}

// discoverRegistry reads the proved registry from the known addresses, whichever keys they present.
func (c *Client) discoverRegistry(ctx context.Context) error {
	unpinned := &Client{
		options:     Options{AcceptsAnyNodeKey: true, Logger: c.options.Logger},
		lightClient: c.lightClient, chain: c.chain, validators: newValidatorRanking(""),
	}
	c.mutex.Lock()
	unpinned.unusedBootstrap = c.unusedBootstrap
	unpinned.storeRegistry(c.GetRegistry(), c.registryHeight)
	c.mutex.Unlock()
	unpinned.connections = transport.NewUnpinnedConnections(unpinned.GetRegistry)
	defer unpinned.connections.Close()

	rows, block, err := unpinned.ReadRange(ctx, protocol.TableRegistry.Range())
	if err != nil {
		return err
	}
	if err := verify.CheckBlockAge(block, time.Now(), maxDiscoveredBlockAge); err != nil {
		return err
	}
	_, err = c.storeRegistryRows(rows, block)
	return err
}
