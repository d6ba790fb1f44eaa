package client

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// probeInterval is the least time between two requests of one kind that are duplicated to
	// measure a host. A demoted host therefore never has to be tried at a caller's expense.
	probeInterval = 200 * time.Millisecond
	// unmeasuredLatency ranks a host that has answered no read behind those that are known to be near.
	unmeasuredLatency = 100 * time.Millisecond
)

// host is one node's record in one runtime. The mutex of its route guards all fields but name and operator.
type host struct {
	name        string
	operator    string
	readLatency latencyEstimate
	// A host that answers reads may still drop transactions, so each kind has its own record.
	health [requestKindCount]hostHealth
}

type hostHealth struct {
	// demotionTime is zero unless the host's latest result was a failure.
	demotionTime time.Time
	// demoted is closed while demotionTime is set. It is closed and replaced when the host stops proposing.
	demoted chan struct{}
}

func newHost(name, operator string) *host {
	h := &host{name: name, operator: operator}
	for kind := range h.health {
		h.health[kind].demoted = make(chan struct{})
	}
	return h
}

type probeSchedule struct {
	lastTime time.Time
	count    int
}

// route chooses among the hosts of one runtime.
type route struct {
	runtime string
	logger  *slog.Logger
	// highestRound is the highest verified round. Its writers, and those of routingTable, hold the mutex.
	highestRound atomic.Uint64
	routingTable atomic.Pointer[routingTable]
	budget       retryBudget

	mutex sync.Mutex
	// hosts are in random order, which spreads clients over equally good nodes.
	hosts     []*host
	proposer  string
	latencies [requestKindCount]latencyEstimate
	probes    [requestKindCount]probeSchedule
}

func (c *Client) getRoute(ctx context.Context, runtime string) (*route, error) {
	current, err := c.getRoutingTable(ctx)
	if err != nil {
		return nil, err
	}
	if found, err := c.updateRoute(current, runtime); err == nil {
		return found, nil
	}
	// The runtime or the pinned node may be newer than the routing table.
	if current, err = c.refreshRoutingTable(ctx); err != nil {
		return nil, err
	}
	return c.updateRoute(current, runtime)
}

func (c *Client) updateRoute(current *routingTable, runtime string) (*route, error) {
	existing, found := c.routes.Load(runtime)
	if !found {
		if _, err := current.selectHosts(runtime, c.options.Node); err != nil {
			return nil, err
		}
		existing = c.addRoute(runtime)
	}
	r := existing.(*route)
	if r.isCurrent(current) {
		return r, nil
	}
	c.slots.acquireSlot()
	defer c.slots.releaseSlot()
	return r, r.applyRoutingTable(current, c.options.Node)
}

// addRoute returns the runtime's route. A new one has no hosts until updateRoute gives it some.
func (c *Client) addRoute(runtime string) *route {
	stored, _ := c.routes.LoadOrStore(runtime, &route{runtime: runtime, logger: c.options.Logger})
	return stored.(*route)
}

func (r *route) isCurrent(current *routingTable) bool {
	applied := r.routingTable.Load()
	return applied != nil && !current.fetchTime.After(applied.fetchTime)
}

func (r *route) applyRoutingTable(current *routingTable, pinnedNode string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isCurrent(current) {
		return nil
	}
	names, err := current.selectHosts(r.runtime, pinnedNode)
	if err != nil {
		return err
	}
	r.hosts = slices.DeleteFunc(r.hosts, func(h *host) bool {
		return !slices.Contains(names, h.name) || h.operator != current.getOperator(h.name)
	})
	for _, name := range names {
		if !slices.ContainsFunc(r.hosts, func(h *host) bool { return h.name == name }) {
			r.hosts = slices.Insert(r.hosts, rand.N(len(r.hosts)+1), newHost(name, current.getOperator(name)))
		}
	}
	r.proposer = cmp.Or(r.proposer, current.findProposer(r.runtime))
	// A new process thereby reads what an earlier one wrote, once the next block has proved it.
	r.highestRound.Store(max(r.highestRound.Load(), current.tips[r.runtime].GetHeader().GetInput().GetRound()))
	r.routingTable.Store(current)
	return nil
}

// selectHost returns the best eligible host, or nil. Demoted hosts come last, the oldest failure first.
func (r *route) selectHost(kind requestKind, isEligible func(*host) bool) (best *host) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	computeCost := func(h *host) time.Duration {
		if kind == submitKind && h.name == r.proposer {
			return 0
		}
		return cmp.Or(h.readLatency.mean, unmeasuredLatency)
	}
	for _, h := range r.hosts {
		isBetter := best == nil || cmp.Or(h.health[kind].demotionTime.Compare(best.health[kind].demotionTime), cmp.Compare(computeCost(h), computeCost(best))) < 0
		if isBetter && isEligible(h) {
			best = h
		}
	}
	return best
}

// selectProbe returns nil if no probe is due. Every second probe takes each host in turn. The others
// of transactions go to the proposer, whose recovery matters most.
func (r *route) selectProbe(kind requestKind, now time.Time) *host {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	schedule := &r.probes[kind]
	// The first request is not duplicated, since many processes send only one.
	if schedule.lastTime = cmp.Or(schedule.lastTime, now); now.Sub(schedule.lastTime) < probeInterval {
		return nil
	}
	schedule.lastTime = now
	schedule.count++
	if schedule.count%2 == 0 {
		return r.hosts[schedule.count/2%len(r.hosts)]
	}
	if index := slices.IndexFunc(r.hosts, func(h *host) bool { return h.name == r.proposer }); index >= 0 && kind == submitKind {
		return r.hosts[index]
	}
	return r.hosts[rand.N(len(r.hosts))]
}

func (r *route) getHedgeDelay(kind requestKind) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.latencies[kind].computeHedgeDelay(kind)
}

// watchDemotion returns a channel that is closed once h is demoted.
func (r *route) watchDemotion(kind requestKind, h *host) <-chan struct{} {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return h.health[kind].demoted
}

// recordSuccess takes a verified attempt. isFirst means that its answer went to the caller.
func (r *route) recordSuccess(kind requestKind, a *attempt, isFirst bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isFirst {
		r.latencies[kind].addSample(a.latency)
	}
	if kind == readKind {
		a.host.readLatency.addSample(a.latency)
	}
	// An answer to a request from before the failure does not show that the host has recovered.
	if health := &a.host.health[kind]; !health.demotionTime.IsZero() && a.writeTime.After(health.demotionTime) {
		*health = hostHealth{demoted: make(chan struct{})}
	}
	if a.response.Round >= r.highestRound.Load() {
		r.highestRound.Store(a.response.Round)
		r.setProposer(cmp.Or(a.response.Proposer, r.proposer))
	}
}

// setProposer releases the overdue requests that wait at the previous proposer. If that was replaced
// for omitting them, it still answers other requests in time, and is never demoted.
func (r *route) setProposer(name string) {
	if name == r.proposer {
		return
	}
	for _, h := range r.hosts {
		if health := &h.health[submitKind]; h.name == r.proposer && health.demotionTime.IsZero() {
			close(health.demoted)
			health.demoted = make(chan struct{})
		}
	}
	r.proposer = name
}

func (r *route) isProposer(h *host) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return h.name == r.proposer
}

func (r *route) demoteHost(kind requestKind, h *host, cause error) {
	r.mutex.Lock()
	health := &h.health[kind]
	wasHealthy := health.demotionTime.IsZero()
	if health.demotionTime = time.Now(); wasHealthy {
		close(health.demoted)
	}
	r.mutex.Unlock()
	if wasHealthy {
		r.logger.Info("node demoted", "runtime", r.runtime, "node", h.name, "error", cause)
	}
}
