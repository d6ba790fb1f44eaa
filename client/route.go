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
	// probeInterval is the least time between two requests of a runtime that are duplicated to
	// measure a host. A demoted host therefore never has to be tried at a caller's expense.
	probeInterval = 200 * time.Millisecond
	// unmeasuredLatency ranks a host that has answered no read behind those that are known to be near.
	unmeasuredLatency = 100 * time.Millisecond
)

// host is one node's record in one runtime. The mutex of its route guards all fields but name.
type host struct {
	name        string
	readLatency latencyEstimate
	// demotionTime is zero unless the host's latest result was a failure.
	demotionTime time.Time
	// demoted is closed while demotionTime is set.
	demoted chan struct{}
}

// route chooses among the hosts of one runtime.
type route struct {
	runtime string
	logger  *slog.Logger
	// highestRound is the highest verified round. Writers hold the mutex.
	highestRound atomic.Uint64
	budget       retryBudget

	mutex     sync.Mutex
	directory *directory
	// hosts are in random order, which spreads clients over equally good nodes.
	hosts         []*host
	proposer      string
	latencies     [requestKindCount]latencyEstimate
	nextProbeTime time.Time
	probeCount    int
}

func (c *Client) getRoute(ctx context.Context, runtime string) (*route, error) {
	current, err := c.getDirectory(ctx)
	if err != nil {
		return nil, err
	}
	if found, err := c.updateRoute(current, runtime); err == nil {
		return found, nil
	}
	// The runtime or the pinned node may be newer than the directory.
	if current, err = c.refreshDirectory(ctx); err != nil {
		return nil, err
	}
	return c.updateRoute(current, runtime)
}

func (c *Client) updateRoute(current *directory, runtime string) (*route, error) {
	existing, found := c.routes.Load(runtime)
	if !found {
		if _, err := current.selectHosts(runtime, c.options.Node); err != nil {
			return nil, err
		}
		existing, _ = c.routes.LoadOrStore(runtime, &route{runtime: runtime, logger: c.options.Logger, nextProbeTime: time.Now().Add(probeInterval)})
	}
	r := existing.(*route)
	return r, r.applyDirectory(current, c.options.Node)
}

func (r *route) applyDirectory(current *directory, pinnedNode string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.directory != nil && !current.fetchTime.After(r.directory.fetchTime) {
		return nil
	}
	names, err := current.selectHosts(r.runtime, pinnedNode)
	if err != nil {
		return err
	}
	r.hosts = slices.DeleteFunc(r.hosts, func(h *host) bool { return !slices.Contains(names, h.name) })
	for _, name := range names {
		if !slices.ContainsFunc(r.hosts, func(h *host) bool { return h.name == name }) {
			r.hosts = slices.Insert(r.hosts, rand.N(len(r.hosts)+1), &host{name: name, demoted: make(chan struct{})})
		}
	}
	r.directory, r.proposer = current, cmp.Or(r.proposer, current.findProposer(r.runtime))
	// A new process thereby reads what an earlier one wrote, once the next block has proved it.
	r.highestRound.Store(max(r.highestRound.Load(), current.tips[r.runtime].GetHeader().GetInput().GetRound()))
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
		isBetter := best == nil || cmp.Or(h.demotionTime.Compare(best.demotionTime), cmp.Compare(computeCost(h), computeCost(best))) < 0
		if isBetter && isEligible(h) {
			best = h
		}
	}
	return best
}

// selectProbe returns each host in turn, or nil if no probe is due.
func (r *route) selectProbe(now time.Time) *host {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now.Before(r.nextProbeTime) {
		return nil
	}
	r.nextProbeTime = now.Add(probeInterval)
	r.probeCount++
	return r.hosts[r.probeCount%len(r.hosts)]
}

func (r *route) getHedgeDelay(kind requestKind) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.latencies[kind].computeHedgeDelay(kind)
}

// watchDemotion returns a channel that is closed once h is demoted.
func (r *route) watchDemotion(h *host) <-chan struct{} {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return h.demoted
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
	if !a.host.demotionTime.IsZero() && a.writeTime.After(a.host.demotionTime) {
		a.host.demotionTime, a.host.demoted = time.Time{}, make(chan struct{})
	}
	if a.response.Round >= r.highestRound.Load() {
		r.highestRound.Store(a.response.Round)
		r.proposer = cmp.Or(a.response.Proposer, r.proposer)
	}
}

func (r *route) demoteHost(h *host, cause error) {
	r.mutex.Lock()
	wasHealthy := h.demotionTime.IsZero()
	if h.demotionTime = time.Now(); wasHealthy {
		close(h.demoted)
	}
	r.mutex.Unlock()
	if wasHealthy {
		r.logger.Info("node demoted", "runtime", r.runtime, "node", h.name, "error", cause)
	}
}
