package gateway

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

func (f *fixture) verifyReceipt(decoded any) *verify.Report {
	encoded, err := json.Marshal(decoded)
	require.NoError(f.t, err)
	receipt, err := verify.DecodeReceipt(encoded)
	require.NoError(f.t, err)
	lightClient, err := verify.NewLightClient(f.Genesis)
	require.NoError(f.t, err)
	execution, err := lightClient.CheckReceipt(receipt)
	require.NoError(f.t, err)
	return verify.NewReport(execution)
}

func TestFirstAnswerIncludesAReceiptWithItsCallOnRequest(t *testing.T) {
	f := newFixture(t, time.Minute)
	const args = `{"deposit":"d","party":"p","amount":7}`
	submit := func(expectedStatus int, key, includeCall string) object {
		return f.callAPI(expectedStatus, "POST", claimsPath+"/transactions?include_call="+includeCall, `{"method":"deposit","args":`+args+`}`, "Idempotency-Key", key)
	}
	require.Contains(t, submit(400, "first", "yes")["message"], "include_call")
	expected := &verify.CallReport{Method: "deposit", Args: []byte(args)}
	require.Equal(t, expected, f.verifyReceipt(submit(200, "first", "true")["receipt"]).Call)
	require.NotContains(t, submit(200, "first", "true"), "receipt")
	require.Equal(t, expected, f.verifyReceipt(submit(422, "duplicate", "true")["receipt"]).Call)
	require.NotContains(t, submit(422, "plain", "false"), "receipt")
}

func TestProofsOfAValueAndOfAnAbsence(t *testing.T) {
	f := newFixture(t, time.Minute)
	f.submitDeposit(200, "a", 7)
	require.Equal(t, &verify.EntryReport{Key: "balance/p", Found: true, Value: []byte("7")},
		f.verifyReceipt(f.callAPI(200, "POST", claimsPath+"/proofs?key=balance/p", "")).Entry)
	require.Equal(t, &verify.EntryReport{Key: "balance/q"}, f.verifyReceipt(f.callAPI(200, "POST", claimsPath+"/proofs?key=balance/q", "")).Entry)
	require.Contains(t, f.callAPI(400, "POST", claimsPath+"/proofs", "")["message"], `"key"`)
	require.Contains(t, f.callAPI(400, "POST", claimsPath+"/proofs?key=a", `{"key":"b"}`)["message"], "body")
}

func TestRoleEventsAreListedOnRequest(t *testing.T) {
	f := newFixture(t, time.Minute)
	target := f.GrantRoles("claims", "auditor")
	f.submitDeposit(200, "a", 7)
	listEvents := func(roles string) (events []any) {
		for page := (object{"cursor": "1.0.0"}); page["caught_up"] != true; {
			page = f.getObject("/events?limit=1&roles=" + roles + "&cursor=" + page["cursor"].(string))
			events = append(events, page["events"].([]any)...)
		}
		return events
	}
	roleEvents := listEvents("true")
	last := roleEvents[len(roleEvents)-1].(object)
	require.Equal(t, protocol.RoleGrantedEvent, last["name"])
	require.Equal(t, object{"grantor": f.AdminKey.Public().String(), "target": target.Public().String(), "role": "auditor"}, last["data"])
	require.Len(t, listEvents("false"), 1)
}
