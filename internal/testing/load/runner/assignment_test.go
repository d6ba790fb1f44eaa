package runner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/load/trace"
)

func TestEachClientGetsAnEqualShareOfOneRuntime(t *testing.T) {
	runtimes := trace.ListRuntimes(4)
	var accounts []trace.Account
	for index := range 120 {
		accounts = append(accounts, trace.Account{Roles: map[string][]string{runtimes[index%4].Name: {"writer"}}})
	}
	runtimesByClient := make([][]string, 40)
	for accountIndex, clientIndex := range assignClients(accounts, len(runtimesByClient)) {
		runtimesByClient[clientIndex] = append(runtimesByClient[clientIndex], runtimes[accountIndex%4].Name)
	}
	for _, names := range runtimesByClient {
		require.Equal(t, []string{names[0], names[0], names[0]}, names)
	}
}
