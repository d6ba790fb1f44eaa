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
	}
)

func convertError(err error) *httpserver.Error {
	if typed, found := errors.AsType[*httpserver.Error](err); found {
		return typed
	}
	class, transactionID := errorClass{http.StatusInternalServerError, "internal"}, ""
	unknown, isUnknown := errors.AsType[*client.UnknownOutcomeError](err)
	_, notExecuted := errors.AsType[*client.NotExecutedError](err)
	switch refusal, isRefusal := errors.AsType[*protocol.RefusalError](err); {
	case isUnknown && errors.Is(err, idempotency.ErrOutcomePruned):
		class, transactionID = refusalClasses[pb.RefusalCode_REFUSAL_CODE_PRUNED], unknown.TransactionID.String()
	case isUnknown:
		class, transactionID = errorClass{http.StatusGatewayTimeout, "outcome_unknown"}, unknown.TransactionID.String()
	case notExecuted:
		class = errorClass{http.StatusServiceUnavailable, "not_executed"}
	case errors.Is(err, idempotency.ErrKeyReused):
		class = errorClass{http.StatusConflict, "idempotency_key_reused"}
	case errors.Is(err, client.ErrNoHost):
		class = errorClass{http.StatusNotFound, "unknown_runtime"}
	// A refusal inside one of these is one node's unverified claim.
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled), errors.Is(err, client.ErrClosed), errors.Is(err, client.ErrScanInterrupted):
		class = unavailable
	case isRefusal:
		class = cmp.Or(refusalClasses[refusal.Code], unavailable)
	}
	converted := httpserver.Errorf(class.status, class.code, "%v", err)
	converted.TransactionID = transactionID
	return converted
}
