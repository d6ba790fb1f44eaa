package cli

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

var incrementCommand = []string{"tx", "kv", "increment", `{"key":"counter","delta":1}`}

// mockHome runs commands as an account that may write to "kv" and read "claims".
type mockHome struct {
	*mocknet.Network
	t    *testing.T
	path string
}

func startMockHome(t *testing.T, options mocknet.Options) *mockHome {
	h := &mockHome{Network: mocknet.StartWithOptions(t, options), t: t, path: filepath.Join(t.TempDir(), "home")}
	keyring := home.GenerateKeyring()
	require.NoError(t, home.Create(h.path, h.Genesis, keyring))
	networkClient, err := client.New(h.Genesis, client.Options{})
	require.NoError(t, err)
	defer networkClient.Close()
	for runtime, role := range map[string]string{"kv": "writer", "claims": "auditor"} {
		_, err = networkClient.ExecuteCall(t.Context(), h.AdminKey, client.NewGrantCall(runtime, keyring.GetDefaultAccountKey().Public(), role))
		require.NoError(t, err)
	}
	return h
}

func (h *mockHome) runCommand(expectedStatus int, command []string, flags ...string) (output, errorOutput string) {
	h.t.Helper()
	var stdout, stderr bytes.Buffer
	tools := TestTools{IsDevnetStopped: func(string) bool { return false }}
	status := Execute(h.t.Context(), tools, slices.Concat(command, flags, []string{"--home", h.path}), nil, &stdout, &stderr)
	require.Equal(h.t, expectedStatus, status, "%s", &stderr)
	return stdout.String(), stderr.String()
}

func (h *mockHome) finalizeDeposit(index int) *mocknet.Round {
	return h.FinalizeRound("claims", h.SignCall("claims", "deposit", fmt.Sprintf(`{"deposit":"d%d","party":"p","amount":1}`, index)))
}

func TestAdviceAfterAnUnknownOutcomeExecutesOnce(t *testing.T) {
	for _, options := range []mocknet.Options{{IsEngineVersion1: true}, {}} {
		h := startMockHome(t, options)
		for index, isDelivered := range []bool{false, true} {
			h.SetFault(func(request proto.Message, answer func() proto.Message) proto.Message {
				if isDelivered {
					answer()
				}
				return mocknet.RefuseRequests(pb.RefusalCode_REFUSAL_CODE_INVALID_SIGNATURE)(request, answer)
			}, h.ComputeNodes...)
			_, advice := h.runCommand(statusUnknownOutcome, incrementCommand)
			h.SetFault(nil, h.ComputeNodes...)
			flags := strings.Fields(regexp.MustCompile(`--resume \w+`).FindString(advice))
			require.Len(t, flags, 2)

			_, message := h.runCommand(statusUnknownOutcome, []string{"tx", "kv", "increment", `{"key":"other","delta":1}`}, flags...)
			require.Contains(t, message, "another command")
			for range 2 {
				output, _ := h.runCommand(0, incrementCommand, flags...)
				require.Contains(t, output, fmt.Sprintf(`{"value":%d}`, index+1))
			}
		}
	}
}

func TestMissingReceiptIsAnUnknownOutcome(t *testing.T) {
	h := startMockHome(t, mocknet.Options{})
	h.runCommand(statusUnknownOutcome, []string{"receipt", "fetch", "kv", protocol.Hash{1}.String()})
}

func TestKeyedCommandExecutesOnceAndIsNeverReportedAsNotExecuted(t *testing.T) {
	h := startMockHome(t, mocknet.Options{})
	h.runCommand(1, incrementCommand, "--idempotency-key", "")
	for _, isReplayed := range []bool{false, true} {
		output, _ := h.runCommand(0, incrementCommand, "--idempotency-key", "k")
		require.Contains(t, output, `{"value":1}`)
		require.Contains(t, output, fmt.Sprintf(`"replayed":%t`, isReplayed))
	}
	output, _ := h.runCommand(statusRejected, []string{"tx", "kv", "delete", `{"key":"counter"}`}, "--idempotency-key", "k")
	require.JSONEq(t, `{"error":"key_conflict"}`, output)

	h.SetFault(mocknet.DropRequests, h.Validators...)
	h.runCommand(statusUnknownOutcome, incrementCommand, "--idempotency-key", "k", "--timeout", "50ms")
	h.runCommand(1, incrementCommand, "--timeout", "50ms")
}

func TestLocalFailureOfARepeatedCommandIsAnUnknownOutcome(t *testing.T) {
	h := startMockHome(t, mocknet.Options{})
	missingPath := filepath.Join(t.TempDir(), "missing", "file")
	withoutHome := &mockHome{t: t, path: missingPath}
	for _, flag := range []string{"--idempotency-key", "--resume"} {
		h.runCommand(statusUnknownOutcome, incrementCommand, flag, "k", "--receipt", missingPath)
		withoutHome.runCommand(statusUnknownOutcome, incrementCommand, flag, "k")
	}
	h.runCommand(1, incrementCommand, "--receipt", missingPath)
	h.runCommand(1, []string{"tx", "kv", "put", "[]"}, "--idempotency-key", "k")
}

func TestEventsRecordsTheLastRoundOfABatchThatSpansRounds(t *testing.T) {
	h := startMockHome(t, mocknet.Options{})
	command := NewRootCommand(TestTools{})
	require.NoError(t, command.ParseFlags([]string{"--home", h.path}))
	printer := &eventPrinter{command: command, runtime: "claims", output: bufio.NewWriter(&bytes.Buffer{})}
	batch := &client.EventBatch{Start: client.Cursor{Round: 1}, Events: []client.Event{{Round: 2}, {Round: 5}}}
	require.NoError(t, printer.printBatch(batch))
	require.EqualValues(t, 5, getRecordedRound(command, "claims"))
}

func TestEventsFailsWithoutAProofOfFreshness(t *testing.T) {
	t.Parallel()
	h := startMockHome(t, mocknet.Options{})
	h.finalizeDeposit(0)
	h.SetFault(mocknet.AnswerAtBlock(h.CommitBlock()), h.Validators...)
	h.finalizeDeposit(1)
	time.Sleep(protocol.DefaultMaxStaleness + 100*time.Millisecond)
	h.runCommand(1, []string{"events", "claims", "--timeout", "2s"})
}

func TestEventsRecordsThePrintedRoundAndStartsAfterPrunedOnes(t *testing.T) {
	h := startMockHome(t, mocknet.Options{})
	h.finalizeDeposit(0)
	h.FirstRound.Store(h.finalizeDeposit(1).Number)
	h.SetFault(mocknet.AnswerAtBlock(h.CommitBlock()), h.Validators...)
	last := h.finalizeDeposit(2)
	output, notes := h.runCommand(0, []string{"events", "claims"})
	require.Equal(t, 2, strings.Count(output, "\n"))
	require.Contains(t, notes, fmt.Sprintf("pruned the events before round=%d", h.FirstRound.Load()))
	opened, err := home.Open(h.path)
	require.NoError(t, err)
	require.Equal(t, last.Number, opened.GetHighestRound("claims"))
	h.runCommand(1, []string{"events", "claims", "--cursor", "1.0.0"})
}

func TestReceiptInUTF16IsNotCalledInvalid(t *testing.T) {
	h := startMockHome(t, mocknet.Options{})
	path := filepath.Join(t.TempDir(), "receipt.json")
	require.NoError(t, os.WriteFile(path, []byte("\xff\xfe{\x00}\x00"), 0o600))
	_, message := h.runCommand(1, []string{"receipt", "verify", path})
	require.Contains(t, message, "encoded in UTF-16")
	require.NotContains(t, message, "not a valid receipt")
}
