package cohorts

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/sdk/sdktest"
)

func formatCounters(consented, enrolled, withdrawn int) string {
	return fmt.Sprintf(`{"consented":%d,"enrolled":%d,"withdrawn":%d}`, consented, enrolled, withdrawn)
}

// Where a call violates several checks, the expected error pins their order.
func TestContract(t *testing.T) {
	runtime := sdktest.New(t, Application, "investigator", "registrar")
	runtime.ExpectCall("close", `{"cohort":"c"}`, "not_found")
	runtime.ExpectCall("withdraw", `{"cohort":"c","subject":"a"}`, "not_found")
	runtime.ExpectCall("create", `{"cohort":"c","capacity":1}`, formatCounters(0, 0, 0))
	runtime.ExpectCall("create", `{"cohort":"c","capacity":2}`, "duplicate_cohort")

	runtime.ExpectCall("enroll", `{"cohort":"c","subject":"a","day":9}`, "no_consent")
	runtime.ExpectCall("consent", `{"cohort":"c","subject":"a","until":5}`, formatCounters(1, 0, 0))
	runtime.ExpectCall("consent", `{"cohort":"c","subject":"b","until":5}`, formatCounters(2, 0, 0))
	runtime.ExpectCall("enroll", `{"cohort":"c","subject":"a","day":5}`, formatCounters(1, 1, 0))
	runtime.ExpectCall("enroll", `{"cohort":"c","subject":"a","day":6}`, "already_enrolled")
	runtime.ExpectCall("enroll", `{"cohort":"c","subject":"b","day":6}`, "consent_expired")
	runtime.ExpectCall("enroll", `{"cohort":"c","subject":"b","day":5}`, "cohort_full")
	runtime.ExpectCall("consent", `{"cohort":"c","subject":"a","until":8}`, formatCounters(1, 1, 0))
	runtime.ExpectCall("withdraw", `{"cohort":"c","subject":"b"}`, formatCounters(0, 1, 1))
	runtime.ExpectCall("withdraw", `{"cohort":"c","subject":"b"}`, "no_consent")
	runtime.ExpectCall("consent", `{"cohort":"c","subject":"b","until":3}`, formatCounters(1, 1, 0))

	runtime.ExpectCall("close", `{"cohort":"c"}`, formatCounters(1, 1, 0))
	runtime.ExpectCall("enroll", `{"cohort":"c","subject":"z","day":0}`, "closed")
	outcome := runtime.ExpectCall("withdraw", `{"cohort":"c","subject":"a"}`, formatCounters(1, 0, 1))
	require.Equal(t, []sdktest.Event{{Name: "subject_changed", Data: `{"cohort":"c","subject":"a","status":"withdrawn"}`}}, outcome.Events)

	require.Equal(t, map[string]string{
		"cohort/c":    `{"capacity":1,"open":false,"consented":1,"enrolled":0,"withdrawn":1}`,
		"subject/c/a": `{"status":"withdrawn","until":8}`,
		"subject/c/b": `{"status":"consented","until":3}`,
	}, runtime.State)
}

func TestRoleOfOneCohortPermitsNoOther(t *testing.T) {
	runtime := sdktest.New(t, Application, "investigator:c", "investigator:d", "registrar:c")
	runtime.ExpectCall("create", `{"cohort":"c","capacity":1}`, formatCounters(0, 0, 0))
	runtime.ExpectCall("create", `{"cohort":"d","capacity":1}`, formatCounters(0, 0, 0))
	runtime.ExpectCall("create", `{"cohort":"e","capacity":1}`, "forbidden")
	runtime.ExpectCall("consent", `{"cohort":"d","subject":"a","until":5}`, "forbidden")
	outcome := runtime.ExpectCall("consent", `{"cohort":"c","subject":"a","until":5}`, formatCounters(1, 0, 0))
	require.Equal(t, `{"cohort":"c","subject":"a","status":"consented","until":5}`, outcome.Events[0].Data)
}
