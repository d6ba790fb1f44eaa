package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/frontend/httpserver"
	"github.com/maren-ledger/maren/internal/frontend/idempotency"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

type errorClass struct {
	status int
	code   string
}

var (
	unavailable    = errorClass{http.StatusServiceUnavailable, "unavailable"}
	refusalClasses = map[pb.RefusalCode]errorClass{
		pb.RefusalCode_REFUSAL_CODE_MALFORMED: {http.StatusBadRequest, "malformed"},
		pb.RefusalCode_REFUSAL_CODE_TOO_LARGE: {http.StatusRequestEntityTooLarge, "too_large"},
		pb.RefusalCode_REFUSAL_CODE_FORBIDDEN: {http.StatusForbidden, "forbidden"},
		pb.RefusalCode_REFUSAL_CODE_NOT_FOUND: {http.StatusNotFound, "not_found"},
		pb.RefusalCode_REFUSAL_CODE_PRUNED:    {http.StatusGone, "pruned"},
		pb.RefusalCode_REFUSAL_CODE_RETIRED:   {http.StatusGone, "retired"},
	}
)

func convertError(err error) *httpserver.Error {
	if typed, found := errors.AsType[*httpserver.Error](err); found {
		return typed
	}
	if unknown, found := errors.AsType[*client.UnknownOutcomeError](err); found {
		converted := classifyUnknownOutcome(err).wrapError(err)
		converted.TransactionID = unknown.TransactionID.String()
		if refusal, isRefusal := errors.AsType[*protocol.RefusalError](err); isRefusal {
			converted.RetryAfter = refusal.RetryAfter
		}
		return converted
	}
	return classifyError(err).wrapError(err)
}

func (c errorClass) wrapError(err error) *httpserver.Error {
	return httpserver.Errorf(c.status, c.code, "%v", err)
}

// classifyUnknownOutcome gives status 410 where a repetition can neither execute the call nor learn more.
func classifyUnknownOutcome(err error) errorClass {
	switch {
	case errors.Is(err, client.ErrExecutedInPredecessor):
		return errorClass{http.StatusGone, "executed_in_predecessor"}
	case client.IsHistoryMissing(err) && !errors.Is(err, client.ErrHostUnavailable):
		return refusalClasses[pb.RefusalCode_REFUSAL_CODE_PRUNED]
	case client.HasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_RETIRED):
		return refusalClasses[pb.RefusalCode_REFUSAL_CODE_RETIRED]
	case errors.Is(err, client.ErrKeyWindowExpired):
		return errorClass{http.StatusGone, protocol.ErrorKeyWindowExpired}
	case errors.Is(err, client.ErrKeyQuotaExceeded):
		return errorClass{http.StatusInsufficientStorage, protocol.ErrorKeyQuotaExceeded}
	case client.HasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_OVERLOADED) && !errors.Is(err, context.DeadlineExceeded):
		return errorClass{http.StatusTooManyRequests, "overloaded"}
	}
	return errorClass{http.StatusGatewayTimeout, "outcome_unknown"}
}

func classifyError(err error) errorClass {
	refusal, isRefusal := errors.AsType[*protocol.RefusalError](err)
	switch {
	case errors.Is(err, client.ErrKeyConflict):
		return errorClass{http.StatusConflict, "idempotency_key_reused"}
	case errors.Is(err, client.ErrInvalidCursor):
		return errorClass{http.StatusBadRequest, "invalid_cursor"}
	case errors.Is(err, client.ErrChangesUnsupported):
		return errorClass{http.StatusConflict, "unsupported"}
	case errors.Is(err, client.ErrScanInterrupted):
		return errorClass{http.StatusGone, "page_expired"}
	case client.HasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_RETIRED):
		return refusalClasses[pb.RefusalCode_REFUSAL_CODE_RETIRED]
	case errors.Is(err, client.ErrNoHost):
		return errorClass{http.StatusNotFound, "unknown_runtime"}
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled), errors.Is(err, client.ErrClosed),
		errors.Is(err, idempotency.ErrClockSkew), errors.Is(err, idempotency.ErrOtherCallPending):
		return unavailable
	case errors.Is(err, client.ErrHostUnavailable) && client.HasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_PRUNED):
		return unavailable
	case isRefusal:
		return cmp.Or(refusalClasses[refusal.Code], unavailable)
	}
	return errorClass{http.StatusInternalServerError, "internal"}
}
