package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/frontend/idempotency"
	"github.com/maren-ledger/maren/internal/jsonl"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// Exit statuses of the commands that submit a transaction.
const (
	statusNotExecuted    = 1
	statusRejected       = 2
	statusUnknownOutcome = 3
)

func newTxCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "tx RUNTIME METHOD ARGS_JSON",
		Short: "Submit a transaction, verify its receipt and print the outcome",
		Long: `Submit a transaction, verify its receipt and print the outcome as JSON. If ARGS_JSON is "-", it is
read from standard input.

Exit status: 0 succeeded, 1 not executed, 2 finalized with an error code, 3 outcome unknown. After
status 3, run the same command with the --resume token that it has printed. A command with
--idempotency-key can also be repeated as it is, even if it was killed.`,
		Example: `  maren tx kv put '{"key":"greeting","value":"hello"}' --receipt receipt.json
  maren tx claims deposit '{"deposit":"d1","party":"insurer","amount":100000}'`,
		Args: RequireArguments(3),
	}
	return runTransaction(command, func(arguments []string) (client.Call, error) {
		call := client.Call{Runtime: arguments[0], Method: arguments[1], Args: []byte(arguments[2])}
		if arguments[2] != "-" {
			return call, nil
		}
		content, err := io.ReadAll(io.LimitReader(command.InOrStdin(), protocol.MaxTransactionBytes+1))
		if len(content) > protocol.MaxTransactionBytes {
			return call, fmt.Errorf("standard input exceeds max_transaction_bytes=%d", protocol.MaxTransactionBytes)
		}
		if err := jsonl.CheckEncoding(content, "JSON"); err != nil {
			return call, fmt.Errorf("standard input: %w", err)
		}
		call.Args = bytes.TrimPrefix(content, []byte("\ufeff"))
		return call, err
	})
}

type transactionFlags struct {
	receiptPath, idempotencyKey, keyTime, firstAttempt, resumeToken string
	includesCall                                                    bool
}

// runTransaction makes command submit the call that buildCall returns.
func runTransaction(command *cobra.Command, buildCall func(arguments []string) (client.Call, error)) *cobra.Command {
	var f transactionFlags
	flags := command.Flags()
	flags.StringVar(&f.receiptPath, "receipt", "", "write the receipt to this `file`")
	flags.BoolVar(&f.includesCall, "include-call", false, "make the receipt also prove the method and the arguments")
	flags.StringVar(&f.idempotencyKey, "idempotency-key", "", "`key` under which the call executes once, however often and by whichever client it is sent")
	flags.StringVar(&f.keyTime, "key-time", "", "`time` in RFC 3339 that is part of the key, which then expires with the runtime's key window")
	flags.StringVar(&f.firstAttempt, "first-attempt", "", "`time` of the key's first use, in RFC 3339 (default: as recorded in the home)")
	flags.StringVar(&f.resumeToken, "resume", "", "`token` that the same command printed with an unknown outcome")
	runWithClient(command, func(arguments []string, networkClient *client.Client, key *protocol.PrivateKey) error {
		call, err := buildCall(arguments)
		if err != nil {
			return err
		}
		// An unset shell variable must not turn a repetition into a new call.
		for _, name := range []string{"idempotency-key", "key-time", "resume"} {
			if flag := flags.Lookup(name); flag.Changed && flag.Value.String() == "" {
				return fmt.Errorf("--%s is empty", name)
			}
		}
		if f.includesCall && f.receiptPath == "" {
			return errors.New("--include-call needs --receipt")
		}
		if err := checkWritable(f.receiptPath); err != nil {
			return err
		}
		if err := f.applyKey(&call); err != nil {
			return err
		}
		// A malformed call is refused without waiting for the network.
		if _, err := networkClient.SignTransaction(key, call); err != nil {
			return f.reportRefusal(err)
		}
		return f.executeAttempt(command, &callAttempt{client: networkClient, key: key, call: call})
	})
	runCommand := AddJSONFlag(AddTimeoutFlag(command, requestTimeout)).RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return f.classifyFailure(runCommand(command, arguments))
	}
	return command
}

// classifyFailure gives an exit status to an error that ended the command before it sent anything.
func (f *transactionFlags) classifyFailure(err error) error {
	_, hasStatus := errors.AsType[*exitError](err)
	isFirstUse := f.idempotencyKey == "" && f.resumeToken == ""
	if err == nil || hasStatus || isFirstUse {
		return err
	}
	return WithExitStatus(fmt.Errorf("%w\nnothing was sent, but an earlier attempt may have executed", err), statusUnknownOutcome)
}

// reportRefusal takes an error that every attempt of this call gets. A --resume token may stem from another call.
func (f *transactionFlags) reportRefusal(err error) error {
	if f.resumeToken != "" {
		return err
	}
	return WithExitStatus(err, statusNotExecuted)
}

func (f *transactionFlags) applyKey(call *client.Call) (err error) {
	call.IdempotencyKey = f.idempotencyKey
	if f.keyTime != "" {
		if f.idempotencyKey == "" || f.firstAttempt != "" {
			return errors.New("--key-time needs --idempotency-key, and excludes --first-attempt")
		}
		call.KeyTime, err = idempotency.ParseFirstAttempt("--key-time", f.keyTime)
		call.FirstAttempt = call.KeyTime
		return err
	}
	if f.firstAttempt == "" {
		return nil
	}
	if f.idempotencyKey == "" {
		return errors.New("--first-attempt needs --idempotency-key")
	}
	call.FirstAttempt, err = idempotency.ParseFirstAttempt("--first-attempt", f.firstAttempt)
	return err
}

func (f *transactionFlags) executeAttempt(command *cobra.Command, attempt *callAttempt) error {
	if err := f.signAttempt(command, attempt); err != nil {
		if client.HasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_UNSUPPORTED) {
			return f.reportRefusal(err)
		}
		return err
	}
	result, err := attempt.fetchResult(command.Context())
	if err != nil {
		return reportFailure(command, attempt, err)
	}
	if f.includesCall {
		result.Receipt = selectReceiptWithCall(command, attempt.client, result, f.receiptPath)
	}
	outcome := idempotency.Outcome{Report: verify.NewReport(&result.Execution), Replayed: result.Replayed}
	if err := reportResult(command, result, outcome, f.receiptPath); err != nil {
		return err
	}
	if code := result.Outcome.Error; code != "" {
		return WithExitStatus(fmt.Errorf("the transaction is finalized with error=%q", code), statusRejected)
	}
	return nil
}

func (f *transactionFlags) signAttempt(command *cobra.Command, attempt *callAttempt) error {
	if f.resumeToken != "" {
		// The key's hash depends on the descriptor. The submission repeats any failure of this lookup.
		_, _ = attempt.client.GetRuntimeInfo(command.Context(), attempt.call.Runtime)
		return attempt.signAgain(f.resumeToken)
	}
	call := &attempt.call
	runtime, err := attempt.client.GetRuntimeInfo(command.Context(), call.Runtime)
	if err != nil {
		return err
	}
	if err := attempt.client.CheckCall(command.Context(), attempt.key, runtime, *call, call.IdempotencyKey != ""); err != nil {
		return err
	}
	if call.IdempotencyKey != "" && call.KeyTime.IsZero() {
		if err := recordFirstAttempt(command, attempt, runtime); err != nil {
			if call.FirstAttempt.IsZero() {
				return fmt.Errorf("record the key's first use, which --first-attempt would replace: %w", err)
			}
			fmt.Fprintf(command.ErrOrStderr(), "every repetition needs --first-attempt, because the home cannot record it: %v\n", err)
		}
	}
	return attempt.signFirst(command.Context(), runtime)
}

// recordFirstAttempt gives the call the earliest time that it states or that the home has recorded, and records that.
func recordFirstAttempt(command *cobra.Command, attempt *callAttempt, runtime client.RuntimeInfo) error {
	opened, err := OpenHome(command)
	if err != nil {
		return err
	}
	call := &attempt.call
	localTime, blockTime := time.Now(), runtime.BlockTime
	if stated := call.FirstAttempt; !stated.IsZero() && stated.Before(localTime) {
		localTime = stated
		if stated.Before(blockTime) {
			blockTime = stated
		}
	}
	keyHash := attempt.client.LightClient().Chain().DeriveAccountSecret(attempt.key).HashKey(cmp.Or(runtime.KeyRuntime, call.Runtime), call.IdempotencyKey)
	recorded, err := opened.RecordFirstAttempt(keyHash, localTime, blockTime)
	if err == nil {
		call.FirstAttempt = recorded
	}
	return err
}

// reportFailure gives exit status 1 only to a proof that the call never executes.
func reportFailure(command *cobra.Command, attempt *callAttempt, failure error) error {
	_, isNotExecuted := errors.AsType[*client.NotExecutedError](failure)
	switch {
	case isNotExecuted:
		return WithExitStatus(failure, statusNotExecuted)
	case errors.Is(failure, client.ErrKeyConflict):
		err := printJSON(command, map[string]string{"error": protocol.ErrorKeyConflict})
		return WithExitStatus(errors.Join(failure, err), statusRejected)
	case errors.Is(failure, client.ErrExecutedInPredecessor):
		return WithExitStatus(failure, statusUnknownOutcome)
	case errors.Is(failure, client.ErrKeyWindowExpired), client.HasRefusalCode(failure, pb.RefusalCode_REFUSAL_CODE_RETIRED):
		return WithExitStatus(fmt.Errorf("%w\nthe call can no longer execute; look for its effect in the state", failure), statusUnknownOutcome)
	}
	return WithExitStatus(fmt.Errorf("%w\nto finish it without executing it twice, run the same command with: --resume %s", failure, attempt.token),
		statusUnknownOutcome)
}
