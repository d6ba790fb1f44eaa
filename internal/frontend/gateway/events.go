package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/frontend/httpserver"
	"github.com/maren-ledger/maren/protocol"
)

// maxPageDuration bounds the search through rounds without events.
const maxPageDuration = 2 * time.Second

// maxUnsentEventBytes bounds the batches that all event streams are writing. Consumers that do not read thus
// leave half of httpserver.MaxPendingBytes to other requests.
const maxUnsentEventBytes = httpserver.MaxPendingBytes / 2

var errUnsentEventBytes = httpserver.Overloadedf("event streams exceed max_unsent_event_bytes=%d", maxUnsentEventBytes)

// resolveCursor prefers Last-Event-ID, which a reconnecting EventSource sends with its original URL.
func (g *Gateway) resolveCursor(ctx context.Context, request *http.Request, q query) (cursor client.Cursor, err error) {
	switch text := cmp.Or(request.Header.Get("Last-Event-ID"), q.Get("cursor")); text {
	case "":
	case "now":
		return g.config.Client.GetLatestCursor(ctx, q.runtime)
	default:
		if err := cursor.UnmarshalText([]byte(text)); err != nil {
			return cursor, httpserver.Malformedf("%v", err)
		}
	}
	return cursor, nil
}

func (g *Gateway) followEvents(ctx context.Context, q query, cursor client.Cursor, handleBatch func(*client.EventBatch) error) error {
	if q.selectsRoles {
		return g.config.Client.FollowRoleEvents(ctx, g.config.Key, q.runtime, cursor, handleBatch)
	}
	return g.config.Client.FollowEvents(ctx, g.config.Key, q.runtime, cursor, handleBatch)
}

type eventPage struct {
	Events []client.Event `json:"events"`
	Cursor client.Cursor  `json:"cursor"`
	// Start is the cursor at which the page begins. Without a cursor in the request, it shows what is pruned.
	Start client.Cursor `json:"start"`
	// CaughtUp reports a proof of freshness for the round before Cursor.
	CaughtUp bool `json:"caught_up"`
}

// errPageComplete ends the client's stream once a response has all its content.
var errPageComplete = errors.New("page is complete")

func (g *Gateway) listEvents(writer http.ResponseWriter, request *http.Request, q query) error {
	ctx := request.Context()
	cursor, err := g.resolveCursor(ctx, request, q)
	if err != nil {
		return err
	}
	page := eventPage{Events: []client.Event{}}
	startTime := time.Now()
	sizeBytes := 0
	err = g.followEvents(ctx, q, cursor, func(batch *client.EventBatch) error {
		page.Start = cmp.Or(page.Start, batch.Start)
		for _, event := range batch.Events {
			if len(page.Events) == q.limit || sizeBytes >= protocol.MaxPageBytes {
				return errPageComplete
			}
			page.Events = append(page.Events, event)
			page.Cursor = event.Cursor
			sizeBytes += len(event.Data)
		}
		page.Cursor = batch.Cursor
		page.CaughtUp = batch.CaughtUp
		if page.CaughtUp || time.Since(startTime) > maxPageDuration {
			return errPageComplete
		}
		return nil
	})
	if !errors.Is(err, errPageComplete) {
		return err
	}
	return httpserver.WriteJSON(writer, http.StatusOK, page)
}

// streamEvents sends server-sent events. It sends its header only with the first verified batch, so
// that a bad or pruned cursor gets an error status.
func (g *Gateway) streamEvents(writer http.ResponseWriter, request *http.Request, q query) error {
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	silence := time.AfterFunc(g.config.RequestTimeout, cancel)
	defer silence.Stop()
	cursor, err := g.resolveCursor(ctx, request, q)
	if err != nil {
		return err
	}
	stream := eventStream{writer: writer, writeTimeout: g.config.RequestTimeout}
	err = g.followEvents(ctx, q, cursor, func(batch *client.EventBatch) error {
		silence.Reset(g.config.RequestTimeout)
		if !stream.started {
			// A consumer that is disconnected within the first event would otherwise get a new, later start.
			fmt.Fprintf(&stream.buffer, "id: %s\n\n", batch.Start)
		}
		for _, event := range batch.Events {
			if err := stream.addMessage("id: "+event.Cursor.String(), event); err != nil {
				return err
			}
		}
		// An ID without data is no event. It keeps a consumer's cursor ahead of pruning.
		fmt.Fprintf(&stream.buffer, "id: %s\n\n", batch.Cursor)
		return g.flushBatch(&stream, batch.EstimateMemoryBytes())
	})
	return stream.reportError(err)
}

// flushBatch charges the buffer and batchBytes, and then empties the buffer.
func (g *Gateway) flushBatch(stream *eventStream, batchBytes int64) error {
	defer func() { stream.buffer = bytes.Buffer{} }()
	return g.holdUnsentBytes(batchBytes+int64(stream.buffer.Cap()), stream.flushMessages)
}

// holdUnsentBytes charges sizeBytes for as long as the consumer delays write.
func (g *Gateway) holdUnsentBytes(sizeBytes int64, write func() error) error {
	if !g.unsentEventBytes.TryAcquire(sizeBytes) {
		return errUnsentEventBytes
	}
	defer g.unsentEventBytes.Release(sizeBytes)
	if !g.pendingBytes.TryAcquire(sizeBytes) {
		return httpserver.ErrPendingBytes
	}
	defer g.pendingBytes.Release(sizeBytes)
	return write()
}

type eventStream struct {
	writer       http.ResponseWriter
	writeTimeout time.Duration
	buffer       bytes.Buffer
	started      bool
}

// reportError returns err only if it can still set the response's status.
func (s *eventStream) reportError(err error) error {
	if !s.started {
		return err
	}
	// The consumer may have gone, and either way resumes from its cursor.
	if err := s.addMessage("event: error", convertError(err)); err == nil {
		_ = s.flushMessages()
	}
	return nil
}

// addMessage relies on the encoded JSON being exactly one line.
func (s *eventStream) addMessage(field string, data any) error {
	encoded, err := httpserver.EncodeJSON(data)
	if err == nil {
		fmt.Fprintf(&s.buffer, "%s\ndata: %s\n", field, encoded)
	}
	return err
}

func (s *eventStream) flushMessages() error {
	s.writer.Header().Set("Content-Type", "text/event-stream")
	// Without this header, nginx holds the stream back until its buffer is full.
	s.writer.Header().Set("X-Accel-Buffering", "no")
	s.started = true
	controller := http.NewResponseController(s.writer)
	if err := controller.SetWriteDeadline(time.Now().Add(s.writeTimeout)); err != nil {
		return err
	}
	if _, err := s.buffer.WriteTo(s.writer); err != nil {
		return err
	}
	return controller.Flush()
}
