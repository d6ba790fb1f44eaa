package runner

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/load/history"
)

// subscriberSet holds this process's share of Options.SubscriberCount.
type subscriberSet struct {
	*run
	// ctx bounds the streams.
	ctx    context.Context
	cancel context.CancelFunc
	// tasks has one for each subscriber, and readers those that are not stalled.
	tasks, readers sync.WaitGroup
	// start is that of the timed phase. It is set before isStarted is closed.
	start     atomic.Pointer[time.Time]
	isStarted chan struct{}
	// isDraining means that every timed request has ended, so the highest rounds are final.
	isDraining atomic.Bool
}

// audience holds the accounts that subscribe to one runtime in turn.
type audience struct {
	runtimeIndex     int
	scoped, auditors []string
	// cursor precedes the timed phase. It is zero until a subscriber of this process needs it.
	cursor client.Cursor
}

// listAudiences omits the runtimes of kv, which has no events.
func (r *run) listAudiences() (audiences []*audience) {
	for index, runtime := range r.header.Runtimes {
		if runtime.Application == "kv" {
			continue
		}
		added := &audience{runtimeIndex: index}
		for _, account := range r.header.Accounts {
			switch roles := account.Roles[runtime.Name]; {
			case slices.Contains(roles, "auditor"):
				added.auditors = append(added.auditors, account.Name)
			case len(roles) > 0 && !slices.Contains(roles, "admin"):
				added.scoped = append(added.scoped, account.Name)
			}
		}
		audiences = append(audiences, added)
	}
	return audiences
}

// startSubscribers returns a set that the caller must close, also with an error. A subscriber's runtime, account
// and behavior depend on its index alone, and so not on the number of processes.
func (r *run) startSubscribers(ctx context.Context, ramp *connectionRamp) (*subscriberSet, error) {
	set := &subscriberSet{run: r, isStarted: make(chan struct{})}
	set.ctx, set.cancel = context.WithCancel(ctx)
	audiences := r.listAudiences()
	if len(audiences) == 0 {
		return set, fmt.Errorf("subscribers=%d needs a runtime with events, and the trace has only kv", r.SubscriberCount)
	}
	for index := range r.SubscriberCount {
		audience := audiences[index%len(audiences)]
		if index%max(1, r.Part.Count) != r.Part.Index || !r.Shard.HasRuntime(audience.runtimeIndex) {
			continue
		}
		added, err := set.newSubscriber(index, audience, index/len(audiences))
		if err != nil {
			return set, err
		}
		if !added.isLate {
			// A subscriber that starts after the end of ctx records that it is unfinished.
			_ = ramp.waitForTurn(ctx)
			added.reportAnswer = sync.OnceFunc(func() { ramp.connectedCount.Add(1) })
		}
		if !added.isStalled {
			set.readers.Add(1)
		}
		set.tasks.Go(func() {
			added.followEvents()
			if !added.isStalled {
				set.readers.Done()
			}
		})
	}
	return set, nil
}

// newSubscriber takes the subscriber's index among all, and its turn among those of the audience.
func (s *subscriberSet) newSubscriber(index int, audience *audience, turn int) (*subscriber, error) {
	runtime, random := s.header.Runtimes[audience.runtimeIndex].Name, rand.New(rand.NewPCG(uint64(index), 0))
	accounts, kind := audience.scoped, "a scoped role"
	if random.Float64() < s.AuditorShare {
		accounts, kind = audience.auditors, "the role auditor"
	}
	if len(accounts) == 0 {
		return nil, fmt.Errorf("subscriber=%d needs an account with %s in runtime=%s; change --auditor-share", index, kind, runtime)
	}
	target, err := s.NewClient()
	if err != nil {
		return nil, err
	}
	if audience.cursor == (client.Cursor{}) {
		ctx, cancel := context.WithTimeout(s.ctx, s.RequestTimeout)
		defer cancel()
		if audience.cursor, err = target.GetLatestCursor(ctx, runtime); err != nil {
			target.Close()
			return nil, fmt.Errorf("get the cursor of runtime=%s: %w", runtime, err)
		}
	}
	behavior := random.Float64()
	return &subscriber{
		subscriberSet: s, client: target, runtimeIndex: audience.runtimeIndex, cursor: audience.cursor, reportAnswer: func() {},
		isLate: behavior < s.LateShare, isStalled: behavior >= 1-s.StalledShare,
		pending: history.StreamRange{
			Subscriber: index, Part: uint16(s.Part.Index), Runtime: runtime, Account: accounts[turn%len(accounts)], From: getPosition(audience.cursor),
		},
	}, nil
}

func (s *subscriberSet) announceStart(start time.Time) {
	s.start.Store(&start)
	close(s.isStarted)
}

// drainStreams waits up to Options.RequestTimeout for the subscribers to pass the recorded rounds.
func (s *subscriberSet) drainStreams() {
	s.isDraining.Store(true)
	defer time.AfterFunc(s.RequestTimeout, s.cancel).Stop()
	s.readers.Wait()
}

func (s *subscriberSet) close() {
	s.cancel()
	s.tasks.Wait()
}
