package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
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

type eventPage struct {
	Events []client.Event `json:"events"`
	Cursor client.Cursor  `json:"cursor"`
	// CaughtUp means that Cursor is past the newest round that the gateway and the answering node know.
	CaughtUp bool `json:"caught_up"`
}

func (g *Gateway) listEvents(writer http.ResponseWriter, request *http.Request) error {
	ctx, startTime, sizeBytes := request.Context(), time.Now(), 0
	page := eventPage{Events: []client.Event{}}
	q, err := parseQuery(request, "cursor", "limit")
	if err == nil {
		page.Cursor, err = g.resolveCursor(ctx, request, q)
	}
	if err != nil {
		return err
	}
	err = g.config.Client.FollowEvents(ctx, g.config.Key, q.runtime, page.Cursor, func(batch *client.EventBatch) error {
		for _, event := range batch.Events {
			if len(page.Events) == q.limit || sizeBytes >= protocol.MaxPageBytes {
				return errPageComplete
			}
			page.Events, page.Cursor, sizeBytes = append(page.Events, event), event.Cursor, sizeBytes+len(event.Data)
		}
		highestRound, err := g.config.Client.GetHighestRound(ctx, q.runtime)
		page.Cursor, page.CaughtUp = batch.Cursor, batch.Cursor.Round > max(highestRound, batch.NodeRound)
		if err == nil && (page.CaughtUp || time.Since(startTime) > maxPageDuration) {
			return errPageComplete
		}
		return err
	})
	if !errors.Is(err, errPageComplete) {
		return err
	}
	return httpserver.WriteJSON(writer, http.StatusOK, page)
}

// streamEvents sends server-sent events. It sends its header only with the first verified batch, so
// that a bad or pruned cursor gets an error status.
func (g *Gateway) streamEvents(writer http.ResponseWriter, request *http.Request) error {
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	silence := time.AfterFunc(g.config.RequestTimeout, cancel)
	defer silence.Stop()
	q, err := parseQuery(request, "cursor")
	if err != nil {
		return err
	}
	cursor, err := g.resolveCursor(ctx, request, q)
	if err != nil {
		return err
	}
	stream := eventStream{writer: writer, writeTimeout: g.config.RequestTimeout}
	err = g.config.Client.FollowEvents(ctx, g.config.Key, q.runtime, cursor, func(batch *client.EventBatch) error {
		silence.Reset(g.config.RequestTimeout)
		for _, event := range batch.Events {
			if err := stream.addMessage("id: "+event.Cursor.String(), event); err != nil {
				return err
			}
		}
		// An ID without data is no event. It keeps a consumer's cursor ahead of pruning.
		fmt.Fprintf(&stream.buffer, "id: %s\n\n", batch.Cursor)
		return stream.flushMessages()
	})
	if !stream.started {
		return err
	}
	// The consumer may have gone, and either way resumes from its cursor.
	_ = errors.Join(stream.addMessage("event: error", convertError(err)), stream.flushMessages())
	return nil
}

type eventStream struct {
	writer       http.ResponseWriter
	writeTimeout time.Duration
	buffer       bytes.Buffer
	started      bool
}

// addMessage relies on compact JSON having no line break.
func (s *eventStream) addMessage(field string, data any) error {
	encoded, err := json.Marshal(data)
	if err == nil {
		fmt.Fprintf(&s.buffer, "%s\ndata: %s\n\n", field, encoded)
	}
	return err
}

func (s *eventStream) flushMessages() error {
	s.writer.Header().Set("Content-Type", "text/event-stream")
	s.started = true
	controller := http.NewResponseController(s.writer)
	deadlineErr := controller.SetWriteDeadline(time.Now().Add(s.writeTimeout))
	_, writeErr := s.buffer.WriteTo(s.writer)
	return errors.Join(deadlineErr, writeErr, controller.Flush())
}
