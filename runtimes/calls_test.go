package runtimes

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/maren-ledger/maren/sdk"
	"github.com/maren-ledger/maren/sdk/sdktest"
)

var (
	signatures = map[string][]string{
		"claims": {
			"deposit deposit party amount", "submit provider claim payer patient day code amount note",
			"adjudicate provider claim payer approved", "settle provider claim payer", "reverse provider claim payer",
		},
		"pharmacy": {
			"receive site product lot quantity expiry day", "transfer site to product lot quantity day",
			"dispense site fill product lot quantity day", "discard site product lot quantity", "recall product lot",
			"correct_expiry product lot expiry",
		},
		"cohorts": {
			"create cohort capacity", "consent cohort subject until", "enroll cohort subject day",
			"withdraw cohort subject", "close cohort",
		},
		"kv": {"put key value", "delete key", "compare_and_swap key expected value", "increment key delta", "append key value"},
	}
	rolesByAccount = map[string][]string{
		"wide":   strings.Fields("treasurer provider:a provider:b payer:a payer:b site:a site:b regulator investigator registrar writer"),
		"narrow": strings.Fields("provider:a site:b investigator:1 investigator:2 registrar:2 registrar:3"),
	}
)

// callsPerGeneration consecutive calls use the same IDs.
const callsPerGeneration = 60

type call struct{ account, method, args string }

// generateCalls uses few values at a time, so that calls meet each other's rows.
func generateCalls(application string) (calls []call) {
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 6000 {
		words := strings.Fields(signatures[application][random.IntN(len(signatures[application]))])
		var fields []string
		for _, name := range words[1:] {
			fields = append(fields, `"`+name+`":`+drawArgument(random, name, index/callsPerGeneration))
		}
		account := []string{"wide", "wide", "wide", "narrow"}[random.IntN(4)]
		calls = append(calls, call{account, words[0], "{" + strings.Join(fields, ",") + "}"})
	}
	return calls
}

func drawArgument(random *rand.Rand, name string, generation int) string {
	id := fmt.Sprintf(`"%d"`, generation)
	choices := []string{`"a"`, `"b"`}
	switch name {
	case "amount", "approved", "day", "quantity", "expiry", "capacity", "until", "delta":
		choices = []string{"0", "1", "1", "2", "3", "3"}
	case "value", "expected", "note":
		choices = []string{"1", `"1"`, `"é\n\"\ufffd"`, `""`, "null"}
	case "deposit", "claim", "fill", "cohort", "patient":
		choices = []string{id}
	case "lot":
		choices = []string{id, id, fmt.Sprintf(`"%d/\""`, generation), fmt.Sprintf(`"%d%%2F\""`, generation)}
	}
	if random.IntN(100) == 0 {
		choices = []string{"9007199254740991", "9007199254740992", "1.0", "-1", `"a b"`, `"\ud800"`}
	}
	return choices[random.IntN(len(choices))]
}

// hashExecution covers every outcome, and the state after each generation. The first state has rows that another
// application could have left.
func hashExecution(t *testing.T, name string, application sdk.Application) string {
	runtime, digest := sdktest.New(t, application), sha256.New()
	runtime.State = map[string]string{
		"claim/a/0": `{"payer":"b","amount":3,"status":"submitted","unknown":1}`,
		"lot/a/0":   `{"expiry":3,"unknown":1}`,
		"cohort/0":  `{"capacity":1,"open":true,"unknown":1}`,
	}
	for index, next := range generateCalls(name) {
		runtime.Roles = rolesByAccount[next.account]
		outcome := runtime.Call(next.method, next.args)
		fmt.Fprintln(digest, outcome.Result, outcome.Error, outcome.Events)
		if (index+1)%callsPerGeneration == 0 {
			fmt.Fprintln(digest, runtime.State)
		}
	}
	return fmt.Sprintf("%.16x", digest.Sum(nil))
}
