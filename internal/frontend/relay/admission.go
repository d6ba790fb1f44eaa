package relay

import (
	"context"
	"errors"
	"mime"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/frontend/httpserver"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// caller holds the budgets of one request's source.
type caller struct {
	source     ratelimit.Source
	memory     *ratelimit.Reservation
	sharedRate *ratelimit.Bucket
	// evict ends the request with status 429.
	evict func() error
}

// countAnonymousCalls returns an upper estimate of what a node has charged to the relay's address for an answer.
func countAnonymousCalls(answer proto.Message) (count int) {
	switch answer := answer.(type) {
	case *pb.Responses:
		for _, response := range answer.Responses {
			count += countAnonymousCalls(response)
		}
		return count
	case *pb.Response:
		if answer.GetKind() != nil && answer.GetRefusal() == nil {
			return 0
		}
	}
	return 1 + proto.Size(answer)/protocol.CallUnitBytes
}

// admitCall applies the limits of the caller's source.
func (r *Relay) admitCall(writer http.ResponseWriter, request *http.Request, m method) error {
	source := ratelimit.ParseSource(request.RemoteAddr)
	bucket := r.callRates.Get(source)
	if !bucket.TakeToken() {
		return httpserver.Overloadedf("address=%s exceeds max_relayed_calls_per_second=%d", request.RemoteAddr, protocol.MaxRelayedCallRate)
	}
	from := &caller{source: source, sharedRate: r.sharedRates.Get(source)}
	if from.sharedRate.IsInDebt() {
		return httpserver.Overloadedf("%s exceeds max_relayed_anonymous_calls_per_second=%d", source, protocol.MaxRelayedAnonymousRate)
	}
	if _, err := httpserver.ParseQuery(request); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	from.evict = func() error {
		cancel(httpserver.ErrPendingBytes)
		return nil
	}
	from.memory = r.budget.OpenSourceReservation(source, from.evict)
	defer from.memory.Close()
	from.memory.AddBytes(httpserver.ComputeRequestBytes(request, protocol.MaxClientMessageBytes))
	controller := http.NewResponseController(writer)

	finishReading := expireOnCancel(ctx, controller.SetReadDeadline)
	body, err := httpserver.ReadBody(writer, request, protocol.MaxClientMessageBytes)
	finishReading()
	bucket.Charge(len(body) / protocol.CallUnitBytes)
	contentType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type"))
	if err == nil {
		body, err = r.relayCall(ctx, request.PathValue("node"), m, contentType, body, from)
	}
	if errors.Is(context.Cause(ctx), httpserver.ErrPendingBytes) {
		// An expired read deadline also cancels the contexts of the connection's later requests.
		writer.Header().Set("Connection", "close")
		return httpserver.ErrPendingBytes
	} else if err != nil {
		return err
	}
	defer expireOnCancel(ctx, controller.SetWriteDeadline)()
	httpserver.WriteBody(writer, http.StatusOK, contentType, body)
	return nil
}

// expireOnCancel interrupts I/O when ctx ends. setDeadline does not run once finish has returned,
// since a ResponseWriter must not be used after its handler.
func expireOnCancel(ctx context.Context, setDeadline func(time.Time) error) (finish func()) {
	done := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		_ = setDeadline(time.Now()) // The connection may be closed already.
		close(done)
	})
	return func() {
		if !stop() {
			<-done
		}
	}
}
