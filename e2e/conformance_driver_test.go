//go:build typescript

package e2e

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/protocol"
)

// conformanceRuntime runs testdata/conformance/module.
const conformanceRuntime = "conformance"

// interfaceNames has two gateways of one account, which share no state.
var interfaceNames = []string{"cli", "gateway", "second-gateway", "go", "typescript"}

// request is an operation in a form that every interface can perform. Keys are in text form.
// clients/typescript/test/devnet/driver.ts reads the same fields.
type request struct {
	// Operation is "call", "sequence", "fetch", "get", "list", "cursor", "events" or "verify".
	Operation string `json:"operation"`
	Runtime   string `json:"runtime"`
	callRequest
	Calls         []callRequest `json:"calls,omitempty"`
	TransactionID string        `json:"transaction_id,omitempty"`
	Key           string        `json:"key"`
	Prefix        string        `json:"prefix"`
	After         string        `json:"after,omitempty"`
	Limit         int           `json:"limit,omitempty"`
	Cursor        string        `json:"cursor,omitempty"`
	Receipt       string        `json:"receipt,omitempty"`
}

type callRequest struct {
	Method         string          `json:"method,omitempty"`
	Args           json.RawMessage `json:"args,omitempty"`
	IdempotencyKey string          `json:"idempotency_key,omitempty"`
	KeyTime        time.Time       `json:"key_time,omitzero"`
	FirstAttempt   time.Time       `json:"first_attempt,omitzero"`
}

// response holds what an interface has told its user.
type response struct {
	// Failure classifies an error in the same way for every interface, and Message is its text.
	Failure string `json:"failure,omitempty"`
	Message string `json:"message,omitempty"`
	callOutcome
	Outcomes []callOutcome   `json:"outcomes,omitempty"`
	Receipt  string          `json:"receipt,omitempty"`
	Value    json.RawMessage `json:"value"`
	Entries  []listedEntry   `json:"entries,omitempty"`
	Events   []listedEvent   `json:"events,omitempty"`
	Cursor   string          `json:"cursor,omitempty"`
}

type callOutcome struct {
	Result        json.RawMessage `json:"result,omitempty"`
	Error         string          `json:"error"`
	TransactionID string          `json:"transaction_id,omitempty"`
	Replayed      bool            `json:"replayed"`
}

type listedEntry struct {
	Key   string          `json:"key"`
	Value json.RawMessage `json:"value"`
}

type listedEvent struct {
	Name          string          `json:"name"`
	Data          json.RawMessage `json:"data"`
	Cursor        string          `json:"cursor"`
	TransactionID string          `json:"transaction_id"`
	Account       string          `json:"account"`
	Time          time.Time       `json:"time"`
}

// driver performs a request through one interface. Its error means that the interface broke its
// documented format. Calls of one driver must not overlap.
type driver func(context.Context, request) (response, error)

// driverOptions holds what some interfaces fix when they start.
type driverOptions struct {
	// Account is a name in the home. The default is the home's own account.
	Account        string `json:"account"`
	TimeoutSeconds int    `json:"timeout_seconds"`
}

func (o driverOptions) getTimeout() time.Duration {
	if o.TimeoutSeconds == 0 {
		return waitTimeout / 2
	}
	return time.Duration(o.TimeoutSeconds) * time.Second
}

// conformanceNetwork starts each driver on first use.
type conformanceNetwork struct {
	*network
	drivers map[driverOptions]map[string]driver
}

func startConformanceNetwork(t *testing.T) *conformanceNetwork {
	modulePath := filepath.Join(t.TempDir(), conformanceRuntime+".wasm")
	build := exec.CommandContext(t.Context(), "go", "build", "-buildmode=c-shared", "-ldflags=-s -w", "-o", modulePath,
		"./testdata/conformance/module")
	build.Env = append(os.Environ(), "GOOS=wasip1", "GOARCH=wasm")
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)

	n := startNetwork(t, "--compute-nodes", "4", "--committee", "2+1", "--epoch", "3s")
	n.run("runtime", "deploy", modulePath)
	return &conformanceNetwork{network: n, drivers: map[driverOptions]map[string]driver{}}
}

func (n *conformanceNetwork) getDrivers(options driverOptions) map[string]driver {
	if n.drivers[options] == nil {
		n.drivers[options] = map[string]driver{
			"cli":            n.newCLIDriver(options),
			"gateway":        n.startGatewayDriver(options),
			"second-gateway": n.startGatewayDriver(options),
			"go":             n.newGoDriver(options),
			"typescript":     n.startTypeScriptDriver(options),
		}
	}
	return n.drivers[options]
}

func (n *conformanceNetwork) getAccountKey(name string) *protocol.PrivateKey {
	opened, err := home.Open(n.homePath)
	require.NoError(n.t, err)
	if name == "" {
		return opened.GetDefaultAccountKey()
	}
	return opened.GetAccountKey(name)
}

// startServer runs an HTTP server until the test ends, and returns its URL.
func (n *conformanceNetwork) startServer(arguments ...string) string {
	arguments = append(arguments, "--listen", "127.0.0.1:0", "--home", n.homePath)
	command := exec.CommandContext(n.t.Context(), binaryPath, arguments...)
	line, err := bufio.NewReader(n.startCommand(command)).ReadString('\n')
	require.NoError(n.t, err)
	return strings.TrimSpace(strings.TrimPrefix(line, "Listening on "))
}

// startCommand returns the standard output of a command that ends with the test's context.
func (n *conformanceNetwork) startCommand(command *exec.Cmd) io.Reader {
	command.Stderr = n.t.Output()
	output, err := command.StdoutPipe()
	require.NoError(n.t, err)
	require.NoError(n.t, command.Start())
	n.t.Cleanup(func() { _ = command.Wait() })
	return output
}
