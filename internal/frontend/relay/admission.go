package relay

import (
	"context"
	"errors"
	"mime"
	"net/http"
	"time"

	"github.com/maren-ledger/maren/internal/frontend/httpserver"
	"github.com/maren-ledger/maren/protocol"
)

// admitCall applies the limits of the caller's source.
func (r *Relay) admitCall(writer http.ResponseWriter, request *http.Request, m method) error {
	bucket := r.callRates.GetBucket(request.RemoteAddr)
	if !bucket.Allow() {
		return httpserver.Overloadedf("address=%s exceeds max_relayed_calls_per_second=%d", request.RemoteAddr, protocol.MaxRelayedCallRate)
	}
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	reservation := r.budget.OpenReservation(request.RemoteAddr, func() error {
		cancel(httpserver.ErrPendingBytes)
		return nil
	})
	defer reservation.Close()
	reservation.AddBytes(httpserver.ComputeRequestBytes(request, protocol.MaxClientMessageBytes))
	controller := http.NewResponseController(writer)

	finishReading := expireOnCancel(ctx, controller.SetReadDeadline)
	body, err := httpserver.ReadBody(writer, request, protocol.MaxClientMessageBytes)
	finishReading()
	bucket.ReserveN(time.Now(), len(body)/protocol.CallUnitBytes)
	contentType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type"))
	if err == nil {
		body, err = r.relayCall(ctx, request.PathValue("node"), m, contentType, body, reservation)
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
