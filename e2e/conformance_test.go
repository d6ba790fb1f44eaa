//go:build typescript

package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// conformanceCase runs once for each interface. docs/testing.md describes its format.
type conformanceCase struct {
	Name  string            `json:"name"`
	Steps []conformanceStep `json:"steps"`
}

// conformanceStep ends for all interfaces before the next one begins.
type conformanceStep struct {
	// Command, Action and SleepSeconds apply once, to the whole network. Action is a GovernanceAction.
	Command      []string        `json:"command"`
	Action       json.RawMessage `json:"action"`
	SleepSeconds int             `json:"sleep_seconds"`

	driverOptions
	Request json.RawMessage `json:"request"`
	// CallCount makes the request a sequence of that many copies of its call, each with its ${index}.
	CallCount int `json:"call_count"`
	// ViaOthers sends the request through each of the other interfaces instead.
	ViaOthers bool `json:"via_others"`
	// Background is repeated through a client of its own while the request runs, each time with its ${index}.
	Background json.RawMessage `json:"background"`
	// Expected holds members that the summary of the response must have. See summarizeResponse.
	Expected json.RawMessage `json:"expected"`
	// Save maps the names of variables to dotted paths in that summary.
	Save map[string]string `json:"save"`
}

// caseRun is the run of one case through one interface.
type caseRun struct {
	interfaceName string
	// variables holds the values of ${NAME}. That of ${id} is unique to the run.
	variables map[string]string
	failure   error
}

func readConformanceFile(t *testing.T, name string, into any) {
	content, err := os.ReadFile(filepath.Join("testdata", "conformance", name))
	require.NoError(t, err)
	require.NoError(t, decodeStrictly(string(content), into))
}

func decodeStrictly(text string, into any) error {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.DisallowUnknownFields()
	decoder.UseNumber()
	return decoder.Decode(into)
}

func TestInterfacesConform(t *testing.T) {
	t.Parallel()
	n := startConformanceNetwork(t)
	t.Run("any key and value survives", n.checkRoundTrips)
	t.Run("receipt files are read alike", n.checkReceiptForms)
	var cases []conformanceCase
	readConformanceFile(t, "cases.json", &cases)
	for index, c := range cases {
		t.Run(c.Name, func(t *testing.T) { n.runCase(t, index, c) })
	}
}

func (n *conformanceNetwork) runCase(t *testing.T, caseIndex int, c conformanceCase) {
	var runs []*caseRun
	for _, name := range interfaceNames {
		runs = append(runs, &caseRun{interfaceName: name, variables: map[string]string{
			"id": fmt.Sprintf("case%d-%s", caseIndex, name), "account": n.getAccountKey("").Public().String(),
			"start_time": time.Now().Format(time.RFC3339Nano),
		}})
	}
	// Commands run also after a failure, because they undo the faults of earlier steps.
	for stepIndex, step := range c.Steps {
		if step.Command != nil {
			n.run(step.Command...)
		}
		if step.Action != nil {
			n.enactAction(t, step.Action)
		}
		time.Sleep(time.Duration(step.SleepSeconds) * time.Second)
		if step.Request == nil {
			continue
		}
		drivers := n.getDrivers(step.driverOptions)
		var steps sync.WaitGroup
		for _, run := range runs {
			if run.failure != nil {
				continue
			}
			stopBackground := n.startBackground(t, run, step.Background)
			steps.Go(func() {
				defer stopBackground()
				run.failure = run.runStep(t.Context(), drivers, step)
				assert.NoError(t, run.failure, "interface=%s step_index=%d", run.interfaceName, stepIndex)
			})
			// Such a step uses the drivers of the other runs, or loads the network.
			if step.ViaOthers || step.Background != nil {
				steps.Wait()
			}
		}
		steps.Wait()
	}
}

func (n *conformanceNetwork) enactAction(t *testing.T, encoded []byte) {
	action := &pb.GovernanceAction{}
	require.NoError(t, protocol.DecodeJSON(encoded, action))
	opened, err := home.Open(n.homePath)
	require.NoError(t, err)
	ledger, err := ledgerclient.New(opened.Genesis, ledgerclient.Options{})
	require.NoError(t, err)
	defer ledger.Close()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	_, err = governance.Enact(ctx, ledger, opened.Keyring, "conformance", action)
	require.NoError(t, err)
}

func (n *conformanceNetwork) startBackground(t *testing.T, run *caseRun, template json.RawMessage) (stop func()) {
	if template == nil {
		return func() {}
	}
	variables := maps.Clone(run.variables)
	performRequest := n.newGoDriver(driverOptions{})
	ctx, cancel := context.WithCancel(t.Context())
	var loop sync.WaitGroup
	loop.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			variables["index"] = fmt.Sprint(index)
			repeated, err := buildRequest(template, variables)
			assert.NoError(t, err)
			answer, err := performRequest(t.Context(), repeated)
			assert.NoError(t, err)
			assert.Empty(t, answer.Error+answer.Message)
		}
	})
	return func() {
		cancel()
		loop.Wait()
	}
}

func (r *caseRun) runStep(ctx context.Context, drivers map[string]driver, step conformanceStep) error {
	built, err := buildStepRequest(step, r.variables)
	if err != nil {
		return err
	}
	for name, performRequest := range drivers {
		if isOther := name != r.interfaceName; isOther != step.ViaOthers {
			continue
		}
		answer, err := performRequest(ctx, built)
		if err == nil {
			err = checkResponse(step, answer, r.variables)
		}
		if err != nil {
			return fmt.Errorf("via=%s: %w", name, err)
		}
	}
	return nil
}

func buildStepRequest(step conformanceStep, variables map[string]string) (request, error) {
	if step.CallCount == 0 {
		return buildRequest(step.Request, variables)
	}
	variables = maps.Clone(variables)
	sequence := request{Operation: "sequence"}
	for index := range step.CallCount {
		variables["index"] = fmt.Sprint(index)
		// As a whole string, the variable stands for a number.
		template := strings.ReplaceAll(string(step.Request), `"${index}"`, "${index}")
		element, err := buildRequest([]byte(template), variables)
		if err != nil {
			return request{}, err
		}
		sequence.Runtime = element.Runtime
		sequence.Calls = append(sequence.Calls, element.callRequest)
	}
	return sequence, nil
}

func buildRequest(template json.RawMessage, variables map[string]string) (request, error) {
	built := request{Runtime: conformanceRuntime}
	err := decodeStrictly(expandVariables(template, variables), &built)
	return built, err
}

func expandVariables(template json.RawMessage, variables map[string]string) string {
	return os.Expand(string(template), func(name string) string {
		value, found := variables[name]
		if !found {
			panic("undefined variable=" + name)
		}
		return value
	})
}

func (n *conformanceNetwork) checkReceiptForms(t *testing.T) {
	var forms []struct {
		Name, Pattern, Replacement string
		Valid                      bool
	}
	readConformanceFile(t, "receipt_forms.json", &forms)
	call := callRequest{Method: "put", Args: []byte(`{"key": "receipt", "value": 9007199515875289}`)}
	executed := n.requireSuccess(t, "go", request{Operation: "call", callRequest: call})
	// Each form starts from the receipt of the next interface. The gateway verifies no file.
	for index, form := range forms {
		fetch := request{Operation: "fetch", TransactionID: executed.TransactionID}
		receipt := n.requireSuccess(t, interfaceNames[index%len(interfaceNames)], fetch).Receipt
		replacement := strings.ReplaceAll(form.Replacement, "$&", "${0}")
		edited := regexp.MustCompile(form.Pattern).ReplaceAllString(receipt, replacement)
		require.NotEqual(t, receipt, edited, form.Name)
		for _, name := range []string{"cli", "go", "typescript"} {
			answer, err := n.getDrivers(driverOptions{})[name](t.Context(), request{Operation: "verify", Receipt: edited})
			require.NoError(t, err)
			if form.Valid {
				assert.Equal(t, string(executed.Result), string(answer.Result),
					"interface=%s: %s: %s", name, form.Name, answer.Message)
			} else {
				assert.Equal(t, "invalid_receipt", answer.Failure, "interface=%s: %s", name, form.Name)
			}
		}
	}
}

// requireSuccess performs a request in conformanceRuntime.
func (n *conformanceNetwork) requireSuccess(t *testing.T, interfaceName string, r request) response {
	t.Helper()
	r.Runtime = conformanceRuntime
	answer, err := n.getDrivers(driverOptions{})[interfaceName](t.Context(), r)
	require.NoError(t, err, "interface=%s operation=%s", interfaceName, r.Operation)
	require.Empty(t, answer.Failure+answer.Error,
		"interface=%s operation=%s: %s", interfaceName, r.Operation, answer.Message)
	return answer
}
