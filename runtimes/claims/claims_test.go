package claims

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/sdk/sdktest"
)

func formatSubmission(claim, payer string) string {
	return formatReference(claim, payer, `,"patient":"p","day":7,"code":"c","amount":100,"note":""`)
}

func formatReference(claim, payer, rest string) string {
	return fmt.Sprintf(`{"provider":"h","claim":%q,"payer":%q%s}`, claim, payer, rest)
}

// Where a call violates several checks, the expected error pins their order.
func TestContract(t *testing.T) {
	runtime := sdktest.New(t, Application, "treasurer", "provider:h", "payer:i", "payer:j")
	runtime.ExpectCall("deposit", `{"deposit":"d","party":"i","amount":50}`, `{"balance":50}`)
	runtime.ExpectCall("deposit", `{"deposit":"d","party":"j","amount":9007199254740991}`, "duplicate_deposit")
	runtime.ExpectCall("deposit", `{"deposit":"e","party":"j","amount":9007199254740942}`, "overflow")

	runtime.ExpectCall("settle", formatReference("1", "k", ""), "forbidden")
	runtime.ExpectCall("settle", formatReference("1", "i", ""), "not_found")
	runtime.ExpectCall("submit", formatSubmission("1", "i"), `{"status":"submitted"}`)
	runtime.ExpectCall("submit", formatSubmission("1", "h"), "same_party")
	runtime.ExpectCall("submit", formatSubmission("1", "i"), "duplicate_claim")
	runtime.ExpectCall("submit", formatSubmission("2", "j"), "duplicate_service")
	runtime.ExpectCall("settle", formatReference("1", "j", ""), "wrong_payer")
	runtime.ExpectCall("settle", formatReference("1", "i", ""), "wrong_status")
	runtime.ExpectCall("adjudicate", formatReference("1", "i", `,"approved":101`), "exceeds_amount")
	runtime.ExpectCall("adjudicate", formatReference("1", "i", `,"approved":0`), `{"status":"denied"}`)

	runtime.ExpectCall("submit", formatSubmission("2", "i"), `{"status":"submitted"}`)
	runtime.ExpectCall("adjudicate", formatReference("2", "i", `,"approved":100`), `{"status":"approved"}`)
	runtime.ExpectCall("settle", formatReference("2", "i", ""), "insufficient_funds")
	runtime.ExpectCall("deposit", `{"deposit":"e","party":"i","amount":50}`, `{"balance":100}`)
	runtime.ExpectCall("reverse", formatReference("2", "i", ""), "wrong_status")
	runtime.ExpectCall("settle", formatReference("2", "i", ""), `{"payer_balance":0}`)
	outcome := runtime.ExpectCall("reverse", formatReference("2", "i", ""), `{"provider_balance":0}`)
	require.Equal(t, []sdktest.Event{{Name: "claim_changed", Data: `{"provider":"h","claim":"2","payer":"i","status":"reversed"}`}}, outcome.Events)

	require.Equal(t, map[string]string{
		"balance/h": `0`,
		"balance/i": `100`,
		"total":     `100`,
		"deposit/d": `{"party":"i","amount":50}`,
		"deposit/e": `{"party":"i","amount":50}`,
		"claim/h/1": `{"payer":"i","patient":"p","day":7,"code":"c","amount":100,"note":"","status":"denied","approved":0}`,
		"claim/h/2": `{"payer":"i","patient":"p","day":7,"code":"c","amount":100,"note":"","status":"reversed","approved":100}`,
	}, runtime.State)
}
