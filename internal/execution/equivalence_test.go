package execution

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/sdk"
)

// The largest text in its costliest spelling.
var escapedText = `"` + strings.Repeat(`\u0000`, sdk.MaxTextBytes) + `"`

// drawArgument uses few values, so that calls meet each other's rows.
func drawArgument(random *rand.Rand, name string, callIndex uint64) string {
	choices := []string{`"a"`, `"b"`}
	switch name {
	case "amount", "approved", "day", "quantity", "expiry", "capacity", "until", "delta":
		choices = []string{"0", "1", "2", "3", "3", "3"}
	case "value", "expected", "note":
		choices = []string{"1", `"1"`, `"é\n"`, `""`, "null"}
	case "lot": // A recall is final, so the calls move on to new lots.
		choices = []string{fmt.Sprintf(`"%d/"`, callIndex/40)}
	case "deposit", "claim", "fill", "cohort":
		choices = []string{fmt.Sprintf(`"%d"`, random.IntN(12))}
	}
	if random.IntN(100) == 0 {
		choices = []string{"9007199254740991", "1.0", "-1"}
	}
	return choices[random.IntN(len(choices))]
}

func TestEnginesAgreeOnBundledApplications(t *testing.T) {
	t.Parallel()
	for application, signatures := range map[string][]string{
		"claims": {"deposit deposit party amount", "submit provider claim payer patient day code amount note",
			"adjudicate provider claim payer approved", "settle provider claim payer", "reverse provider claim payer"},
		"pharmacy": {"receive site product lot quantity expiry day", "transfer site to product lot quantity day",
			"dispense site fill product lot quantity day", "discard site product lot quantity", "recall product lot",
			"correct_expiry product lot expiry"},
		"cohorts": {"create cohort capacity", "consent cohort subject until", "enroll cohort subject day", "withdraw cohort subject", "close cohort"},
		"kv":      {"put key value", "delete key", "compare_and_swap key expected value", "increment key delta", "append key value"},
	} {
		t.Run(application, func(t *testing.T) {
			t.Parallel()
			native, guest := newBuiltinRuntime(t, application), newWasmRuntime(t, application)
			succeeded := map[string]bool{}
			executeRound := func(transactions ...*protocol.Transaction) {
				for index, answer := range executeOnBoth(native, guest, transactions...) {
					if answer[0] == '{' {
						succeeded[transactions[index].Body.Method] = true
					}
				}
			}
			var transactions []*protocol.Transaction
			for role := range strings.FieldsSeq("treasurer provider:a provider:b payer:a payer:b site:a regulator investigator registrar writer") {
				transactions = append(transactions, native.newTransaction("grant_role", `{"role":"`+role+`"}`))
			}
			for random := rand.New(rand.NewPCG(1, 2)); native.nonce < 2000; transactions = nil {
				for range random.IntN(200) {
					words := strings.Fields(signatures[random.IntN(len(signatures))])
					if words[0] == "recall" && native.nonce < 1000 {
						continue // A recall is final, so early ones would leave no lot to dispense.
					}
					var fields []string
					for _, name := range words[1:] {
						fields = append(fields, `"`+name+`":`+drawArgument(random, name, native.nonce))
					}
					transactions = append(transactions, native.newTransaction(words[0], "{"+strings.Join(fields, ",")+"}"))
				}
				executeRound(transactions...)
			}
			require.Len(t, succeeded, 1+len(signatures))
			if application == "kv" {
				executeRound(
					native.newTransaction("put", `{"key":"a","value":`+escapedText+"}"),
					native.newTransaction("compare_and_swap", `{"key":"a","expected":`+escapedText+`,"value":`+escapedText+"}"),
					native.newTransaction("put", `{"key":"a","value":"`+strings.Repeat(`\n`, protocol.MaxTransactionBytes/2-100)+`"}`))
			}
		})
	}
}

func TestEnginesAgreeOnMutatedArguments(t *testing.T) {
	t.Parallel()
	native, guest := newBuiltinRuntime(t, "kv"), newWasmRuntime(t, "kv")
	random := rand.New(rand.NewPCG(3, 4))
	calls := []struct{ method, args string }{
		{"put", `{"key":"a","value":"abcdefghijklmnop é \ud83d\ude00 qrstuvwxyz"}`},
		{"append", ` { "value" : "0123456789abcdef" , "key" : "a" } `},
		{"increment", `{"key":"n","delta":-900719925474099}`},
		{"compare_and_swap", `{"key":"b","expected":null,"value":12}`},
		{"delete", `{"key":"b"}`},
	}
	tokens := append(strings.Fields(`" \ , : { } [ ] 0 - 9 .5 null \u0000 \ud83d \ude00 \/ \" 😀`),
		"", " ", "\xff", "\xed\xa0\x80", "\x00", "\x7f", strings.Repeat("x", 30_000))
	executeOnBoth(native, guest, native.newTransaction("grant_role", `{"role":"writer"}`))
	var answers []string
	for range selectCount(50, 10) {
		var transactions []*protocol.Transaction
		for range 100 {
			call := drawElement(random, calls...)
			for range random.IntN(3) {
				start := random.IntN(len(call.args))
				end := min(len(call.args), start+random.IntN(3))
				call.args = call.args[:start] + drawElement(random, tokens...) + call.args[end:]
			}
			transactions = append(transactions, native.newTransaction(call.method, call.args))
		}
		answers = append(answers, executeOnBoth(native, guest, transactions...)...)
	}
	require.Subset(t, answers, []string{"invalid_args", "mismatch", "overflow", `{"existed":true}`})
}

// executeOnBoth requires equal states, and outcomes that differ at most in their cost.
func executeOnBoth(native, guest *testRuntime, transactions ...*protocol.Transaction) (answers []string) {
	t := native.t
	answers = native.executeRound(transactions...)
	require.Equal(t, answers, guest.executeRound(transactions...))
	require.Equal(t, native.parent.Output.StateRoot, guest.parent.Output.StateRoot)
	for index, outcome := range native.outcomes {
		require.GreaterOrEqual(t, guest.outcomes[index].Cost, outcome.Cost)
		outcome.Cost = guest.outcomes[index].Cost // Only a module uses fuel.
		require.Equal(t, protocol.Marshal(outcome), protocol.Marshal(guest.outcomes[index]))
	}
	return answers
}
