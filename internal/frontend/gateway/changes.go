package gateway

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/frontend/httpserver"
)

// resolveChangeCursor prefers Last-Event-ID, like resolveCursor.
func (g *Gateway) resolveChangeCursor(request *http.Request, q query) (cursor client.ChangeCursor, err error) {
	if q.Has("cursor") && q.Has("after_round") {
		return cursor, httpserver.Malformedf(`the parameters "cursor" and "after_round" exclude each other`)
	}
	text := cmp.Or(request.Header.Get("Last-Event-ID"), q.Get("cursor"))
	if text == "" && q.Has("after_round") {
		round, err := q.parseRound("after_round")
		return g.config.Client.GetChangeCursor(q.runtime, round), err
	}
	err = cursor.UnmarshalText([]byte(text))
	return cursor, err
}

// appendChangeBatch writes one line without its end. An encoder would parse every value again.
func appendChangeBatch(encoded []byte, batch *client.ChangeBatch) []byte {
	encoded = append(encoded, `{"sets":[`...)
	for _, set := range batch.Sets {
		if len(set.Changes) == 0 {
			continue
		}
		encoded = fmt.Appendf(encoded, `{"round":%d,"time":%q,"snapshot":%t,"changes":[`, set.Round, set.Time.Format(time.RFC3339Nano), set.IsSnapshot)
		for _, change := range set.Changes {
			encoded = append(change.AppendJSON(encoded), ',')
		}
		encoded = append(bytes.TrimSuffix(encoded, []byte(",")), "]},"...)
	}
	return fmt.Appendf(bytes.TrimSuffix(encoded, []byte(",")), `],"round":%d,"cursor":"%s","complete":%t,"caught_up":%t}`,
		batch.Cursor.Round, batch.Cursor, batch.Cursor.IsComplete(), batch.CaughtUp)
}

func (g *Gateway) listChanges(writer http.ResponseWriter, request *http.Request, q query) error {
	cursor, err := g.resolveChangeCursor(request, q)
	if err != nil {
		return err
	}
	batch, err := g.config.Client.FetchChanges(request.Context(), g.config.Key, q.runtime, cursor)
	if err != nil {
		return err
	}
	body := append(appendChangeBatch(nil, batch), '\n')
	return g.holdUnsentBytes(int64(cap(body)), func() error {
		httpserver.WriteBody(writer, http.StatusOK, "application/json", body)
		return nil
	})
}

// streamChanges sends each batch as one server-sent event. It fetches none ahead, so a consumer that does not read
// holds only the bytes that flushBatch charges.
func (g *Gateway) streamChanges(writer http.ResponseWriter, request *http.Request, q query) error {
	cursor, err := g.resolveChangeCursor(request, q)
	stream := eventStream{writer: writer, writeTimeout: g.config.RequestTimeout}
	for err == nil {
		if cursor, err = g.bufferChanges(request.Context(), &stream, q.runtime, cursor); err == nil {
			err = g.flushBatch(&stream, 0)
		}
	}
	return stream.reportError(err)
}

func (g *Gateway) bufferChanges(ctx context.Context, stream *eventStream, runtime string, cursor client.ChangeCursor) (client.ChangeCursor, error) {
	ctx, cancel := context.WithTimeout(ctx, g.config.RequestTimeout)
	defer cancel()
	batch, err := g.config.Client.FetchChanges(ctx, g.config.Key, runtime, cursor)
	if err != nil {
		return cursor, err
	}
	message := appendChangeBatch(fmt.Appendf(nil, "id: %s\ndata: ", batch.Cursor), batch)
	stream.buffer = *bytes.NewBuffer(append(message, "\n\n"...))
	return batch.Cursor, nil
}
