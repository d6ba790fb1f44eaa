//go:build typescript

package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/maren-ledger/maren/protocol"
)

const exitRejected, exitUnknownOutcome = 2, 3

var printedCursor = regexp.MustCompile(`resume with --cursor (\S+)`)

type cliDriver struct {
	directory    string
	networkFlags []string
	homePath     string
}

func (n *conformanceNetwork) newCLIDriver(options driverOptions) driver {
	d := cliDriver{directory: n.t.TempDir(), homePath: n.homePath, networkFlags: options.listFlags()}
	return d.performRequest
}

func (o driverOptions) listFlags() []string {
	flags := []string{"--timeout", o.getTimeout().String()}
	if o.Account != "" {
		flags = append(flags, "--account", o.Account)
	}
	return flags
}

func (d cliDriver) performRequest(ctx context.Context, r request) (response, error) {
	directory, err := os.MkdirTemp(d.directory, "")
	if err != nil {
		return response{}, err
	}
	filePath := filepath.Join(directory, "file")
	if err := writeInputFile(filePath, r); err != nil {
		return response{}, err
	}
	arguments := append(listArguments(r, filePath), "--home", d.homePath)
	if r.Operation != "verify" {
		arguments = slices.Concat(arguments, d.networkFlags)
	}
	p := &process{Cmd: exec.CommandContext(ctx, binaryPath, arguments...)}
	p.Stdin = bytes.NewReader(r.Args)
	p.Stdout = &p.stdout
	p.Stderr = &p.stderr
	if err := p.Start(); err != nil {
		return response{}, err
	}
	if status := p.wait(); status != 0 && status != exitRejected {
		return response{Failure: classifyCLIFailure(r, status, p.stderr.String()), Message: p.stderr.String()}, nil
	}
	return decodeCLIOutput(r, p, filePath)
}

func writeInputFile(path string, r request) error {
	content := bytes.NewBufferString(r.Receipt)
	for _, call := range r.Calls {
		if err := json.NewEncoder(content).Encode(call); err != nil {
			return err
		}
	}
	return os.WriteFile(path, content.Bytes(), 0o600)
}

func listArguments(r request, filePath string) []string {
	// No argument of a process can contain the byte 0.
	escapeKey := strings.NewReplacer("\x00", "\ufffd00").Replace
	switch r.Operation {
	case "call":
		arguments := []string{"tx", r.Runtime, r.Method, "-"}
		if r.IdempotencyKey != "" {
			arguments = append(arguments, "--idempotency-key", r.IdempotencyKey)
		}
		if !r.KeyTime.IsZero() {
			arguments = append(arguments, "--key-time", r.KeyTime.Format(time.RFC3339Nano))
		}
		if !r.FirstAttempt.IsZero() {
			arguments = append(arguments, "--first-attempt", r.FirstAttempt.Format(time.RFC3339))
		}
		return arguments
	case "sequence":
		return []string{"submit", filePath, "--runtime", r.Runtime, "--new"}
	case "fetch":
		return []string{"receipt", "fetch", r.Runtime, r.TransactionID, "--receipt", filePath}
	case "get":
		return []string{"get", r.Runtime, escapeKey(r.Key)}
	case "list":
		limit := fmt.Sprint(r.Limit)
		return []string{"list", r.Runtime, escapeKey(r.Prefix), "--after", escapeKey(r.After), "--limit", limit}
	case "cursor":
		return []string{"events", r.Runtime, "--cursor", "now"}
	case "events":
		if r.Cursor == "" {
			return []string{"events", r.Runtime}
		}
		return []string{"events", r.Runtime, "--cursor", r.Cursor}
	case "verify":
		return []string{"receipt", "verify", filePath}
	}
	panic("unknown operation=" + r.Operation)
}

func classifyCLIFailure(r request, status int, message string) string {
	concernsTransaction := slices.Contains([]string{"call", "sequence", "fetch"}, r.Operation)
	switch {
	case strings.Contains(message, "retired: "):
		return "retired"
	case concernsTransaction && status != exitUnknownOutcome:
		return "not_executed"
	case strings.Contains(message, "not_found: "):
		return "not_found"
	case strings.Contains(message, "forbidden: "):
		return "forbidden"
	case concernsTransaction:
		return "outcome_unknown"
	case strings.Contains(message, "invalid cursor"), strings.Contains(message, "does not have the form"):
		return "invalid_cursor"
	case strings.Contains(message, "is not a valid receipt"):
		return "invalid_receipt"
	}
	return "unavailable"
}

func decodeCLIOutput(r request, p *process, filePath string) (decoded response, err error) {
	switch r.Operation {
	case "call", "fetch", "verify":
		if err := json.Unmarshal(p.stdout.Bytes(), &decoded.callOutcome); err != nil {
			return decoded, err
		}
		if decoded.Error == protocol.ErrorKeyConflict {
			return response{Failure: "key_conflict"}, nil
		}
		receipt, err := os.ReadFile(filePath)
		decoded.Receipt = string(receipt)
		return decoded, err
	case "sequence":
		decoded.Outcomes, err = decodeJSONLines[callOutcome](&p.stdout)
	case "get":
		decoded.Value = bytes.TrimSpace(p.stdout.Bytes())
	case "list":
		decoded.Entries, err = decodeJSONLines[listedEntry](&p.stdout)
	case "cursor", "events":
		if match := printedCursor.FindStringSubmatch(p.stderr.String()); match != nil {
			decoded.Cursor = match[1]
		}
		decoded.Events, err = decodeJSONLines[listedEvent](&p.stdout)
	}
	return decoded, err
}

func decodeJSONLines[Value any](output *bytes.Buffer) ([]Value, error) {
	var values []Value
	for line := range bytes.Lines(output.Bytes()) {
		var value Value
		if err := json.Unmarshal(line, &value); err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}
