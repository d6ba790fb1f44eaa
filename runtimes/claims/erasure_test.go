package claims

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/sdk/sdktest"
)

func TestErasedClaimIsPaidOnceAndNamesNoPatient(t *testing.T) {
	runtime := sdktest.New(t, Application, "treasurer", "provider:h", "payer:i")
	runtime.ExpectCall("deposit", `{"deposit":"d","party":"i","amount":500}`, `{"balance":500}`)
	runtime.ExpectCall("submit", formatSubmission("1", "i"), `{"status":"submitted"}`)
	runtime.ExpectCall("adjudicate", formatReference("1", "i", `,"approved":0`), `{"status":"denied"}`)
	runtime.ExpectCall("submit", formatSubmission("2", "i"), `{"status":"submitted"}`)
	runtime.ExpectCall("adjudicate", formatReference("2", "i", `,"approved":80`), `{"status":"approved"}`)
	runtime.State["claim/h/2"] = strings.Replace(runtime.State["claim/h/2"], "}", `,"imported_name":"Ada"}`, 1)

	runtime.ExpectCall("erase", `{"provider":"h","claims":["1"]}`, "forbidden")
	runtime.Roles = append(runtime.Roles, "eraser:h")
	runtime.ExpectCall("erase", `{"provider":"g","claims":["1"]}`, "forbidden")
	runtime.ExpectCall("erase", `{"provider":"h","claims":["1"`+strings.Repeat(`,"1"`, maxErasedClaims)+`]}`, "too_many")
	runtime.ExpectCall("erase", `{"provider":"h","claims":["1","3"]}`, "not_found")
	outcome := runtime.ExpectCall("erase", `{"provider":"h","claims":["1"]}`, `{"erased":1}`)
	require.Equal(t, []sdktest.Event{{Name: "claim_erased", Data: `{"provider":"h","claim":"1","payer":"i"}`}}, outcome.Events)
	runtime.ExpectCall("submit", formatSubmission("3", "i"), "duplicate_service")

	runtime.ExpectCall("erase", `{"provider":"h","claims":["1","2","2"]}`, `{"erased":1}`)
	runtime.ExpectCall("settle", formatReference("2", "i", ""), `{"payer_balance":420}`)
	runtime.ExpectCall("settle", formatReference("2", "i", ""), "wrong_status")
	runtime.ExpectCall("submit", formatSubmission("2", "i"), "duplicate_claim")
	require.Equal(t, map[string]string{
		"balance/h": `80`, "balance/i": `420`, "total": `500`, "deposit/d": `{"party":"i","amount":500}`,
		"claim/h/1": `{"payer":"i","patient":"","day":0,"code":"","amount":100,"note":"","status":"denied","approved":0}`,
		"claim/h/2": `{"payer":"i","patient":"","day":0,"code":"","amount":100,"note":"","status":"settled","approved":80}`,
	}, runtime.State)
}

func TestVersion2CannotErase(t *testing.T) {
	sdktest.New(t, NewVersion2(), "eraser").ExpectCall("erase", `{"provider":"h","claims":[]}`, "unknown_method")
}
