package runtimes

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/sdk"
	"github.com/maren-ledger/maren/sdk/sdktest"
)

const (
	billingTerms = `"bill":{"runtime":"claims","payer":"insurer","patient":"p1","amount":1200}`
	dispensing   = `"site":"north","fill":"f1","product":"aspirin","lot":"L1","quantity":2,"day":10`
)

func connectPharmacyToClaims(t *testing.T) (pharmacy, claims *sdktest.Runtime, channel *sdktest.Channel) {
	pharmacy, claims = sdktest.New(t, Builtin["pharmacy"], "site:north"), sdktest.New(t, Builtin["claims"], "payer:insurer")
	channel, _ = sdktest.Connect("pharmacy", pharmacy, "claims", claims)
	channel.Roles = []string{"dispenser"}
	pharmacy.ExpectCall("receive", `{"site":"north","product":"aspirin","lot":"L1","quantity":5,"expiry":99,"day":1}`, `{"stock":5}`)
	return pharmacy, claims, channel
}

func requireBill(t *testing.T, pharmacy *sdktest.Runtime, status string, code sdk.Error) {
	t.Helper()
	require.JSONEq(t, `{"runtime":"claims","payer":"insurer","amount":1200,"status":"`+status+`","error":"`+string(code)+`"}`, pharmacy.State["bill/north/f1"])
}

func TestDispensingBecomesAClaim(t *testing.T) {
	pharmacy, claims, channel := connectPharmacyToClaims(t)
	pharmacy.ExpectCall("dispense_and_bill", `{`+dispensing+`,`+billingTerms+`}`, `{"stock":3}`)
	requireBill(t, pharmacy, "pending", "")
	pharmacy.ExpectCall("bill", `{"site":"north","fill":"f1",`+billingTerms+`}`, "duplicate_bill")
	require.Empty(t, channel.DeliverReplies())

	calls := channel.DeliverCalls()
	require.Len(t, calls, 1)
	require.JSONEq(t, `{"status":"submitted"}`, calls[0].Result)
	require.Empty(t, channel.DeliverCalls())
	require.JSONEq(t, `{"payer":"insurer","patient":"p1","day":10,"code":"aspirin","amount":1200,"note":"dispensed in pharmacy",
		"status":"submitted","approved":0}`, claims.State["claim/north/f1"])
	requireBill(t, pharmacy, "pending", "")

	require.Len(t, channel.DeliverReplies(), 1)
	requireBill(t, pharmacy, "submitted", "")
	claims.ExpectCall("adjudicate", `{"provider":"north","claim":"f1","payer":"insurer","approved":1000}`, `{"status":"approved"}`)
}

func TestFailedBillKeepsItsFillAndCanBeRepeated(t *testing.T) {
	pharmacy, claims, channel := connectPharmacyToClaims(t)
	pharmacy.ExpectCall("bill", `{"site":"north","fill":"f1",`+billingTerms+`}`, "not_found")
	pharmacy.ExpectCall("dispense", `{`+dispensing+`}`, `{"stock":3}`)
	repeatBill := func() { pharmacy.ExpectCall("bill", `{"site":"north","fill":"f1",`+billingTerms+`}`, `{}`) }

	repeatBill()
	channel.Roles = nil
	channel.DeliverCalls()
	channel.DeliverReplies()
	requireBill(t, pharmacy, "failed", sdk.ErrForbidden)

	repeatBill()
	channel.FailCalls(sdk.ErrNotExecuted)
	channel.DeliverReplies()
	requireBill(t, pharmacy, "failed", sdk.ErrNotExecuted)
	require.Empty(t, claims.State)

	repeatBill()
	channel.Roles = []string{"dispenser"}
	channel.DeliverCalls()
	channel.DeliverReplies()
	requireBill(t, pharmacy, "submitted", "")
}

func TestDispensingAndItsClaimFailTogether(t *testing.T) {
	pharmacy, _, channel := connectPharmacyToClaims(t)
	channel.SendError = sdk.ErrChannelFull
	pharmacy.ExpectCall("dispense_and_bill", `{`+dispensing+`,`+billingTerms+`}`, "channel_full")
	require.NotContains(t, pharmacy.State, "fill/north/f1")

	channel.SendError = ""
	pharmacy.ExpectCall("dispense_and_bill", `{"site":"north","fill":"f1","product":"aspirin","lot":"L1","quantity":6,"day":10,`+billingTerms+`}`, "insufficient_stock")
	require.Empty(t, channel.DeliverCalls())
}

func TestSignersCannotPoseAsAPeer(t *testing.T) {
	pharmacy, claims, _ := connectPharmacyToClaims(t)
	const claim = `{"provider":"north","claim":"f1","payer":"insurer","patient":"p1","day":10,"code":"aspirin","amount":1200}`
	claims.Roles = []string{"dispenser"}
	claims.ExpectCall("submit_dispensing", claim, "forbidden")
	pharmacy.ExpectCall("record_claim", `{"args":`+claim+`,"result":{},"error":""}`, "unknown_method")
}

func TestVersion2LacksTheMethodsOfBilling(t *testing.T) {
	for name, methods := range map[string][]string{"pharmacy": {"dispense_and_bill", "bill", "record_claim"}, "claims": {"submit_dispensing"}} {
		version2, _ := FindApplication(name, 2)
		for _, method := range methods {
			require.Contains(t, Builtin[name], method)
			require.NotContains(t, version2, method)
		}
	}
}

// A module with the source of version 2 must pass the upgrade check against that version's schema.
func TestVersion2DeclaresNoBills(t *testing.T) {
	for version, hasBills := range map[uint32]bool{0: false, 2: false, 3: true} {
		declarations, found := FindSchema("pharmacy", version)
		require.True(t, found)
		require.Equal(t, hasBills, strings.Contains(string(sdk.EncodeSchema(declarations)), "bill_changed"))
	}
}
