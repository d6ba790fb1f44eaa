package execution

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/sdk"
)

// Each call erases as much as it may, and the claims have the costliest notes.
func TestEnginesAgreeOnTheLargestErasures(t *testing.T) {
	t.Parallel()
	const count = 100
	for application, calls := range map[string]struct{ method, args, erasure, expected string }{
		"claims": {
			"submit", `{"provider":"a","claim":"%[1]d","payer":"b","patient":"p","day":%[1]d,"code":"c","amount":1,"note":"` +
				strings.Repeat(`\u0000`, 2*sdk.MaxTextBytes/count) + `"}`,
			`{"provider":"a","claims":[%s]}`, fmt.Sprintf(`{"erased":%d}`, count),
		},
		"cohorts": {"consent", `{"cohort":"a","subject":"%d","until":1}`, `{"cohort":"a","subjects":[%s]}`, `{"consented":0,"enrolled":0,"withdrawn":0}`},
	} {
		t.Run(application, func(t *testing.T) {
			t.Parallel()
			native, guest := newBuiltinRuntime(t, application), newWasmRuntime(t, application)
			execute := func(method, args string) string {
				return executeOnBoth(native, guest, native.newTransaction(method, args))[0]
			}
			for _, role := range []string{"provider:a", "registrar", "investigator", "eraser:a"} {
				execute("grant_role", `{"role":"`+role+`"}`)
			}
			execute("create", `{"cohort":"a","capacity":1}`)
			var names []string
			for index := range count {
				require.Contains(t, execute(calls.method, fmt.Sprintf(calls.args, index)), "{")
				names = append(names, fmt.Sprintf(`"%d"`, index))
			}
			require.Equal(t, "too_many", execute("erase", fmt.Sprintf(calls.erasure, strings.Join(append(names, `"x"`), ","))))
			if application == "claims" {
				execute("submit", `{"provider":"a","claim":"long","payer":"b","patient":"q","day":1,"code":"c","amount":1,"note":`+escapedText+`}`)
				require.Equal(t, "too_large", execute("erase", fmt.Sprintf(calls.erasure, strings.Join(append(names[1:count:count], `"long"`), ","))))
			}
			require.Equal(t, calls.expected, execute("erase", fmt.Sprintf(calls.erasure, strings.Join(names, ","))))
		})
	}
}
