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
	"github.com/maren-ledger/maren/verify"
)

const (
	routingTableLifetime = 5 * time.Second
	// maxRoutingTableAge bounds how long after a node's removal the Client can send it a transaction.
	// It applies to the time of the table's block.
	maxRoutingTableAge = time.Minute
	// ledgerFetchTimeout leaves time to pass over several unresponsive validators.
	ledgerFetchTimeout = 8 * time.Second
	// The timeout of a routing table's fetch doubles whenever it expires, because the fetch takes several round trips.
	maxRoutingFetchTimeout = 4 * ledgerFetchTimeout
)

// routingTable is the verified part of the ledger that says which nodes may see a runtime's data.
// The genesis is not used for that, since its nodes may have been delisted or convicted.
type routingTable struct {
	block      *pb.SignedBlock
	summary    *pb.LedgerSummary
	registry   *protocol.Registry
	committees map[string]*pb.RuntimeCommittees
	tips       map[string]*pb.RuntimeTip
	// hasAllChanges means that receipts will carry every validator-set change up to block.
	hasAllChanges bool

	fetchTime  time.Time
	refreshing atomic.Bool
}

// getRoutingTable waits for the validators only on first use and after an idle period. Otherwise it
// refreshes in the background.
func (c *Client) getRoutingTable(ctx context.Context) (*routingTable, error) {
	current := c.routingTable.Load()
	if current == nil || c.checkRoutingTableAge(current) != nil {
		return c.refreshRoutingTable(ctx)
	}
	if time.Since(current.fetchTime) > routingTableLifetime && current.refreshing.CompareAndSwap(false, true) {
		// This fails only when the Client closes.
		go func() { _, _ = c.refreshRoutingTable(c.ctx) }()
	}
	return current, nil
}

// refreshRoutingTable shares one fetch among concurrent callers.
func (c *Client) refreshRoutingTable(ctx context.Context) (*routingTable, error) {
	var backoff transport.Backoff
	var failure error
	for {
		timeout := cmp.Or(time.Duration(c.routingFetchTimeout.Load()), ledgerFetchTimeout)
		err := c.fetchShared(ctx, "routingTable", timeout, func(ctx context.Context) error {
			fetched, err := c.fetchRoutingTableWithChanges(ctx)
			if err != nil {
				if ctx.Err() != nil {
					c.routingFetchTimeout.Store(int64(min(2*timeout, maxRoutingFetchTimeout)))
				}
				return err
			}
			c.routingFetchTimeout.Store(0)
			return c.checkRoutingTableAge(fetched)
		})
		switch {
		case err == nil:
			return c.routingTable.Load(), nil
		case c.ctx.Err() != nil:
			return nil, ErrClosed
		case ctx.Err() == nil:
			failure = err
		}
		if backoff.Wait(ctx) != nil {
			return nil, fmt.Errorf("no validator has answered with a recent block: %w", transport.WrapContextError(ctx, failure))
		}
	}
}

// checkRoutingTableAge accepts a block that is ahead of the local clock, unlike checkBlockFreshness.
func (c *Client) checkRoutingTableAge(table *routingTable) error {
	return verify.CheckBlockAge(table.block, c.clock.estimateTime(time.Now()), maxRoutingTableAge)
}

// readRoutingRows reads from a stale block only if no reachable validator has a higher one.
func (c *Client) readRoutingRows(ctx context.Context) ([]*pb.Row, *pb.SignedBlock, error) {
	ranges := []protocol.KeyRange{protocol.TableSummary.Range(), protocol.TableCommittees.Range(), protocol.TableTips.Range()}
	rows, block, err := c.ledger.ReadRanges(ctx, ranges...)
	if err != nil {
		return nil, nil, err
	}
	c.clock.observeBlock(block)
	if c.checkBlockFreshness(block) == nil {
		return rows, block, nil
	}
	latest := c.ledger.SurveyValidators(ctx, protocol.PublicKey{}).Latest
	if latest.GetHeader().GetHeight() <= block.Header.Height {
		return rows, block, nil
	}
	// The ledger client now accepts no block below latest.
	rows, block, err = c.ledger.ReadRanges(ctx, ranges...)
	if err != nil {
		return nil, nil, err
	}
	c.clock.observeBlock(block)
	return rows, block, nil
}

// fetchRoutingTableWithChanges succeeds only with a table that fetchRoutingTable stores.
func (c *Client) fetchRoutingTableWithChanges(ctx context.Context) (*routingTable, error) {
	for {
		fetched, err := c.fetchRoutingTable(ctx)
		if err != nil || fetched.hasAllChanges {
			return fetched, err
		}
		if err := c.checkRoutingTableAge(fetched); err != nil {
			return nil, err
		}
		if err := c.ledger.FetchAllChanges(ctx); err != nil {
			return nil, err
		}
	}
}

// fetchRoutingTable succeeds also if the chain has halted. It stores only a table with hasAllChanges.
func (c *Client) fetchRoutingTable(ctx context.Context) (*routingTable, error) {
	rows, block, err := c.readRoutingRows(ctx)
	if err != nil {
		return nil, err
	}
	summaries, summaryErr := protocol.DecodeTable[pb.LedgerSummary](protocol.TableSummary, rows)
	committees, committeesErr := protocol.DecodeTable[pb.RuntimeCommittees](protocol.TableCommittees, rows)
	tips, tipsErr := protocol.DecodeTable[pb.RuntimeTip](protocol.TableTips, rows)
	if err := cmp.Or(summaryErr, committeesErr, tipsErr); err != nil {
		return nil, err
	}
	previous := c.routingTable.Load()
	registry, err := c.ledger.RefreshRegistry(ctx, summaries[""])
	if err != nil {
		return nil, err
	}
	c.endOutdatedSessions()
	fetched := &routingTable{
		block: block, summary: summaries[""], registry: registry, committees: committees, tips: tips, fetchTime: time.Now(),
		hasAllChanges: c.ledger.HasAllChanges(summaries[""]),
	}
	if fetched.hasAllChanges {
		c.routingTable.CompareAndSwap(previous, fetched)
	}
	return fetched, nil
}

// listHosts returns the names of the runtime's hosts that are not convicted.
func (d *routingTable) listHosts(runtime string) []string {
	return d.registry.ListActiveHosts(runtime, d.committees[runtime])
}

func (d *routingTable) getOperator(node string) string {
	return d.registry.Nodes[node].GetRegistration().GetOperator()
}

// selectHosts returns the nodes to which a Client with the given Options.Node sends requests.
func (d *routingTable) selectHosts(runtime, pinnedNode string) ([]string, error) {
	names := d.listHosts(runtime)
	switch {
	case d.registry.Runtimes[runtime] == nil:
		return nil, fmt.Errorf("%w: runtime=%.80q is not one of %v", ErrNoHost, runtime, slices.Sorted(maps.Keys(d.registry.Runtimes)))
	case len(names) == 0:
		return nil, fmt.Errorf("%w: runtime=%s has no hosts", ErrNoHost, runtime)
	case pinnedNode == "":
		return names, nil
	case !slices.Contains(names, pinnedNode):
		return nil, fmt.Errorf("%w: node=%.80q is not one of the hosts %v of runtime=%s", ErrNoHost, pinnedNode, names, runtime)
	}
	return []string{pinnedNode}, nil
}

// findProposer returns "" if the runtime has no committee.
func (d *routingTable) findProposer(runtime string) string {
	seat, found := protocol.FindProposerSeat(d.committees[runtime], d.tips[runtime].GetHeader())
	if !found {
		return ""
	}
	return d.committees[runtime].Current.Members[seat].Node
}

// getEngineVersion returns the version under which the runtime's next round executes.
func (d *routingTable) getEngineVersion(runtime string) uint32 {
	if committee := d.committees[runtime].GetCurrent(); committee != nil {
		return protocol.DecodeVersion(committee.EngineVersion)
	}
	return protocol.DecodeVersion(d.registry.Runtimes[runtime].GetEngineVersion())
}

func (d *routingTable) isEngineUpgradePending(runtime string) bool {
	newest := max(d.registry.Runtimes[runtime].GetEngineVersion(), d.committees[runtime].GetNext().GetEngineVersion())
	return protocol.DecodeVersion(newest) > d.getEngineVersion(runtime)
}

func (d *routingTable) isRetired(runtime string) bool {
	return d.registry.Runtimes[runtime].GetRetired()
}
