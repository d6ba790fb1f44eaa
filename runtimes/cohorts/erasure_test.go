package cohorts

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/sdk/sdktest"
)

func TestErasedSubjectsLeaveOnlyACount(t *testing.T) {
	runtime := sdktest.New(t, Application, "investigator", "registrar")
	runtime.Call("create", `{"cohort":"c","capacity":1}`)
	for _, subject := range []string{"a", "b", "kept"} {
		runtime.Call("consent", `{"cohort":"c","subject":"`+subject+`","until":9}`)
	}
	runtime.ExpectCall("enroll", `{"cohort":"c","subject":"a","day":1}`, `{"consented":2,"enrolled":1,"withdrawn":0}`)
	runtime.Call("close", `{"cohort":"c"}`)

	runtime.ExpectCall("erase", `{"cohort":"c","subjects":["a"]}`, "forbidden")
	runtime.Roles = []string{"eraser:c"}
	runtime.ExpectCall("erase", `{"cohort":"d","subjects":["a"]}`, "forbidden")
	runtime.Roles = []string{"eraser"}
	runtime.ExpectCall("erase", `{"cohort":"d","subjects":["a"`+strings.Repeat(`,"a"`, maxErasedSubjects)+`]}`, "too_many")
	runtime.ExpectCall("erase", `{"cohort":"d","subjects":["a"]}`, "not_found")
	runtime.ExpectCall("erase", `{"cohort":"c","subjects":["a","x"]}`, "no_subject")
	outcome := runtime.ExpectCall("erase", `{"cohort":"c","subjects":["a","b"]}`, `{"consented":1,"enrolled":0,"withdrawn":0}`)
	require.Equal(t, []sdktest.Event{{Name: "subjects_erased", Data: `{"cohort":"c","count":2}`}}, outcome.Events)
	require.Equal(t, map[string]string{
		"cohort/c":       `{"capacity":1,"open":false,"consented":1,"enrolled":0,"withdrawn":0}`,
		"erased/c":       `2`,
		"subject/c/kept": `{"status":"consented","until":9}`,
	}, runtime.State)
}

func TestVersion2CannotErase(t *testing.T) {
	sdktest.New(t, NewVersion2(), "eraser").ExpectCall("erase", `{"cohort":"c","subjects":[]}`, "unknown_method")
}
