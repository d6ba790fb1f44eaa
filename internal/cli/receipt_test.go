package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

func TestReceiptOfARepetitionIsNotShownAsAnOutcome(t *testing.T) {
	h := startMockHome(t, mocknet.Options{})
	networkClient, err := client.New(h.Genesis, client.Options{})
	require.NoError(t, err)
	defer networkClient.Close()
	var results [2]*client.Result
	for index := range results {
		transaction, err := networkClient.SignTransaction(h.AdminKey, client.Call{Runtime: "kv", Method: "increment", Args: []byte(`{}`), IdempotencyKey: "k"})
		require.NoError(t, err)
		results[index], err = networkClient.SubmitTransaction(t.Context(), transaction)
		require.NoError(t, err)
	}
	first, repetition := results[0], results[1]

	path := filepath.Join(t.TempDir(), "receipt.json")
	output, _ := h.runCommand(0, []string{"receipt", "fetch", "kv", repetition.TransactionID.String(), "--receipt", path})
	require.Contains(t, output, `"error":"invalid_args"`)
	require.Contains(t, output, `"replayed":true`)
	output, _ = h.runCommand(0, []string{"receipt", "verify", path})
	require.Contains(t, output, `"error":"invalid_args"`)

	require.NoError(t, writeReceipt(repetition.Receipt, path))
	output, message := h.runCommand(statusUnknownOutcome, []string{"receipt", "verify", path})
	require.Contains(t, output, `"repetition":{"transaction_id":"`+first.TransactionID.String())
	require.Contains(t, message, "receipt fetch kv "+first.TransactionID.String())
}

func TestRefusalForTheKeyWindowIsNotShownAsAnOutcome(t *testing.T) {
	h := startMockHome(t, mocknet.Options{IsEngineVersion2: true})
	networkClient, err := client.New(h.Genesis, client.Options{})
	require.NoError(t, err)
	defer networkClient.Close()
	const delay = 2 * protocol.DefaultKeyWindow
	h.ClockOffset.Store(int64(delay))
	call := client.Call{Runtime: "kv", Method: "increment", Args: []byte(`{}`), IdempotencyKey: "k", FirstAttempt: time.Now()}
	transaction, err := networkClient.SignWithNonce(h.AdminKey, call, [protocol.NonceSize]byte{}, time.Now().Add(delay+time.Minute))
	require.NoError(t, err)
	round := h.FinalizeRound("kv", transaction)

	output, message := h.runCommand(statusUnknownOutcome, []string{"receipt", "fetch", "kv", transaction.ID.String()})
	require.Empty(t, output)
	require.Contains(t, message, client.ErrKeyWindowExpired.Error())

	verified, err := networkClient.LightClient().ResolveRound(round.Proof)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "receipt.json")
	require.NoError(t, writeReceipt(verified.BuildReceipt(round.ProveOutcome(0).GetOutcome()), path))
	_, message = h.runCommand(statusUnknownOutcome, []string{"receipt", "verify", path})
	require.Contains(t, message, "proves no outcome")
}

func TestReceiptReplacesAnEarlierOneWithoutModifyingIt(t *testing.T) {
	h := startMockHome(t, mocknet.Options{})
	directory := t.TempDir()
	path, linkPath := filepath.Join(directory, "receipt.json"), filepath.Join(directory, "link")
	require.NoError(t, os.WriteFile(path, []byte("earlier"), 0o600))
	require.NoError(t, os.Symlink(path, linkPath))
	// A second name of the inode shows what a write that fails halfway would have destroyed.
	require.NoError(t, os.Link(path, path+".inode"))

	h.runCommand(0, incrementCommand, "--receipt", linkPath)
	h.runCommand(0, []string{"receipt", "verify", path})
	earlier, err := os.ReadFile(path + ".inode")
	require.NoError(t, err)
	require.Equal(t, "earlier", string(earlier))
}

func TestReceiptIsWrittenThroughALinkWithoutATarget(t *testing.T) {
	h := startMockHome(t, mocknet.Options{})
	directory := t.TempDir()
	linkPath := filepath.Join(directory, "link")
	require.NoError(t, os.Symlink("receipt.json", linkPath))
	output, _ := h.runCommand(0, incrementCommand)
	var report verify.Report
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	h.runCommand(0, []string{"receipt", "fetch", "kv", fmt.Sprint(report.TransactionID), "--receipt", linkPath})
	h.runCommand(0, []string{"receipt", "verify", filepath.Join(directory, "receipt.json")})
}

func TestReceiptKeepsTheOtherOutputOfADescriptor(t *testing.T) {
	h := startMockHome(t, mocknet.Options{})
	for _, isUnlinked := range []bool{false, true} {
		directory := t.TempDir()
		log, err := os.Create(filepath.Join(directory, "log"))
		require.NoError(t, err)
		linkPath := filepath.Join(directory, "stdout")
		require.NoError(t, os.Symlink(fmt.Sprint("/dev/fd/", log.Fd()), linkPath))
		if isUnlinked {
			require.NoError(t, os.Remove(log.Name()))
		}
		_, err = log.WriteString("earlier")
		require.NoError(t, err)
		h.runCommand(0, incrementCommand, "--receipt", linkPath)
		_, err = log.WriteString("later")
		require.NoError(t, err)

		content, err := io.ReadAll(io.NewSectionReader(log, 0, 1<<20))
		require.NoError(t, errors.Join(err, log.Close()))
		require.Regexp(t, `(?s)^earlier.+later$`, string(content))
		_, err = verify.DecodeReceipt([]byte(strings.TrimSuffix(strings.TrimPrefix(string(content), "earlier"), "later")))
		require.NoError(t, err)
	}
}

func TestReaderOfAFIFOGetsTheReceiptBeforeTheEndOfInput(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	h := startMockHome(t, mocknet.Options{})
	content := make(chan []byte, 1)
	go func() {
		encoded, _ := os.ReadFile(path)
		content <- encoded
		if len(encoded) == 0 {
			_, _ = os.ReadFile(path) // This releases a writer that opens the FIFO again.
		}
	}()
	h.runCommand(0, incrementCommand, "--receipt", path)
	_, err := verify.DecodeReceipt(<-content)
	require.NoError(t, err)
}

func TestStatedFirstAttemptIsRecordedForLaterRepetitions(t *testing.T) {
	h := startMockHome(t, mocknet.Options{})
	h.runCommand(0, incrementCommand, "--idempotency-key", "k")
	stated := time.Now().Add(-time.Hour).Truncate(time.Second)
	h.runCommand(0, incrementCommand, "--idempotency-key", "k", "--first-attempt", stated.Format(time.RFC3339))

	sent := make(chan *protocol.Transaction, 100)
	h.SetFault(func(request proto.Message, answer func() proto.Message) proto.Message {
		if transaction, err := h.Chain.Chain.DecodeTransaction("kv", request.(*pb.Request).GetSubmit().GetTransaction()); err == nil {
			sent <- transaction
		}
		return answer()
	}, h.ComputeNodes...)
	h.runCommand(0, incrementCommand, "--idempotency-key", "k")
	require.Equal(t, stated.UnixMilli(), (<-sent).Body.IdempotencyKey.FirstAttemptUnixMs)
}
