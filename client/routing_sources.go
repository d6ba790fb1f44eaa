package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// The routing table comes from a host, usually over the connection that carries the requests. The validators are
// asked only if two hosts have failed. See journal/many-clients.md.

const (
	// The first host has a lead of hostLead over the second, and that twice as much over the validators. No fetch is
	// abandoned for being slow, because on a long link or a busy machine all of them are.
	hostLead    = time.Second
	maxHostLead = 3 * hostLead
	// hostRetryDelay is how long the Client asks only validators after they have answered and the hosts have not.
	hostRetryDelay = 30 * time.Second
	// wholeRegistryLifetime bounds the age of the validators' addresses, which an excerpt lacks.
	wholeRegistryLifetime = time.Hour
	// While the chain is halted, all clients find its block stale. Each then asks surveyedValidatorCount further
	// validators, once in surveyInterval.
	surveyedValidatorCount = 4
	surveyInterval         = 10 * time.Second
)

// tipFreshness says whether a host may answer from its cache. That has the newest committees and registry.
type tipFreshness bool

const (
	needsNewestTips  tipFreshness = true
	allowsCachedTips tipFreshness = false
)

var errMissingChanges = errors.New("only validators can supply the validator-set changes of protocol 1")

// routingSources is what the Client remembers about its fetches of routing tables.
type routingSources struct {
	// hostRetryTime is nil until the validators have replaced the hosts.
	hostRetryTime atomic.Pointer[time.Time]
	// hasStarted is set once the Client has asked for one of startingClients.
	hasStarted atomic.Bool
	// excerptDeadline is the time from which the Client needs the whole registry.
	excerptDeadline atomic.Pointer[time.Time]
	surveys         *rate.Limiter
}

func newRoutingSources() *routingSources {
	sources := &routingSources{surveys: rate.NewLimiter(rate.Every(surveyInterval), 1)}
	sources.excerptDeadline.Store(new(time.Now().Add(wholeRegistryLifetime)))
	return sources
}

func (s *routingSources) acceptsExcerpt(now time.Time) bool {
	return now.Before(*s.excerptDeadline.Load())
}

// fetchFromAnySource succeeds only with a table that it has stored.
func (c *Client) fetchFromAnySource(ctx context.Context, selection runtimeSelection, freshness tipFreshness) (*routingTable, error) {
	hosts := c.selectRoutingHosts(selection)
	var fetches sync.WaitGroup
	defer fetches.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hostTables := make(chan *routingTable, len(hosts))
	for index, node := range hosts {
		fetches.Go(func() {
			fetched, err := c.fetchFromHost(ctx, node, selection, freshness)
			if err != nil {
				c.options.Logger.Debug("routing table not read", "node", node, "error", err)
			}
			if hostTables <- fetched; err == nil {
				cancel()
			}
		})
		if fetched := c.awaitHostTable(ctx, hostTables, hostLead<<index); fetched != nil {
			return fetched, nil
		}
	}
	fetched, err := c.fetchRoutingTableWithChanges(ctx, selection)
	if err == nil && len(hosts) > 0 && c.checkBlockFreshness(fetched.block) == nil {
		c.sources.hostRetryTime.Store(new(time.Now().Add(hostRetryDelay)))
	}
	for err != nil && len(hostTables) > 0 {
		if late := <-hostTables; late != nil {
			return late, nil
		}
	}
	return fetched, err
}

// awaitHostTable returns nil after a failure or after lead, which repeats while the process is late.
func (c *Client) awaitHostTable(ctx context.Context, hostTables <-chan *routingTable, lead time.Duration) *routingTable {
	for startTime := time.Now(); ; {
		select {
		case fetched := <-hostTables:
			return fetched
		case <-time.After(lead):
			if !c.isProcessLate() || time.Since(startTime) >= maxLateProcessWait/2 || ctx.Err() != nil {
				return nil
			}
		}
	}
}

// selectRoutingHosts returns up to two nodes, if possible in different regions. They may be convicted or removed by now,
// and learn only the names in selection.
func (c *Client) selectRoutingHosts(selection runtimeSelection) []string {
	if retryTime := c.sources.hostRetryTime.Load(); c.options.Node != "" || retryTime != nil && time.Now().Before(*retryTime) {
		return nil
	}
	var nodes []string
	for _, r := range c.routes.Range {
		if nodes = r.(*route).listHostsInUse(time.Now()); len(nodes) > 0 {
			break
		}
	}
	registry := c.getHostRegistry()
	if len(nodes) == 0 && len(selection.names) > 0 {
		for name, node := range registry.Nodes {
			if registry.IsHost(node, selection.names[0]) {
				nodes = append(nodes, name)
			}
		}
		rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	}
	if len(nodes) < 2 {
		return nodes
	}
	getRegion := func(node string) string {
		return registry.Operators[registry.Nodes[node].GetRegistration().GetOperator()].GetRegion()
	}
	second := slices.IndexFunc(nodes, func(node string) bool { return getRegion(node) != getRegion(nodes[0]) })
	return []string{nodes[0], nodes[max(second, 1)]}
}

// listHostsInUse returns the hosts in the order in which the latest kind of request tries them.
func (r *route) listHostsInUse(now time.Time) (nodes []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	latestKind := submitKind
	for kind := range requestKindCount {
		if r.kinds[kind].rankingTime.After(r.kinds[latestKind].rankingTime) {
			latestKind = kind
		}
	}
	if r.kinds[latestKind].rankingTime.IsZero() {
		return nil
	}
	for _, c := range r.refreshRanking(now, latestKind) {
		nodes = append(nodes, c.name)
	}
	return nodes
}

// fetchFromHost accepts no stale block, so a host can hide a conviction no longer than a validator can.
func (c *Client) fetchFromHost(ctx context.Context, node string, selection runtimeSelection, freshness tipFreshness) (fetched *routingTable, err error) {
	if c.routingTable.Load() == nil {
		// Requests prefer a connected host, and one without a seat may lag.
		defer func() {
			if err != nil || fetched.findSeatRole(selection.names[0], node) != roleMember {
				c.disconnectIfUnused(c.getLink(node))
			}
		}()
	}
	connection, err := c.connections.Get(node)
	if err != nil {
		return nil, err
	}
	query := ledgerclient.RoutingQuery{Runtimes: selection.names, NeedsNewest: bool(freshness), AcceptsExcerpt: c.sources.acceptsExcerpt(time.Now())}
	if current := c.routingTable.Load(); current != nil {
		query.KnownExcerpt = current.excerpt
	}
	routing, err := c.ledger.ReadRoutingFrom(ctx, pb.NewRuntimeServiceClient(connection), query)
	if err != nil {
		return nil, err
	}
	l := c.getLink(node)
	l.mutex.Lock()
	l.recordResponse(time.Now())
	l.mutex.Unlock()
	c.clock.observeBlock(routing.Block)
	if err := c.checkBlockFreshness(routing.Block); err != nil {
		return nil, err
	}
	if fetched, err = c.applyRoutingRows(ctx, selection, routing); err == nil && !fetched.hasAllChanges {
		return nil, errMissingChanges
	}
	return fetched, err
}

// readRoutingRows reads from a stale block only if a sample of the validators has no higher one.
func (c *Client) readRoutingRows(ctx context.Context, ranges []protocol.KeyRange) ([]*pb.Row, *pb.SignedBlock, error) {
	rows, block, err := c.ledger.ReadRanges(ctx, ranges...)
	if err != nil {
		return nil, nil, err
	}
	c.clock.observeBlock(block)
	if c.checkBlockFreshness(block) == nil || !c.sources.surveys.Allow() {
		return rows, block, nil
	}
	latest := c.ledger.SampleLatestBlock(ctx, surveyedValidatorCount)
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
func (c *Client) fetchRoutingTableWithChanges(ctx context.Context, selection runtimeSelection) (*routingTable, error) {
	for {
		fetched, err := c.fetchRoutingTable(ctx, selection)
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
func (c *Client) fetchRoutingTable(ctx context.Context, selection runtimeSelection) (*routingTable, error) {
	rows, block, err := c.readRoutingRows(ctx, protocol.ListRoutingRanges(selection.names))
	if err != nil {
		return nil, err
	}
	return c.applyRoutingRows(ctx, selection, &ledgerclient.Routing{Rows: rows, Block: block})
}

// applyRoutingRows fetches the registry from the validators if routing has no excerpt and the Client lacks its version.
func (c *Client) applyRoutingRows(ctx context.Context, selection runtimeSelection, routing *ledgerclient.Routing) (_ *routingTable, err error) {
	rows := routing.Rows
	summaries, summaryErr := protocol.DecodeTable[pb.LedgerSummary](protocol.TableSummary, rows)
	committees, committeesErr := protocol.DecodeTable[pb.RuntimeCommittees](protocol.TableCommittees, rows)
	tips, tipsErr := protocol.DecodeTable[pb.RuntimeTip](protocol.TableTips, rows)
	if err := cmp.Or(summaryErr, committeesErr, tipsErr); err != nil {
		return nil, err
	}
	fetched := &routingTable{
		block: routing.Block, summary: summaries[""], excerpt: routing.Excerpt, committees: committees, tips: tips,
		selection: selection, hasAllChanges: c.ledger.HasAllChanges(summaries[""]),
	}
	if routing.Excerpt != nil {
		fetched.registry = routing.Excerpt.Registry
	} else if fetched.registry, err = c.ledger.RefreshRegistry(ctx, fetched.summary); err != nil {
		return nil, err
	}
	fetched.fetchTime = time.Now()
	if routing.Excerpt == nil {
		c.sources.excerptDeadline.Store(new(fetched.fetchTime.Add(wholeRegistryLifetime)))
	}
	if fetched.hasAllChanges {
		c.storeRoutingTable(fetched)
	}
	c.endOutdatedSessions()
	c.endReplacedSessions(fetched.fetchTime)
	return fetched, nil
}

// getHostRegistry returns the newest registry that has the hosts of the selected runtimes.
func (c *Client) getHostRegistry() *protocol.Registry {
	if table := c.routingTable.Load(); table != nil && table.excerpt != nil {
		return table.registry
	}
	return c.ledger.GetRegistry()
}

// findHiddenHosts replaces an excerpt by the whole registry, and reports whether that has further hosts of runtime.
func (c *Client) findHiddenHosts(ctx context.Context, runtime string, table *routingTable) (found bool, err error) {
	current := table
	for current.excerpt != nil {
		c.sources.excerptDeadline.Store(&time.Time{})
		if current, err = c.renewRoutingTable(ctx, allowsCachedTips); err != nil {
			return false, err
		}
	}
	return len(current.listHosts(runtime)) > len(table.listHosts(runtime)), nil
}
