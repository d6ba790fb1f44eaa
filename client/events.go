package client

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

const (
	// maxPrefetchedRounds bounds the rounds that one stream requests at once.
	maxPrefetchedRounds = 32
	// maxPrefetchedBytes bounds the batches that all streams of a Client hold ahead of their handlers. A
	// stream that finds no room requests each round when it is due.
	maxPrefetchedBytes = 64 << 20
	// These approximate the memory of a batch, a decoded outcome and an event, without their contents.
	batchOverheadBytes   = 4 << 10
	outcomeOverheadBytes = 192
	eventOverheadBytes   = 384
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
	// Start is the cursor at which the batch begins.
	Start Cursor
	// Cursor resumes the stream after this batch. It also advances over rounds without events.
	Cursor Cursor
	// CaughtUp reports a proof that the runtime had no further round within Options.MaxStaleness.
	// Such a batch has no events.
	CaughtUp bool

	// round is the cursor's round, or the node's newest if that is lower or the batch is attested.
	round    *verify.Round
	tip      *pb.TipProof
	outcomes []*pb.Outcome
	// An attested batch may span rounds. Its outcomes hold only IDs and accounts, and only those of its events
	// and of the reader's own transactions.
	isAttested bool
	// lastTimeUnixMs is the time of the last round that the batch covers.
	lastTimeUnixMs int64
	// precedesGap means that hosts refused a page of up to protocol.MaxEventRounds rounds from Start as pruned.
	precedesGap bool
}

// EstimateMemoryBytes returns the memory that the batch keeps in use, including the outcomes behind its events.
func (b *EventBatch) EstimateMemoryBytes() int64 {
	sizeBytes := batchOverheadBytes + len(b.Events)*eventOverheadBytes
	for _, outcome := range b.outcomes {
		sizeBytes += outcomeOverheadBytes + proto.Size(outcome)
	}
	// The data of other events is a part of their outcomes.
	if b.isAttested {
		for _, event := range b.Events {
			sizeBytes += len(event.Data)
		}
	}
	return int64(sizeBytes)
}

// GetLatestCursor returns the cursor after a round that was the newest within Options.MaxStaleness.
func (c *Client) GetLatestCursor(ctx context.Context, runtime string) (Cursor, error) {
	for backoff := (transport.Backoff{}); ; {
		table, err := c.refreshRoutingTable(ctx)
		if err != nil {
			return Cursor{}, err
		}
		err = c.checkBlockFreshness(table.block)
		if err == nil {
			break
		}
		if backoff.Wait(ctx) != nil {
			return Cursor{}, transport.WrapContextError(ctx, err)
		}
	}
	round, err := c.GetHighestRound(ctx, runtime)
	return Cursor{Round: round + 1, Stream: computeStreamIDs(c.chain, runtime).initial}, err
}

// FollowEvents passes every event from cursor on to handleBatch, once and in order, until ctx ends
// or handleBatch fails. An idle runtime yields an empty batch about once a second. If no node holds
// the cursor's round any more, the error wraps a *protocol.RefusalError with the code PRUNED.
// A stream that began with all events, also in an earlier call, ends with the code FORBIDDEN once the
// account may read only some. See also ErrInvalidCursor.
func (c *Client) FollowEvents(ctx context.Context, key *protocol.PrivateKey, runtime string, cursor Cursor, handleBatch func(*EventBatch) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	prefetched := map[Cursor]<-chan *EventBatch{}
	// Rounds below singleRoundLimit are requested singly, since every host would refuse each longer page.
	var singleRoundLimit uint64
	for fetchBatch := c.fetchFirstEvents; ; {
		if cursor.Round < singleRoundLimit {
			fetchBatch = c.fetchRoundEvents
		}
		var batch *EventBatch
		if result, found := prefetched[cursor]; found {
			delete(prefetched, cursor)
			batch = <-result
		}
		pollTime := time.Now()
		if batch == nil {
			var err error
			if batch, err = fetchBatch(ctx, key, runtime, cursor); err != nil {
				return fmt.Errorf("follow runtime=%.80q from cursor=%s: %w", runtime, cursor, err)
			}
		}
		cursor, fetchBatch = batch.Cursor, c.fetchEvents
		if batch.isAttested && cursor.Round > batch.round.Header.Input.Round {
			fetchBatch = c.pollEvents
		}
		if batch.precedesGap {
			singleRoundLimit = batch.Start.Round + protocol.MaxEventRounds
		}
		// Two rounds past the node's are awaited, so that rounds may come faster than round trips.
		needsPrefetch := !batch.CaughtUp && !batch.isAttested
		expectedBytes := batch.EstimateMemoryBytes()
		for round := cursor.Round + 1; needsPrefetch && round <= min(batch.NodeRound+2, cursor.Round+maxPrefetchedRounds); round++ {
			if start := (Cursor{Round: round, Stream: cursor.Stream}); prefetched[start] == nil && c.prefetchedBytes.TryAcquire(expectedBytes) {
				prefetched[start] = c.prefetchEvents(ctx, key, runtime, start, expectedBytes)
			}
		}
		if err := handleBatch(batch); err != nil {
			return err
		}
		if batch.CaughtUp {
			time.Sleep(minPollInterval - time.Since(pollTime))
		} else if c.endsNewestRound(ctx, runtime, batch) {
			if err := handleBatch(&EventBatch{Source: batch.Source, Start: cursor, Cursor: cursor, CaughtUp: true}); err != nil {
				return err
			}
		}
	}
}

// endsNewestRound reports whether batch completes a round whose own block proves freshness. A busy
// runtime answers every poll with a new round, so it never gives another proof. The node's statement
// of a later round can only withhold the result. An attested batch is verified to be fresh, and later
// rounds are finalized while the seats sign it.
func (c *Client) endsNewestRound(ctx context.Context, runtime string, batch *EventBatch) bool {
	if batch.isAttested {
		return batch.Cursor.Round > batch.round.Header.Input.Round
	}
	highestRound, err := c.GetHighestRound(ctx, runtime)
	return err == nil && batch.Cursor.Round > max(highestRound, batch.NodeRound) && c.checkFreshness(batch.round, nil) == nil
}

// prefetchEvents yields nil for a failure or a missing round, which may be obsolete once the round is due,
// and for a batch that exceeds the free prefetchedBytes. It releases reservedBytes of those.
func (c *Client) prefetchEvents(
	ctx context.Context, key *protocol.PrivateKey, runtime string, cursor Cursor, reservedBytes int64,
) <-chan *EventBatch {
	result := make(chan *EventBatch)
	go func() {
		defer close(result)
		defer func() { c.prefetchedBytes.Release(reservedBytes) }()
		batch, err := c.fetchRoundEvents(ctx, key, runtime, cursor)
		if err != nil || batch.CaughtUp {
			return
		}
		excessBytes := max(0, batch.EstimateMemoryBytes()-reservedBytes)
		if !c.prefetchedBytes.TryAcquire(excessBytes) {
			return
		}
		reservedBytes += excessBytes
		select {
		case result <- batch:
		case <-ctx.Done():
		}
	}()
	return result
}

// eventRange selects the events of one request.
type eventRange struct {
	cursor Cursor
	// The batch ends with lastRound at the latest, unless that is 0.
	lastRound uint64
	// isPoll lets the host delay the answer as if the cursor's round were not finalized.
	isPoll bool
}

func (c *Client) fetchEvents(ctx context.Context, key *protocol.PrivateKey, runtime string, cursor Cursor) (*EventBatch, error) {
	return c.fetchHeldEvents(ctx, key, runtime, eventRange{cursor: cursor})
}

// pollEvents continues a filtered stream that has caught up. Its host answers many such requests together.
func (c *Client) pollEvents(ctx context.Context, key *protocol.PrivateKey, runtime string, cursor Cursor) (*EventBatch, error) {
	return c.fetchHeldEvents(ctx, key, runtime, eventRange{cursor: cursor, isPoll: true})
}

// fetchHeldEvents fails with PRUNED only if the cursor's own round is pruned. A host refuses an attested page
// if it lacks any of the page's rounds.
func (c *Client) fetchHeldEvents(ctx context.Context, key *protocol.PrivateKey, runtime string, selected eventRange) (*EventBatch, error) {
	cursor := selected.cursor
	batch, err := c.fetchEventRange(ctx, key, runtime, selected)
	if !HasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_PRUNED) || cursor.Stream == computeStreamIDs(c.chain, runtime).complete {
		return batch, err
	}
	if batch, err = c.fetchRoundEvents(ctx, key, runtime, cursor); err != nil {
		return nil, err
	}
	batch.precedesGap = true
	return batch, nil
}

// fetchRoundEvents returns a batch within the cursor's round.
func (c *Client) fetchRoundEvents(ctx context.Context, key *protocol.PrivateKey, runtime string, cursor Cursor) (*EventBatch, error) {
	return c.fetchEventRange(ctx, key, runtime, eventRange{cursor: cursor, lastRound: cursor.Round})
}

func (c *Client) fetchEventRange(ctx context.Context, key *protocol.PrivateKey, runtime string, selected eventRange) (*EventBatch, error) {
	cursor := selected.cursor
	highestRound, err := c.GetHighestRound(ctx, runtime)
	if err != nil {
		return nil, err
	}
	kind, minRound := pollKind, min(highestRound, cursor.Round)
	if cursor.Round <= highestRound && !selected.isPoll {
		kind = readKind
	}
	streams := computeStreamIDs(c.chain, runtime)
	fetch := exchange[*EventBatch]{
		runtime: runtime, kind: kind,
		scoped: scopedQuery{
			key: key, minRound: highestRound, events: &pb.EventQuery{FirstRound: cursor.Round, FirstIndex: cursor.Index, LastRound: selected.lastRound},
		},
		buildRequest: func(node string, _ bool) *pb.Request {
			request := &pb.OutcomesRequest{
				Credential: c.getCredential(key, runtime, node), Round: cursor.Round, FirstIndex: cursor.Index, IsPoll: selected.isPoll,
			}
			return &pb.Request{MinRound: minRound, Kind: &pb.Request_Outcomes{Outcomes: request}}
		},
		checkAnswer: func(a answer) (*EventBatch, error) {
			cursor := streams.selectStream(cursor, a.GetAttested() != nil)
			switch {
			case a.GetAttested() != nil:
				return c.checkAttestedEvents(a, cursor)
			case a.Round == cursor.Round:
				return checkEvents(c.chain, a, cursor)
			case a.Round < minRound || a.Round > cursor.Round:
				return nil, fmt.Errorf("answer at round=%d is outside [%d, %d]", a.Round, minRound, cursor.Round)
			}
			tip := a.GetOutcomes().GetFreshness()
			batch := &EventBatch{Source: a.getSource(), Start: cursor, Cursor: cursor, CaughtUp: true, round: a.round, tip: tip}
			return batch, c.checkFreshness(a.round, tip)
		},
	}
	if cursor.Stream != streams.complete {
		return fetch.run(ctx, c)
	}
	fetch.scoped = scopedQuery{}
	batch, err := fetch.run(ctx, c)
	if HasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_FORBIDDEN) {
		cursor.Stream = streams.filtered
		return nil, fmt.Errorf("the stream began with all events, which need the role auditor if the runtime has scopes; "+
			"cursor=%s continues with only those in the account's scopes: %w", cursor, err)
	}
	return batch, err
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
	batch := &EventBatch{Source: a.getSource(), Start: cursor, round: a.round, outcomes: outcomes, lastTimeUnixMs: header.Input.TimeUnixMs}
	for _, outcome := range outcomes {
		for cursor.EventIndex < uint32(len(outcome.Events)) {
			event := outcome.Events[cursor.EventIndex]
			cursor.EventIndex++
			batch.Events = append(batch.Events, newEvent(cursor, header.Input.TimeUnixMs, outcome, event))
		}
		cursor.Index, cursor.EventIndex = cursor.Index+1, 0
	}
	if batch.Cursor = cursor; cursor.Index == header.Output.OutcomeCount {
		batch.Cursor = Cursor{Round: cursor.Round + 1, Stream: cursor.Stream}
	}
	return batch, nil
}

// newEvent takes the cursor after the event.
func newEvent(cursor Cursor, timeUnixMs int64, outcome *pb.Outcome, event *pb.Event) Event {
	return Event{
		Cursor: cursor, Round: cursor.Round, Time: time.UnixMilli(timeUnixMs).UTC(), Name: event.GetName(), Data: event.GetData(),
		TransactionID: hex.EncodeToString(outcome.TransactionId), Account: hex.EncodeToString(outcome.Account),
	}
}
