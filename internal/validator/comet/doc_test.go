package comet

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachAssumptionNamesATestAndTheVersionInUse(t *testing.T) {
	var tests strings.Builder
	for _, path := range must(filepath.Glob("*_test.go")) {
		tests.Write(must(os.ReadFile(path)))
	}
	sections := strings.Split(string(must(os.ReadFile("doc.go"))), "//   - ")
	require.Greater(t, len(sections), 1)
	for _, assumption := range sections[1:] {
		name := regexp.MustCompile(`Test\w+`).FindString(assumption)
		require.True(t, name != "" && strings.Contains(tests.String(), "func "+name+"("), "assumption=%q has no test", assumption)
	}
	version := regexp.MustCompile(`cometbft/cometbft (v\S+)`).FindSubmatch(must(os.ReadFile("../../../go.mod")))[1]
	require.Contains(t, sections[0], "CometBFT "+string(version)+" ", "check the assumptions against the new version")
}
