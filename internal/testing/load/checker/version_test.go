package checker_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/load/checker"
)

// checkDeliveries checks a history with two deliveries in each round. Each digit of versions selects one's event.
func checkDeliveries(t *testing.T, versions string, options checker.Options) *checker.Result {
	const fields = `"site":"s","product":"p","lot":"l","quantity":1`
	dataByVersion := map[rune]string{'1': fields, '2': fields + `,"day":0,"expiry":5`, '9': fields + `,"day":0,"expiry":9`}
	var requests, answers strings.Builder
	requests.WriteString(`{"trace":1,"runtimes":[{"name":"x","application":"pharmacy"}],` +
		`"accounts":[{"name":"a","roles":{"x":["site:s"]}}]}` + "\n")
	for index, version := range versions {
		fmt.Fprintf(&requests, `{"at_us":0,"runtime":"x","account":"a","method":"receive","args":{%s}}`+"\n", dataByVersion['2'])
		fmt.Fprintf(&answers, `{"line":%d,"scheduled_us":0,"sent_us":0,"finished_us":1,"outcome":"finalized","node":"n",`+
			`"node_round":%d,"round":%[2]d,"root":"%064[2]x","index":%d,"outcome_count":2,"result":{"stock":%d},`+
			`"events":[{"name":"received","data":{%s}}]}`+"\n", index+2, index/2+1, index%2, index+1, dataByVersion[version])
	}
	path := filepath.Join(t.TempDir(), "trace")
	require.NoError(t, os.WriteFile(path, []byte(requests.String()), 0o600))
	require.NoError(t, os.WriteFile(path+".history", []byte(answers.String()), 0o600))
	result, err := checker.CheckHistory(path, []string{path + ".history"}, options)
	require.NoError(t, err)
	return result
}

func TestRuntimeMayBeUpgradedOnceBetweenTwoRounds(t *testing.T) {
	for versions, expected := range map[string]map[string]uint64{"1111": {}, "2222": {"x": 1}, "112222": {"x": 2}} {
		result := checkDeliveries(t, versions, checker.Options{})
		require.Equal(t, checker.Correct, result.Verdict, "%s", result)
		require.Equal(t, expected, result.Version2Rounds)
	}
	for _, versions := range []string{"2211", "112211", "111222", "112229"} {
		require.Equal(t, checker.Incorrect, checkDeliveries(t, versions, checker.Options{}).Verdict, versions)
	}
}

func TestRequiredVersionAppliesToEveryRound(t *testing.T) {
	for version, versions := range map[int]string{1: "1111", 2: "2222"} {
		options := checker.Options{ApplicationVersion: version}
		require.Equal(t, checker.Correct, checkDeliveries(t, versions, options).Verdict)
		require.Equal(t, checker.Incorrect, checkDeliveries(t, "1122", options).Verdict)
	}
}
