package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	directoryLifetime = 5 * time.Second
	// maxDirectoryAge bounds how long after a node's removal the Client can send it a transaction.
	maxDirectoryAge = time.Minute
	// ledgerFetchTimeout leaves time to pass over several unresponsive validators.
	ledgerFetchTimeout = 8 * time.Second
)

// directory is the verified part of the ledger that says which nodes may see a runtime's data.
// The genesis is not used for that, since its nodes may have been delisted or convicted.
type directory struct {
	block      *pb.SignedBlock
	summary    *pb.LedgerSummary
	registry   *protocol.Registry
	committees map[string]*pb.RuntimeCommittees
	tips       map[string]*pb.RuntimeTip

	fetchTime  time.Time
	refreshing atomic.Bool
}

// getDirectory waits for the validators only on first use and after an idle period. Otherwise it
// refreshes in the background.
func (c *Client) getDirectory(ctx context.Context) (*directory, error) {
	current := c.directory.Load()
	if current == nil || time.Since(current.fetchTime) > maxDirectoryAge {
		return c.refreshDirectory(ctx)
	}
	if time.Since(current.fetchTime) > directoryLifetime && current.refreshing.CompareAndSwap(false, true) {
		// This fails only when the Client closes.
		go func() { _, _ = c.refreshDirectory(c.ctx) }()
	}
	return current, nil
}

// refreshDirectory shares one fetch among concurrent callers.
func (c *Client) refreshDirectory(ctx context.Context) (*directory, error) {
	var backoff transport.Backoff
	var failure error
	for {
		err := c.fetchShared(ctx, "directory", func(ctx context.Context) error {
			_, err := c.fetchDirectory(ctx)
			return err
		})
		switch {
		case err == nil:
			return c.directory.Load(), nil
		case c.ctx.Err() != nil:
			return nil, ErrClosed
		case ctx.Err() == nil:
			failure = err
		}
		if backoff.Wait(ctx) != nil {
			return nil, fmt.Errorf("no validator has answered: %w", transport.WrapContextError(ctx, failure))
		}
	}
}

func (c *Client) fetchDirectory(ctx context.Context) (*directory, error) {
	rows, block, err := c.ledger.ReadRanges(ctx, protocol.TableSummary.Range(), protocol.TableCommittees.Range(), protocol.TableTips.Range())
	if err != nil {
		return nil, err
	}
	summaries, summaryErr := protocol.DecodeTable[pb.LedgerSummary](protocol.TableSummary, rows)
	committees, committeesErr := protocol.DecodeTable[pb.RuntimeCommittees](protocol.TableCommittees, rows)
	tips, tipsErr := protocol.DecodeTable[pb.RuntimeTip](protocol.TableTips, rows)
	if err := cmp.Or(summaryErr, committeesErr, tipsErr); err != nil {
		return nil, err
	}
	previous := c.directory.Load()
	registry, err := c.ledger.RefreshRegistry(ctx, summaries[""])
	if err != nil {
		return nil, err
	}
	fetched := &directory{
		block: block, summary: summaries[""], registry: registry, committees: committees, tips: tips, fetchTime: time.Now(),
	}
	c.directory.CompareAndSwap(previous, fetched)
	return fetched, nil
}

// listHosts returns the names of the runtime's hosts that are not convicted.
func (d *directory) listHosts(runtime string) []string {
	return d.registry.ListActiveHosts(runtime, d.committees[runtime])
}

// selectHosts returns the nodes to which a Client with the given Options.Node sends requests.
func (d *directory) selectHosts(runtime, pinnedNode string) ([]string, error) {
	names := d.listHosts(runtime)
	switch {
	case d.registry.Runtimes[runtime] == nil:
		return nil, fmt.Errorf("%w: runtime=%.80q is not one of %v", ErrNoHost, runtime, slices.Sorted(maps.Keys(d.registry.Runtimes)))
	case len(names) == 0:
		return nil, fmt.Errorf("%w: runtime=%s has no hosts", ErrNoHost, runtime)
	case pinnedNode == "":
		return names, nil
	case !d.registry.IsHost(d.registry.Nodes[pinnedNode], runtime):
		return nil, fmt.Errorf("%w: node=%.80q is not one of the hosts %v of runtime=%s", ErrNoHost, pinnedNode, names, runtime)
	}
	return []string{pinnedNode}, nil
}

// findProposer returns "" if the runtime has no committee.
func (d *directory) findProposer(runtime string) string {
	seat, found := protocol.FindProposerSeat(d.committees[runtime], d.tips[runtime].GetHeader())
	if !found {
		return ""
	}
	return d.committees[runtime].Current.Members[seat].Node
}
