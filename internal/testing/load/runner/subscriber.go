package runner

import (
	"errors"
	"fmt"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/jsonl"
	"github.com/maren-ledger/maren/internal/testing/load/history"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/internal/wait"
)

// rangeDuration is the time that one record of a subscriber covers.
const rangeDuration = 5 * time.Second

var errStreamComplete = errors.New("the subscriber has passed the recorded rounds")

// subscriber follows the events of one runtime with a client of its own.
type subscriber struct {
	*subscriberSet
	client            *client.Client
	runtimeIndex      int
	isLate, isStalled bool
	// reportAnswer is called for each batch.
	reportAnswer func()

	cursor client.Cursor
	// pending is the range that ends at cursor. It has been open since rangeStart.
	pending                 history.StreamRange
	followStart, rangeStart time.Time
	// catchUp is 0 until a late subscriber has passed the highest recorded round.
	catchUp time.Duration
	encoded jsontext.Value
}

func getPosition(cursor client.Cursor) history.Position {
	return history.Position{Round: cursor.Round, Index: cursor.Index}
}

// followEvents resumes after each failure, as a program would, and ends with the subscriber's last record.
func (s *subscriber) followEvents() {
	defer s.client.Close()
	if s.isLate {
		select {
		case <-s.isStarted:
			// FollowEvents reports the end of ctx.
			_ = wait.Sleep(s.ctx, time.Until(s.start.Load().Add(s.LateDelay)))
		case <-s.ctx.Done():
		}
	}
	s.followStart = time.Now()
	s.rangeStart = s.followStart
	ending := history.Unfinished
	for backoff := (transport.Backoff{}); ; {
		err := s.client.FollowEvents(s.ctx, s.keys[s.pending.Account], s.pending.Runtime, s.cursor, s.handleBatch)
		if errors.Is(err, errStreamComplete) {
			ending = history.Complete
			break
		}
		if backoff.Wait(s.ctx) != nil {
			break
		}
		if s.failureCount.Add(1) <= maxLoggedFailures {
			s.logger.Warn("event stream has failed", "subscriber", s.pending.Subscriber, "error", err)
		}
	}
	if s.isStalled {
		ending = history.Stalled
	}
	s.pending.Ending, s.pending.IsLate, s.pending.CatchUpMs = ending, s.isLate, s.catchUp.Milliseconds()
	s.recordRange()
}

func (s *subscriber) handleBatch(batch *client.EventBatch) error {
	now, start := time.Now(), s.start.Load()
	s.reportAnswer()
	for index := range batch.Events {
		event := &batch.Events[index]
		if err := s.addEvent(event); err != nil {
			s.abort(err)
			return err
		}
		if start != nil && !event.Time.Before(start.Truncate(time.Millisecond)) && (!s.isLate || s.catchUp > 0) {
			s.addLag(max(0, now.Sub(event.Time).Milliseconds()))
		}
	}
	s.cursor = batch.Cursor
	if s.isStalled && len(batch.Events) > 0 {
		<-s.ctx.Done()
		return s.ctx.Err()
	}
	// The highest round is final only if it is read after isDraining.
	isDraining := s.isDraining.Load()
	isCaughtUp := s.cursor.Round > s.highestRounds[s.runtimeIndex].Load()
	if isCaughtUp && s.isLate && s.catchUp == 0 {
		s.catchUp = max(1, now.Sub(s.followStart))
	}
	if isCaughtUp && isDraining {
		return errStreamComplete
	}
	if now.Sub(s.rangeStart) >= rangeDuration {
		s.rangeStart = now
		s.recordRange()
	}
	return nil
}

func (s *subscriber) addEvent(event *client.Event) error {
	s.encoded = append(append(s.encoded[:0], `{"data":`...), event.Data...)
	s.encoded = append(jsonl.AppendString(append(s.encoded, `,"name":`...), event.Name), '}')
	if err := s.encoded.Format(jsontext.ReorderRawObjects(true)); err != nil {
		return fmt.Errorf("event at cursor=%s in runtime=%s: %w", event.Cursor, s.pending.Runtime, err)
	}
	s.pending.Events.AddEvent(history.HashEvent(getPosition(event.Cursor), s.encoded))
	return nil
}

func (s *subscriber) addLag(lagMs int64) {
	lags := s.pending.Lags
	if len(lags) > 0 && lags[len(lags)-1][0] == lagMs {
		lags[len(lags)-1][1]++
		return
	}
	s.pending.Lags = append(s.pending.Lags, history.LagCount{lagMs, 1})
}

// recordRange ends the pending range at the cursor, and opens the next.
func (s *subscriber) recordRange() {
	ended := s.pending
	ended.To = getPosition(s.cursor)
	s.completions <- completion{trace.Metadata{RuntimeIndex: uint32(s.runtimeIndex)}, &history.Record{Stream: &ended}}
	s.pending.Sequence++
	s.pending.From, s.pending.Events, s.pending.Lags = ended.To, history.EventDigest{}, nil
}
