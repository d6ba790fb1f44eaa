package instrument

import (
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/protocol"
)

// Without expandsBitCounts, six of these modules give wrong results without BMI2, and nine without BMI1.
func TestBitCountsSurviveRegisterPressure(t *testing.T) {
	moduleCount := *pressureModuleCount
	if expandsBitCounts {
		moduleCount = max(moduleCount, 45)
	}
	generator := statementGenerator{hasFrequentBitCounts: true}
	require.NoError(t, compareUnderPressure(t, moduleCount, protocol.LatestEngineVersion, generator, expandsRemainders))
}

// wazero selects amd64 instructions by BMI1 and BMI2, which it reads once. Each class therefore needs a process.
func TestResultsAreTheSameOnEveryProcessorClass(t *testing.T) {
	if runtime.GOARCH != "amd64" || testing.Short() {
		t.Skip("the classes exist only on amd64, and each compiles about 100 modules")
	}
	tests := []string{"TestBitCountsSurviveRegisterPressure", "TestResultsSurviveRegisterPressure", "TestCompilerAgreesWithInterpreterOnRandomExpressions"}
	for _, settings := range []string{"cpu.bmi2=off", "cpu.bmi1=off,cpu.bmi2=off"} {
		for _, test := range tests {
			t.Run(settings+"/"+test, func(t *testing.T) {
				t.Parallel()
				command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+test+"$")
				command.Env = append(os.Environ(), "GODEBUG="+settings)
				output, err := command.CombinedOutput()
				require.NoError(t, err, "%s", output)
				require.Contains(t, string(output), "--- PASS: "+test)
			})
		}
	}
}
