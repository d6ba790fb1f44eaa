package ledgerclient

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// feedCount validators are followed at once, so that the failure of one delays nothing, and so
	// that a slow one is exposed by the other instead of by the local clock.
	feedCount = 2
	// Feed timeouts are sums of ticks. A ticker drops ticks while the handler blocks or the process
	// is paused, so neither counts against a validator.
	feedTickInterval = 100 * time.Millisecond
	// stateTimeout bounds the time between a feed's proofs of state, which are due about once a second.
	stateTimeout = 4 * time.Second
	// maxFeedLag bounds the time by which a feed trails a round that another feed has delivered.
	maxFeedLag = 500 * time.Millisecond
)

// Follow calls handle, on the calling goroutine, with the blocks that concern the node and its
// runtimes, starting at the newest. It returns the error of ctx when that ends.
//
// Heights never descend. A height repeats only if a second validator adds a State or rounds that
// the first did not send; nothing is delivered twice. A runtime's rounds ascend, but can have gaps
// after a failover, which the next round or tip reveals and FetchRounds fills. When handle receives
// a State, GetRegistry is at least as new as its registry_version.
func (c *Client) Follow(ctx context.Context, runtimes []string, handle func(Update)) error {
	f := &follower{
		client: c, runtimes: runtimes, handle: handle,
		events: make(chan feedEvent), feeds: map[string]*feed{}, lastRounds: map[string]uint64{},
	}
	defer f.readers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ticker := time.NewTicker(feedTickInterval)
	defer ticker.Stop()

	f.reconcileFeeds(ctx)
	for {
		select {
		case event := <-f.events:
			if err := f.handleEvent(ctx, event); err != nil {
				return err
			}
		case <-ticker.C:
			f.expireFeeds()
			f.probeValidatorsIfIdle(ctx)
			f.reconcileFeeds(ctx)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// follower merges feeds. All of its state, and that of the feeds, belongs to the goroutine of Follow.
type follower struct {
	client   *Client
	runtimes []string
	handle   func(Update)
	events   chan feedEvent
	feeds    map[string]*feed
	readers  sync.WaitGroup

	backoff       transport.Backoff
	nextStartTime time.Time
	// idleDuration is the time since any feed delivered a message.
	idleDuration time.Duration
	isProbing    atomic.Bool

	// These describe what handle has received.
	height, stateHeight uint64
	lastRounds          map[string]uint64
}

type feed struct {
	validator string
	cancel    context.CancelFunc
	// height is that of the latest message.
	height   uint64
	stateAge time.Duration
	// lag is the time for which height has been below requiredHeight.
	requiredHeight uint64
	lag            time.Duration
}

// feedEvent holds either an update or the error that ended the feed.
type feedEvent struct {
	source *feed
	update Update
	err    error
}

// reconcileFeeds starts the preferred feeds, and stops the others once those have caught up.
func (f *follower) reconcileFeeds(ctx context.Context) {
	preferred := f.client.validators.listForFeed()
	preferred = preferred[:min(feedCount, len(preferred))]
	allCurrent := true
	for _, validator := range preferred {
		running := f.feeds[validator]
		allCurrent = allCurrent && running != nil && running.height >= running.requiredHeight && running.height > 0
		if running == nil && time.Now().After(f.nextStartTime) {
			f.startFeed(ctx, validator)
		}
	}
	for validator, running := range f.feeds {
		if allCurrent && !slices.Contains(preferred, validator) {
			f.stopFeed(running)
		}
	}
}

func (f *follower) startFeed(ctx context.Context, validator string) {
	ctx, cancel := context.WithCancel(ctx)
	source := &feed{validator: validator, cancel: cancel, requiredHeight: f.height}
	f.feeds[validator] = source
	emitEvent := func(event feedEvent) {
		select {
		case f.events <- event:
		case <-ctx.Done():
		}
	}
	f.readers.Go(func() {
		err := f.client.readFeed(ctx, validator, f.runtimes, func(update Update) { emitEvent(feedEvent{source: source, update: update}) })
		emitEvent(feedEvent{source: source, err: err})
	})
}

func (f *follower) stopFeed(source *feed) {
	source.cancel()
	delete(f.feeds, source.validator)
}

func (f *follower) failFeed(source *feed, err error) {
	f.stopFeed(source)
	f.client.recordFailure(source.validator, err)
	f.nextStartTime = time.Now().Add(f.backoff.NextDelay())
}

func (f *follower) expireFeeds() {
	for _, running := range f.feeds {
		running.stateAge += feedTickInterval
		if running.height < running.requiredHeight {
			running.lag += feedTickInterval
		}
		switch {
		case running.stateAge > stateTimeout:
			f.failFeed(running, fmt.Errorf("feed proved no state within timeout=%v", stateTimeout))
		case running.lag > maxFeedLag:
			f.failFeed(running, fmt.Errorf("feed at height=%d did not reach height=%d within max_lag=%v", running.height, running.requiredHeight, maxFeedLag))
		}
	}
}

// probeValidatorsIfIdle finds validators that have all rotated their node keys while the node followed none.
func (f *follower) probeValidatorsIfIdle(ctx context.Context) {
	if f.idleDuration += feedTickInterval; f.idleDuration <= stateTimeout || !f.isProbing.CompareAndSwap(false, true) {
		return
	}
	f.idleDuration = 0
	f.readers.Go(func() {
		defer f.isProbing.Store(false)
		// A query that fails at every validator starts the discovery. The summary is cheaper than the registry.
		if _, _, err := f.client.ReadRange(ctx, protocol.TableSummary.Range()); err != nil {
			f.client.options.Logger.Debug("ledger summary not read", "error", err)
		}
	})
}

func (f *follower) handleEvent(ctx context.Context, event feedEvent) error {
	source := event.source
	if ctx.Err() != nil || f.feeds[source.validator] != source {
		return ctx.Err()
	}
	if event.err != nil {
		f.failFeed(source, event.err)
		if handleError := f.client.options.HandleFeedError; handleError != nil {
			handleError()
		}
		return nil
	}
	f.idleDuration = 0
	f.recordProgress(source, event.update)
	return f.deliverUpdate(ctx, event.update)
}

func (f *follower) recordProgress(source *feed, update Update) {
	height := update.Block.Header.Height
	// A validator that has stopped can still repeat its newest block, so the first message is no
	// sign of health.
	if source.height > 0 && height >= f.height {
		f.client.validators.recordSuccess(source.validator)
		f.backoff = transport.Backoff{}
	}
	source.height = height
	if update.State != nil {
		source.stateAge = 0
	}
	if len(update.Rounds) == 0 {
		return
	}
	// Every honest feed sends a block with rounds, whereas each chooses its own blocks for state.
	for _, running := range f.feeds {
		if running.height >= running.requiredHeight {
			running.requiredHeight, running.lag = height, 0
		}
	}
}

// deliverUpdate passes on whatever part of update is new.
func (f *follower) deliverUpdate(ctx context.Context, update Update) error {
	height := update.Block.Header.Height
	update.Rounds = slices.DeleteFunc(update.Rounds, func(round Round) bool {
		return round.Header.Input.Round <= f.lastRounds[round.Header.Input.Runtime]
	})
	if height == f.stateHeight {
		update.State = nil
	}
	if height < f.height || (update.State == nil && len(update.Rounds) == 0) {
		return nil
	}
	if update.State != nil {
		if _, err := f.client.RefreshRegistry(ctx, update.State.Summary); err != nil {
			return err
		}
		f.stateHeight = height
	}
	f.height = height
	for _, round := range update.Rounds {
		f.lastRounds[round.Header.Input.Runtime] = round.Header.Input.Round
	}
	f.handle(update)
	return nil
}
