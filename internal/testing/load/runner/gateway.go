package runner

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/jsonl"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// firstGatewayID is above the ID of every separate client and replacement.
const firstGatewayID = 2*maxClientCount + 1

// gatewayTarget is a Target that signs with its gateway's account, whatever key a method gets. Each outstanding
// request holds an HTTP/1.1 connection.
type gatewayTarget struct {
	url, token string
	client     *http.Client
}

// gatewayAnswer has the fields of all answers that a gatewayTarget uses.
type gatewayAnswer struct {
	verify.Report
	Value     json.RawMessage `json:"value"`
	Entries   []client.Entry  `json:"entries"`
	Complete  bool            `json:"complete"`
	Next      string          `json:"next"`
	Code      string          `json:"code"`
	Message   string          `json:"message"`
	Retryable bool            `json:"retryable"`
}

// connectGateways returns a sender for each of Options.GatewayURLs, by the index of its account in the header.
func (r *run) connectGateways(ctx context.Context) (map[int]*sender, error) {
	token, err := configfile.ReadText(r.GatewayTokenPath, "a token")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, r.RequestTimeout)
	defer cancel()
	senders := map[int]*sender{}
	for index, address := range r.GatewayURLs {
		target := &gatewayTarget{
			url: strings.TrimSuffix(address, "/"), token: strings.TrimSpace(string(token)),
			client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: maxIdleWorkers, IdleConnTimeout: time.Minute}},
		}
		status, _, err := target.sendOnce(ctx, http.MethodGet, "status", nil, nil)
		if err != nil {
			return nil, err
		}
		accountIndex := slices.IndexFunc(r.header.Accounts, func(a trace.Account) bool { return r.keys[a.Name].Public().String() == status.Account })
		if accountIndex < 0 || senders[accountIndex] != nil {
			return nil, fmt.Errorf("gateway=%s has account=%.80s, expected one of the trace that no other gateway has", address, status.Account)
		}
		senders[accountIndex] = &sender{run: r, target: target, clientID: uint32(firstGatewayID + index)}
	}
	return senders, nil
}

// sendOnce returns a rejected transaction as an answer. After an error, a positive retryDelay means that the request may be repeated.
func (g *gatewayTarget) sendOnce(
	ctx context.Context, method, resource string, header http.Header, body []byte,
) (answer *gatewayAnswer, retryDelay time.Duration, err error) {
	const minRetryDelay = time.Nanosecond
	request, err := http.NewRequestWithContext(ctx, method, g.url+"/v1/"+resource, bytes.NewReader(body))
	if err != nil {
		return nil, 0, err
	}
	maps.Copy(request.Header, header)
	request.Header.Set("Authorization", "Bearer "+g.token)
	response, err := g.client.Do(request)
	if err != nil {
		return nil, minRetryDelay, err
	}
	content, readErr := io.ReadAll(response.Body)
	if err := errors.Join(readErr, response.Body.Close()); err != nil {
		return nil, minRetryDelay, err
	}
	answer = &gatewayAnswer{}
	if err := json.Unmarshal(content, answer); err != nil {
		return nil, 0, fmt.Errorf("gateway=%s answered status=%d: %w", g.url, response.StatusCode, err)
	}
	if response.StatusCode == http.StatusOK || answer.Code == "rejected" {
		return answer, 0, nil
	}
	if answer.Retryable {
		// Without the header, the caller's backoff applies.
		seconds, _ := strconv.Atoi(response.Header.Get("Retry-After"))
		retryDelay = max(minRetryDelay, time.Duration(seconds)*time.Second)
	}
	return nil, retryDelay, fmt.Errorf("gateway=%s answered status=%d code=%.80s: %.300s", g.url, response.StatusCode, answer.Code, answer.Message)
}

// sendRequest repeats a request as docs/gateway.md asks. A gateway names no node, so it stands for one in the snapshot.
func (g *gatewayTarget) sendRequest(
	ctx context.Context, method, runtime, resource string, header http.Header, body []byte,
) (*gatewayAnswer, client.Snapshot, error) {
	for backoff := (transport.Backoff{}); ; {
		answer, retryDelay, err := g.sendOnce(ctx, method, "runtimes/"+runtime+"/"+resource, header, body)
		if err == nil {
			root, err := protocol.ParseHexadecimal("root", answer.Root)
			return answer, client.Snapshot{Source: client.Source{Node: g.url, NodeRound: answer.Round}, Round: answer.Round, StateRoot: root}, err
		}
		if retryDelay == 0 || wait.Sleep(ctx, max(retryDelay, backoff.NextDelay())) != nil {
			return nil, client.Snapshot{}, err
		}
	}
}

func (g *gatewayTarget) ExecuteCall(ctx context.Context, _ *protocol.PrivateKey, call client.Call) (*client.Result, error) {
	body := jsonl.AppendString([]byte(`{"method":`), call.Method)
	if call.Target != nil {
		body = jsonl.AppendString(append(body, `,"target":`...), hex.EncodeToString(call.Target))
	}
	body = append(append(append(body, `,"args":`...), call.Args...), '}')
	header := http.Header{"Idempotency-Key": {rand.Text()}, "Idempotency-Key-Time": {time.Now().UTC().Format(time.RFC3339)}}
	answer, snapshot, err := g.sendRequest(ctx, http.MethodPost, call.Runtime, "transactions", header, body)
	if err != nil {
		return nil, err
	}
	return &client.Result{Source: snapshot.Source, Execution: verify.Execution{
		Round: answer.Round, Index: answer.Index, StateRoot: snapshot.StateRoot, Outcome: &pb.Outcome{Result: answer.Result, Error: answer.Error},
	}}, nil
}

func (g *gatewayTarget) ReadKey(ctx context.Context, _ *protocol.PrivateKey, query client.KeyQuery) (*client.Value, error) {
	answer, snapshot, err := g.sendRequest(ctx, http.MethodGet, query.Runtime, "value?key="+url.QueryEscape(protocol.FormatKey(query.Key)), nil, nil)
	if err != nil {
		return nil, err
	}
	return &client.Value{Snapshot: snapshot, JSON: answer.Value}, nil
}

func (g *gatewayTarget) ReadPrefix(ctx context.Context, _ *protocol.PrivateKey, query client.PrefixQuery) (*client.Page, error) {
	parameters := url.Values{"prefix": {protocol.FormatKey(query.Prefix)}}
	if query.After != "" {
		parameters.Set("after", protocol.FormatKey(query.After))
		parameters.Set("new_read", "true")
	}
	page := &client.Page{}
	for !page.Complete && len(page.Entries) < query.Limit {
		parameters.Set("limit", strconv.Itoa(query.Limit-len(page.Entries)))
		answer, snapshot, err := g.sendRequest(ctx, http.MethodGet, query.Runtime, "entries?"+parameters.Encode(), nil, nil)
		if err != nil {
			return nil, err
		}
		page.Snapshot, page.Entries, page.Complete = snapshot, append(page.Entries, answer.Entries...), answer.Complete
		parameters = url.Values{"page": {answer.Next}}
	}
	return page, nil
}
