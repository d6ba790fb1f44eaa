package client

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// maxPrefetchedRounds bounds the rounds that one stream requests at once, and so its memory.
	maxPrefetchedRounds = 32
	// minPollInterval bounds the request rate if a node reports "no such round" without waiting.
	minPollInterval = 100 * time.Millisecond
)

// Event is a verified event of a finalized transaction.
type Event struct {
	// Cursor resumes the stream immediately after this event.
	Cursor Cursor    `json:"cursor"`
	Round  uint64    `json:"round"`
	Time   time.Time `json:"time"`
	// TransactionID and Account, the signer, are hexadecimal.
	TransactionID string          `json:"transaction_id"`
	Account       string          `json:"account"`
	Name          string          `json:"name"`
	Data          json.RawMessage `json:"data"`
}

// EventBatch holds all events between two cursors. It may hold none.
type EventBatch struct {
	Source
	Events []Event
	// Cursor resumes the stream after this batch. It also advances over rounds without events.
	Cursor Cursor
	// CaughtUp reports a proof that the runtime had no further round within Options.MaxStaleness.
	CaughtUp bool

	roundTimeUnixMs int64
	outcomes        []*pb.Outcome
}

// GetLatestCursor returns the cursor after the newest round that the validators prove.
func (c *Client) GetLatestCursor(ctx context.Context, runtime string) (Cursor, error) {
	if _, err := c.refreshRoutingTable(ctx); err != nil {
		return Cursor{}, err
	}
	round, err := c.GetHighestRound(ctx, runtime)
	return Cursor{Round: round + 1}, err
}

// FollowEvents passes every event from cursor on to handleBatch, once and in order, until ctx ends
// or handleBatch fails. An idle runtime yields an empty batch about once a second. If no node holds
// the cursor's round any more, the error wraps a *protocol.RefusalError with the code PRUNED.
func (c *Client) FollowEvents(ctx context.Context, key *protocol.PrivateKey, runtime string, cursor Cursor, handleBatch func(*EventBatch) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if cursor.Round == 0 {
		cursor = Cursor{Round: 1}
	}
	prefetched := map[Cursor]<-chan *EventBatch{}
	for {
		var batch *EventBatch
		if result, found := prefetched[cursor]; found {
			delete(prefetched, cursor)
			batch = <-result
		}
		pollTime := time.Now()
		if batch == nil {
			var err error
			if batch, err = c.fetchEvents(ctx, key, runtime, cursor); err != nil {
				return fmt.Errorf("follow runtime=%.80q from cursor=%s: %w", runtime, cursor, err)
			}
		}
		cursor = batch.Cursor
		// Two rounds past the node's are awaited, so that rounds may come faster than round trips.
		for round := cursor.Round + 1; round <= min(batch.NodeRound+2, cursor.Round+maxPrefetchedRounds) && !batch.CaughtUp; round++ {
			if start := (Cursor{Round: round}); prefetched[start] == nil {
				prefetched[start] = c.prefetchEvents(ctx, key, runtime, start)
			}
		}
		if err := handleBatch(batch); err != nil {
			return err
		}
		if batch.CaughtUp {
			time.Sleep(minPollInterval - time.Since(pollTime))
		}
	}
}

// prefetchEvents yields nil for a failure or a missing round, which may be obsolete once the round is due.
func (c *Client) prefetchEvents(ctx context.Context, key *protocol.PrivateKey, runtime string, cursor Cursor) <-chan *EventBatch {
	result := make(chan *EventBatch, 1)
	go func() {
		defer close(result)
		if batch, err := c.fetchEvents(ctx, key, runtime, cursor); err == nil && !batch.CaughtUp {
			result <- batch
		}
	}()
	return result
}

func (c *Client) fetchEvents(ctx context.Context, key *protocol.PrivateKey, runtime string, cursor Cursor) (*EventBatch, error) {
	highestRound, err := c.GetHighestRound(ctx, runtime)
	if err != nil {
		return nil, err
	}
	kind, minRound := pollKind, min(highestRound, cursor.Round)
	if cursor.Round <= highestRound {
		kind = readKind
	}
	fetch := exchange[*EventBatch]{
		runtime: runtime, kind: kind,
		buildRequest: func(node string, _ bool) *pb.Request {
			request := &pb.OutcomesRequest{Credential: c.getCredential(key, runtime, node), Round: cursor.Round, FirstIndex: cursor.Index}
			return &pb.Request{MinRound: minRound, Kind: &pb.Request_Outcomes{Outcomes: request}}
		},
		checkAnswer: func(a answer) (*EventBatch, error) {
			switch {
			case a.Round == cursor.Round:
				return checkEvents(c.chain, a, cursor)
			case a.Round < minRound || a.Round > cursor.Round:
				return nil, fmt.Errorf("answer at round=%d is outside [%d, %d]", a.Round, minRound, cursor.Round)
			}
			batch := &EventBatch{Source: a.getSource(), Cursor: cursor, CaughtUp: true}
			return batch, a.round.CheckFreshness(a.GetOutcomes().GetFreshness(), time.Now(), c.options.MaxStaleness)
		},
	}
	return fetch.run(ctx, c)
}

func checkEvents(chain *protocol.Chain, a answer, cursor Cursor) (*EventBatch, error) {
	header, page := a.round.Header, a.GetOutcomes()
	if page == nil {
		return nil, errors.New("response has no outcome page")
	}
	if err := chain.CheckOutcomePage(header.Output, cursor.Index, page); err != nil {
		return nil, fmt.Errorf("round=%d: %w", a.Round, err)
	}
	outcomes, err := protocol.DecodeOutcomes(page.Outcomes)
	if err != nil {
		return nil, err
	}
	batch := &EventBatch{Source: a.getSource(), roundTimeUnixMs: header.Input.TimeUnixMs, outcomes: outcomes}
	for _, outcome := range outcomes {
		for cursor.EventIndex < uint32(len(outcome.Events)) {
			event := outcome.Events[cursor.EventIndex]
			cursor.EventIndex++
			batch.Events = append(batch.Events, Event{
				Cursor: cursor, Round: cursor.Round, Time: time.UnixMilli(header.Input.TimeUnixMs).UTC(), Name: event.Name, Data: event.Data,
				TransactionID: hex.EncodeToString(outcome.TransactionId), Account: hex.EncodeToString(outcome.Account),
			})
		}
		cursor.Index, cursor.EventIndex = cursor.Index+1, 0
	}
	if batch.Cursor = cursor; cursor.Index == header.Output.OutcomeCount {
		batch.Cursor = Cursor{Round: cursor.Round + 1}
	}
	return batch, nil
}
