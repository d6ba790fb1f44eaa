//go:build typescript

package e2e

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
)

// gatewayFailures holds the gateway's error codes that differ from response.Failure.
var gatewayFailures = map[string]string{"idempotency_key_reused": "key_conflict", "malformed": "not_executed"}

type gatewayDriver struct{ url, token string }

// gatewayBody holds the fields of all of the gateway's answers.
type gatewayBody struct {
	response
	Code     string `json:"code"`
	Complete bool   `json:"complete"`
	Next     string `json:"next"`
	CaughtUp bool   `json:"caught_up"`
	text     string
}

func (n *conformanceNetwork) startGatewayDriver(options driverOptions) driver {
	stateDirectory := filepath.Join(n.t.TempDir(), "state")
	address := n.startServer(append([]string{"gateway", "--state", stateDirectory}, options.listFlags()...)...)
	token, err := os.ReadFile(filepath.Join(stateDirectory, "token"))
	require.NoError(n.t, err)
	return gatewayDriver{url: address, token: strings.TrimSpace(string(token))}.performRequest
}

func (d gatewayDriver) performRequest(ctx context.Context, r request) (response, error) {
	d.url += "/v1/runtimes/" + r.Runtime + "/"
	switch r.Operation {
	case "call":
		return d.postCall(ctx, r.callRequest)
	case "sequence":
		return d.postEachCall(ctx, r.Calls)
	case "fetch":
		return d.fetchReceipt(ctx, r.TransactionID)
	case "get":
		body, err := d.getResource(ctx, "value", url.Values{"key": {r.Key}})
		return body.response, err
	case "list":
		return d.listEntries(ctx, r)
	case "cursor":
		body, err := d.getResource(ctx, "events", url.Values{"cursor": {"now"}})
		return body.response, err
	case "events":
		return d.listEvents(ctx, r.Cursor)
	}
	return response{}, fmt.Errorf("the gateway has no operation=%s", r.Operation)
}

func (d gatewayDriver) postCall(ctx context.Context, call callRequest) (response, error) {
	header := http.Header{"Idempotency-Key": {cmp.Or(call.IdempotencyKey, rand.Text())}}
	if !call.KeyTime.IsZero() {
		header.Set("Idempotency-Key-Time", call.KeyTime.Format(time.RFC3339Nano))
	}
	if !call.FirstAttempt.IsZero() {
		header.Set("Idempotency-First-Attempt", call.FirstAttempt.Format(time.RFC3339))
	}
	content := fmt.Sprintf(`{"method": %q, "args": %s}`, call.Method, call.Args)
	body, err := d.sendRequest(ctx, http.MethodPost, "transactions", header, content)
	// An outcome's events have no cursors.
	body.Events = nil
	return body.response, err
}

// postEachCall awaits every outcome, which is how a caller of the gateway orders its calls.
func (d gatewayDriver) postEachCall(ctx context.Context, calls []callRequest) (response, error) {
	var whole response
	for _, call := range calls {
		answer, err := d.postCall(ctx, call)
		if err != nil || answer.Failure != "" {
			return answer, err
		}
		whole.Outcomes = append(whole.Outcomes, answer.callOutcome)
	}
	return whole, nil
}

func (d gatewayDriver) fetchReceipt(ctx context.Context, transactionID string) (response, error) {
	outcome, err := d.getResource(ctx, "transactions/"+transactionID, nil)
	if err != nil || outcome.Failure != "" {
		return outcome.response, err
	}
	receipt, err := d.getResource(ctx, "transactions/"+transactionID+"/receipt", nil)
	return response{callOutcome: outcome.callOutcome, Receipt: receipt.text}, err
}

func (d gatewayDriver) listEntries(ctx context.Context, r request) (response, error) {
	query := url.Values{"prefix": {r.Prefix}, "after": {r.After}, "new_read": {"true"}}
	if r.Limit > 0 {
		query.Set("limit", fmt.Sprint(r.Limit))
	}
	var whole response
	for {
		page, err := d.getResource(ctx, "entries", query)
		if err != nil || page.Failure != "" {
			return page.response, err
		}
		whole.Entries = append(whole.Entries, page.Entries...)
		if page.Complete || len(whole.Entries) == r.Limit {
			return whole, nil
		}
		query = url.Values{"page": {page.Next}}
	}
}

func (d gatewayDriver) listEvents(ctx context.Context, cursor string) (response, error) {
	whole := response{Cursor: cursor}
	for {
		query := url.Values{}
		if whole.Cursor != "" {
			query.Set("cursor", whole.Cursor)
		}
		page, err := d.getResource(ctx, "events", query)
		if page.Code == "malformed" {
			page.Failure = "invalid_cursor"
		}
		if err != nil || page.Failure != "" {
			return page.response, err
		}
		whole.Events = append(whole.Events, page.Events...)
		whole.Cursor = page.Cursor
		if page.CaughtUp {
			return whole, nil
		}
	}
}

func (d gatewayDriver) getResource(ctx context.Context, resource string, query url.Values) (gatewayBody, error) {
	return d.sendRequest(ctx, http.MethodGet, resource+"?"+query.Encode(), http.Header{}, "")
}

func (d gatewayDriver) sendRequest(
	ctx context.Context, method, resource string, header http.Header, content string,
) (gatewayBody, error) {
	httpRequest, err := http.NewRequestWithContext(ctx, method, d.url+resource, strings.NewReader(content))
	if err != nil {
		return gatewayBody{}, err
	}
	header.Set("Authorization", "Bearer "+d.token)
	httpRequest.Header = header
	httpResponse, err := http.DefaultClient.Do(httpRequest)
	if err != nil {
		return gatewayBody{}, err
	}
	defer func() { _ = httpResponse.Body.Close() }()
	encoded, err := io.ReadAll(httpResponse.Body)
	if err != nil {
		return gatewayBody{}, err
	}
	body := gatewayBody{text: string(encoded)}
	if err := json.Unmarshal(encoded, &body); err != nil {
		return gatewayBody{}, fmt.Errorf("decode body=%.200q: %w", encoded, err)
	}
	if body.Code != "rejected" {
		body.Failure = cmp.Or(gatewayFailures[body.Code], body.Code)
	}
	return body, nil
}
