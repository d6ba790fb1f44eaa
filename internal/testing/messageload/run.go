package messageload

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/wait"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// maxMessages bounds the memory of a run, about 600 bytes for each.
	maxMessages = 1 << 24
	// firstAmount is the price of the first dispensing. Each later one costs 1 more.
	firstAmount = 100_000_000
	// retryDelay follows a failed read.
	retryDelay = 100 * time.Millisecond
)

// Options describes a run. The home's default account must be an admin of both runtimes.
type Options struct {
	// Source runs the application pharmacy, and Destination the application claims.
	Source, Destination string
	// Rate is in messages a second.
	Rate     int
	Duration time.Duration
	// DrainTimeout bounds the setup, and the wait for the last reply.
	DrainTimeout time.Duration
	// DuringLoad, if set, runs beside the load, which continues until it has returned.
	DuringLoad func()
}

type run struct {
	Options
	home     *home.Home
	client   *client.Client
	id       string
	siteKeys [siteCount]*protocol.PrivateKey

	mutex   sync.Mutex
	history history
}

// Run connects the two runtimes if necessary, with the members' keys in the home. A violated promise is part of the report.
func Run(ctx context.Context, opened *home.Home, options Options) (*Report, error) {
	if options.Rate <= 0 || options.Duration <= 0 || float64(options.Rate)*options.Duration.Seconds() > maxMessages {
		return nil, fmt.Errorf("rate=%d and duration=%v must be positive, and give at most %d messages", options.Rate, options.Duration, maxMessages)
	}
	networkClient, err := client.New(opened.Genesis, client.Options{})
	if err != nil {
		return nil, err
	}
	defer networkClient.Close()
	r := &run{Options: options, home: opened, client: networkClient, id: "m" + rand.Text()[:8]}
	setupCtx, cancel := context.WithTimeout(ctx, options.DrainTimeout)
	defer cancel()
	if err := r.connectRuntimes(setupCtx); err != nil {
		return nil, err
	}
	if err := r.prepareSites(setupCtx); err != nil {
		return nil, err
	}
	if err := r.recordHistory(ctx); err != nil {
		return nil, err
	}
	if err := r.readClaims(ctx); err != nil {
		return nil, err
	}
	return r.history.buildReport(), nil
}

func (r *run) recordHistory(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	followers, ctx := errgroup.WithContext(ctx)
	for _, runtime := range []string{r.Source, r.Destination} {
		cursor, err := r.client.GetLatestCursor(ctx, runtime)
		if err != nil {
			cancel()
			return errors.Join(err, followers.Wait())
		}
		followers.Go(func() error { return r.followEvents(ctx, runtime, cursor) })
	}
	r.sendLoad(ctx)
	drainCtx, endDrain := context.WithTimeout(ctx, r.DrainTimeout)
	defer endDrain()
	// The report names whatever is missing after a timeout.
	_ = wait.Until(drainCtx, retryDelay, func() (bool, error) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return r.history.isDrained(), nil
	})
	cancel()
	return followers.Wait()
}

// sendLoad returns once each transaction has its receipt or its error.
func (r *run) sendLoad(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	isSideTaskDone := make(chan struct{})
	calls.Go(func() {
		defer close(isSideTaskDone)
		if r.DuringLoad != nil {
			r.DuringLoad()
		}
	})
	startTime := time.Now()
	for index := range maxMessages {
		offset := time.Duration(index) * time.Second / time.Duration(r.Rate)
		select {
		case <-isSideTaskDone:
			if offset >= r.Duration {
				return
			}
		default:
		}
		if wait.Sleep(ctx, time.Until(startTime.Add(offset))) != nil {
			return
		}
		r.mutex.Lock()
		r.history.sends = append(r.history.sends, send{scheduledAt: startTime.Add(offset)})
		r.mutex.Unlock()
		calls.Go(func() { r.sendDispensing(ctx, index) })
	}
}

func (r *run) sendDispensing(ctx context.Context, index int) {
	ctx, cancel := context.WithTimeout(ctx, r.DrainTimeout)
	defer cancel()
	args := fmt.Appendf(nil, `{"site":%q,"fill":"%d","product":"drug","lot":%[1]q,"quantity":1,"day":1,`+
		`"bill":{"runtime":%[3]q,"payer":"insurer","patient":"p%[2]d","amount":%[4]d}}`, r.formatSite(index), index, r.Destination, firstAmount+index)
	result, err := r.client.ExecuteCall(ctx, r.siteKeys[index%siteCount], client.Call{Runtime: r.Source, Method: "dispense_and_bill", Args: args})
	now := time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sent := &r.history.sends[index]
	if err != nil {
		sent.failure = err
		return
	}
	sent.receiptAt, sent.errorCode = now, result.Outcome.Error
	for _, messageID := range result.Outcome.MessageIds {
		sent.messageIDs = append(sent.messageIDs, hex.EncodeToString(messageID))
	}
}

// followEvents returns nil when ctx ends.
func (r *run) followEvents(ctx context.Context, runtime string, cursor client.Cursor) error {
	err := r.client.FollowEvents(ctx, r.home.GetDefaultAccountKey(), runtime, cursor, func(batch *client.EventBatch) error {
		now := time.Now()
		for _, event := range batch.Events {
			if err := r.recordEvent(event, now); err != nil {
				return err
			}
		}
		return nil
	})
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("follow runtime=%s: %w", runtime, err)
}

func (r *run) recordEvent(event client.Event, now time.Time) error {
	if event.Name != "bill_changed" && event.Name != "claim_changed" {
		return nil
	}
	var data struct{ Site, Fill, Provider, Claim, Status, Error string }
	if err := json.Unmarshal(event.Data, &data); err != nil || !strings.HasPrefix(data.Site+data.Provider, r.id) {
		return err
	}
	index, err := strconv.Atoi(data.Fill + data.Claim)
	observed := observation{index: index, id: event.TransactionID, account: event.Account, errorCode: data.Error, observedAt: now}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch h := &r.history; {
	case event.Name == "claim_changed":
		h.calls = append(h.calls, observed)
	case data.Status == "pending":
		h.finalizedSends = append(h.finalizedSends, observed)
	default:
		h.replies = append(h.replies, observed)
	}
	return err
}

// readClaims records what the destination's state holds of the run.
func (r *run) readClaims(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.DrainTimeout)
	defer cancel()
	r.history.sourceAccount = r.client.LightClient().Chain().DeriveRuntimeAccount(r.Source).String()
	r.history.amounts = map[int]int{}
	query := client.PrefixQuery{Runtime: r.Destination, Prefix: "claim/" + r.id}
	return r.client.ScanPrefix(ctx, r.home.GetDefaultAccountKey(), query, func(page *client.Page) error {
		for _, entry := range page.Entries {
			var claim struct{ Amount int }
			index, err := strconv.Atoi(entry.Key[strings.LastIndex(entry.Key, "/")+1:])
			if err := errors.Join(err, json.Unmarshal(entry.Value, &claim)); err != nil {
				return err
			}
			r.history.amounts[index] = claim.Amount
		}
		return nil
	})
}
