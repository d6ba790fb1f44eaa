//go:build unix

package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/bench/fixture"
	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/load/model"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
)

const (
	modelAccount      = "sender"
	auditedClaimCount = 2000
)

// executedCall is one line of a history.
type executedCall struct {
	Round         uint64
	Index         uint32
	Method        string
	Args          json.RawMessage
	Result, Error string `json:",omitempty"`
}

// historyWriter is safe for concurrent use. Its buffer keeps the first error for close.
type historyWriter struct {
	mutex  sync.Mutex
	file   *os.File
	buffer *bufio.Writer
}

func openHistory(path string) (*historyWriter, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	return &historyWriter{file: file, buffer: bufio.NewWriterSize(file, 1<<20)}, err
}

func (w *historyWriter) addCall(call client.Call, result *client.Result) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_ = json.NewEncoder(w.buffer).Encode(executedCall{
		result.Round, result.Index, call.Method, call.Args, string(result.Outcome.Result), result.Outcome.Error,
	})
}

func (w *historyWriter) close() error { return errors.Join(w.buffer.Flush(), w.file.Close()) }

// readHistory returns the calls in the order of their execution.
func readHistory(path string) (calls []executedCall, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	for decoder := json.NewDecoder(file); ; {
		var call executedCall
		if err := decoder.Decode(&call); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		calls = append(calls, call)
	}
	slices.SortFunc(calls, func(a, b executedCall) int {
		return cmp.Or(cmp.Compare(a.Round, b.Round), cmp.Compare(a.Index, b.Index))
	})
	return calls, nil
}

func newCheckClaimsCommand(state *fixture.State) *cobra.Command {
	return &cobra.Command{
		Use: "check-claims HOME HISTORY_FILE", Args: cobra.ExactArgs(2),
		Short: "Compare all results since the preload, and a sample of the rows, with a serial model",
		RunE: func(command *cobra.Command, arguments []string) error {
			calls, err := readHistory(arguments[1])
			if err != nil {
				return err
			}
			replay, err := newClaimsReplay(fixture.Claims{SizeBytes: state.SizeBytes})
			if err != nil {
				return err
			}
			if err := replay.checkCalls(calls); err != nil {
				return err
			}
			var run loadRun
			if err := run.connect(arguments[0]); err != nil {
				return err
			}
			defer run.sender.Close()
			if err := replay.checkRows(command.Context(), &run); err != nil {
				return err
			}
			fmt.Printf("history is correct: transaction_count=%d read_count=%d\n", len(calls), len(replay.auditedKeys))
			return nil
		},
	}
}

// claimsReplay gives the model an initial claim only when a call names it, so the state need not fit in memory.
type claimsReplay struct {
	state       fixture.Claims
	model       *model.Runtime
	auditedKeys []string
}

func newClaimsReplay(state fixture.Claims) (_ *claimsReplay, err error) {
	r, roles := &claimsReplay{state: state}, []string{"treasurer"}
	for member := range uint64(fixture.MemberCount) {
		roles = append(roles, listMemberRoles(member)...)
	}
	accounts := []trace.Account{{Name: modelAccount, Roles: map[string][]string{claimsRuntimeName: roles}}}
	if r.model, err = model.NewRuntime(trace.Runtime{Name: claimsRuntimeName, Application: "claims"}, accounts); err != nil {
		return nil, err
	}
	for member := range uint64(fixture.MemberCount) {
		name := fixture.FormatMember(member)
		r.applyCall("deposit", fmt.Appendf(nil, `{"deposit":%q,"party":%[1]q,"amount":%d}`, name, fixture.InitialBalance))
		r.auditedKeys = append(r.auditedKeys, "balance/"+name)
	}
	return r, nil
}

func (r *claimsReplay) applyCall(method string, args []byte) model.Outcome {
	return r.model.ApplyTransaction(&trace.Request{Account: modelAccount, Method: method, Args: args})
}

func (r *claimsReplay) checkCalls(calls []executedCall) error {
	var previous executedCall
	for position, call := range calls {
		if call.Round == previous.Round && call.Index != previous.Index+1 || call.Round != previous.Round && call.Index != 0 {
			return fmt.Errorf("round=%d index=%d follows round=%d index=%d", call.Round, call.Index, previous.Round, previous.Index)
		}
		if previous = call; call.Method == "grant_role" {
			continue
		}
		var named struct{ Provider, Claim string }
		if err := json.Unmarshal(call.Args, &named); err != nil {
			return err
		}
		// Both fail without an effect if the model has the claim already.
		if submission, approval := r.state.DescribeInitialClaim(named.Provider, named.Claim); submission != nil {
			if r.applyCall("submit", submission); approval != nil {
				r.applyCall("adjudicate", approval)
			}
		}
		if expected := r.applyCall(call.Method, call.Args); expected.Error != call.Error || expected.Result != call.Result {
			return fmt.Errorf("round=%d index=%d has result=%s error=%s, expected result=%s error=%s",
				call.Round, call.Index, call.Result, call.Error, expected.Result, expected.Error)
		}
		if position%(1+len(calls)/auditedClaimCount) == 0 {
			r.auditedKeys = append(r.auditedKeys, "claim/"+named.Provider+"/"+named.Claim)
		}
	}
	return nil
}

func (r *claimsReplay) checkRows(ctx context.Context, run *loadRun) error {
	for _, key := range r.auditedKeys {
		read, err := run.sender.ReadKey(ctx, run.account, client.KeyQuery{Runtime: claimsRuntimeName, Key: key})
		if err != nil {
			return err
		}
		encoded, err := r.model.ReadValue(&trace.Read{Key: key})
		var expected, actual any
		if err = errors.Join(err, json.Unmarshal(encoded, &expected)); err == nil && read.JSON != nil {
			err = json.Unmarshal(read.JSON, &actual)
		}
		if err != nil || !reflect.DeepEqual(expected, actual) {
			return errors.Join(err, fmt.Errorf("key=%s has value=%s, expected %s", key, read.JSON, encoded))
		}
	}
	return nil
}
