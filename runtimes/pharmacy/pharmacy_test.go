package pharmacy

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/sdk/sdktest"
)

func formatArgs(quantity int64, rest string) string {
	return fmt.Sprintf(`{"site":"a","product":"p","lot":"l","quantity":%d%s}`, quantity, rest)
}

// Where a call violates several checks, the expected error pins their order.
func TestContract(t *testing.T) {
	runtime := sdktest.New(t, Application, "site:a", "regulator")
	runtime.ExpectCall("transfer", formatArgs(1, `,"to":"a","day":0`), "same_site")
	runtime.ExpectCall("transfer", formatArgs(1, `,"to":"b","day":0`), "not_found")
	runtime.ExpectCall("discard", formatArgs(1, ""), "not_found")
	runtime.ExpectCall("correct_expiry", `{"product":"p","lot":"l","expiry":5}`, "not_found")
	runtime.ExpectCall("receive", formatArgs(10, `,"expiry":5,"day":6`), "expired")
	runtime.ExpectCall("receive", formatArgs(10, `,"expiry":5,"day":5`), `{"stock":10}`)
	runtime.ExpectCall("receive", formatArgs(10, `,"expiry":4,"day":6`), "expiry_mismatch")
	runtime.ExpectCall("receive", formatArgs(1<<53-10, `,"expiry":5,"day":0`), "overflow")

	runtime.ExpectCall("transfer", formatArgs(11, `,"to":"b","day":6`), "expired")
	runtime.ExpectCall("transfer", formatArgs(11, `,"to":"b","day":5`), "insufficient_stock")
	runtime.ExpectCall("transfer", formatArgs(3, `,"to":"b","day":5`), `{"stock":7,"to_stock":3}`)
	runtime.ExpectCall("dispense", formatArgs(8, `,"fill":"f","day":5`), "insufficient_stock")
	runtime.ExpectCall("dispense", formatArgs(2, `,"fill":"f","day":5`), `{"stock":5}`)

	runtime.ExpectCall("recall", `{"product":"p","lot":"l"}`, `{"remaining":8}`)
	runtime.ExpectCall("recall", `{"product":"p","lot":"l"}`, "recalled")
	runtime.ExpectCall("dispense", formatArgs(9, `,"fill":"f","day":6`), "duplicate_fill")
	runtime.ExpectCall("dispense", formatArgs(9, `,"fill":"g","day":6`), "recalled")
	runtime.ExpectCall("discard", formatArgs(6, ""), "insufficient_stock")
	outcome := runtime.ExpectCall("discard", formatArgs(5, ""), `{"stock":0}`)
	require.Equal(t, []sdktest.Event{{Name: "discarded", Data: `{"site":"a","product":"p","lot":"l","quantity":5}`}}, outcome.Events)

	require.Equal(t, map[string]string{
		"lot/p/l":     `{"expiry":5,"recalled":true,"received":10,"dispensed":2,"discarded":5}`,
		"stock/p/l/b": `3`,
		"fill/a/f":    `{"product":"p","lot":"l","quantity":2,"day":5}`,
	}, runtime.State)
}

func TestLotThatIsRecalledInTransitIsNeverReceived(t *testing.T) {
	runtime := sdktest.New(t, Application, "site:a", "regulator")
	runtime.ExpectCall("recall", `{"product":"p","lot":"l"}`, `{"remaining":0}`)
	runtime.ExpectCall("receive", formatArgs(1, `,"expiry":5,"day":0`), "recalled")
}

func TestRegulatorCorrectsAMistypedExpiry(t *testing.T) {
	runtime := sdktest.New(t, Application, "site:a", "regulator")
	runtime.ExpectCall("receive", formatArgs(1, `,"expiry":50,"day":0`), `{"stock":1}`)
	runtime.ExpectCall("correct_expiry", `{"product":"p","lot":"l","expiry":5}`, `{}`)
	args := formatArgs(1, `,"expiry":5,"day":0`)
	require.Equal(t, []sdktest.Event{{Name: "received", Data: args}}, runtime.ExpectCall("receive", args, `{"stock":2}`).Events)
}

func TestLotNumberIsEscapedInKeys(t *testing.T) {
	runtime := sdktest.New(t, Application, "site:a")
	const format = `{"site":"a","product":"p","lot":%q,"quantity":1,"expiry":5,"day":0}`
	runtime.ExpectCall("receive", fmt.Sprintf(format, `(1)+"/%2F`), `{"stock":1}`)
	runtime.ExpectCall("receive", fmt.Sprintf(format, "#1"), "invalid_args")
	require.Equal(t, "1", runtime.State[`stock/p/(1)+"%2F%252F/a`])
}
