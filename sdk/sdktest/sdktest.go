// Package sdktest runs an application natively on an in-memory state, for `go test`.
//
// It checks arguments and roles and rolls back a failed call, as a node does. It applies none of a
// node's size, fuel and memory limits, does not reset global variables, and lets a panic reach the
// test, with its stack trace. [Connect] runs two runtimes together.
package sdktest

import (
	"crypto/sha256"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/maren-ledger/maren/sdk"
)

// Runtime is an application with its state. A test may change the fields between calls.
type Runtime struct {
	// State holds the JSON value of each key.
	State map[string]string
	// Account and Roles describe the signer of the following calls.
	Account    [32]byte
	Roles      []string
	TimeUnixMs int64

	t           testing.TB
	application sdk.Application
	lastID      [32]byte
	// channels holds those of the runtime's own calls, by peer.
	channels map[string]*Channel
}

// Outcome is what a receipt would prove.
type Outcome struct {
	// Result is JSON, or empty if Error is set.
	Result string
	Error  sdk.Error
	Events []Event
}

// Event is an emitted event with its JSON data.
type Event struct{ Name, Data string }

// New returns a runtime with an empty state, whose signer has the given roles.
func New(t testing.TB, application sdk.Application, roles ...string) *Runtime {
	return &Runtime{State: map[string]string{}, Roles: roles, t: t, application: application, channels: map[string]*Channel{}}
}

// Call executes one transaction with JSON arguments.
func (r *Runtime) Call(method, args string) Outcome {
	r.lastID = sha256.Sum256(r.lastID[:])
	return r.execute(&host{id: r.lastID, account: r.Account, roles: r.Roles}, method, []byte(args))
}

func (r *Runtime) execute(h *host, method string, args []byte) Outcome {
	h.state, h.channels = maps.Clone(r.State), r.channels
	tx := &sdk.Transaction{ID: h.id, Account: h.account, TimeUnixMs: r.TimeUnixMs, Host: h}
	result, code := r.application.Execute(tx, method, args)
	if code != "" {
		return Outcome{Error: code}
	}
	r.State = h.state
	for _, sent := range h.sends {
		channel := r.channels[sent.Runtime]
		channel.pending = append(channel.pending, sent)
	}
	return Outcome{Result: string(result), Events: h.events}
}

// ExpectCall executes one transaction, and ends the test unless its compact JSON result or its
// error code equals expected.
func (r *Runtime) ExpectCall(method, args, expected string) Outcome {
	r.t.Helper()
	outcome := r.Call(method, args)
	if actual := outcome.Result + string(outcome.Error); actual != expected {
		r.t.Fatalf("method=%s args=%s: got %s, expected %s", method, args, actual, expected)
	}
	return outcome
}

type host struct {
	id, account [32]byte
	roles       []string
	// originKind and peer are set for another runtime's call or reply.
	originKind sdk.OriginKind
	peer       string
	channels   map[string]*Channel

	state  map[string]string
	events []Event
	sends  []*message
}

func (h *host) Get(key []byte) ([]byte, bool) {
	value, found := h.state[string(key)]
	return []byte(value), found
}

func (h *host) Seek(start []byte, prefixLength int) (key, value []byte, found bool) {
	var first string
	for candidate := range h.state {
		if candidate >= string(start) && strings.HasPrefix(candidate, string(start[:prefixLength])) && (!found || candidate < first) {
			first, found = candidate, true
		}
	}
	return []byte(first), []byte(h.state[first]), found
}

func (h *host) Set(key, value []byte)         { h.state[string(key)] = string(value) }
func (h *host) Delete(key []byte)             { delete(h.state, string(key)) }
func (h *host) HasRole(role []byte) bool      { return slices.Contains(h.roles, string(role)) }
func (h *host) Emit(name string, data []byte) { h.events = append(h.events, Event{name, string(data)}) }
