package gateway

import (
	"errors"
	"net/http"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/frontend/httpserver"
	"github.com/maren-ledger/maren/internal/frontend/idempotency"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

const maxIdempotencyKeyBytes = 255

// rejection has an error status, so that a caller who checks only the status does not assume success.
type rejection struct {
	*idempotency.Outcome
	Code      string `json:"code"`
	Message   string `json:"message"`
	Retryable bool   `json:"retryable"`
}

func (g *Gateway) submitTransaction(writer http.ResponseWriter, request *http.Request) error {
	key := request.Header.Get("Idempotency-Key")
	if key == "" || len(key) > maxIdempotencyKeyBytes {
		return httpserver.Malformedf("header Idempotency-Key has size_bytes=%d, expected 1 to %d", len(key), maxIdempotencyKeyBytes)
	}
	body, err := httpserver.ReadBody(writer, request, maxBodyBytes)
	if err != nil {
		return err
	}
	var fields idempotency.CallFields
	if err := idempotency.DecodeObject(body, &fields); err != nil {
		return httpserver.Malformedf("request body: %v", err)
	}
	call, err := fields.BuildCall(request.PathValue("runtime"))
	if _, tooLarge := errors.AsType[*protocol.RefusalError](err); tooLarge {
		return err
	} else if err != nil {
		return httpserver.Malformedf("%v", err)
	}
	outcome, err := g.executor.ExecuteOnce(request.Context(), key, call)
	if err != nil {
		return err
	}
	if outcome.Error != "" {
		message := "the transaction is finalized with error=" + outcome.Error
		return httpserver.WriteJSON(writer, http.StatusUnprocessableEntity, rejection{Outcome: outcome, Code: "rejected", Message: message})
	}
	return httpserver.WriteJSON(writer, http.StatusOK, outcome)
}

func (g *Gateway) fetchResult(request *http.Request) (*client.Result, error) {
	transactionID, err := protocol.ParseHexadecimal("transaction_id", request.PathValue("id"))
	if err != nil {
		return nil, httpserver.Malformedf("%v", err)
	}
	return g.config.Client.FetchReceipt(request.Context(), g.config.Key, request.PathValue("runtime"), transactionID)
}

func (g *Gateway) getOutcome(writer http.ResponseWriter, request *http.Request) error {
	result, err := g.fetchResult(request)
	if err != nil {
		return err
	}
	return httpserver.WriteJSON(writer, http.StatusOK, verify.NewReport(&result.Execution))
}

func (g *Gateway) getReceipt(writer http.ResponseWriter, request *http.Request) error {
	result, err := g.fetchResult(request)
	if err != nil {
		return err
	}
	encoded, err := protocol.EncodeJSON(result.Receipt)
	if err == nil {
		httpserver.WriteBody(writer, http.StatusOK, "application/json", encoded)
	}
	return err
}
