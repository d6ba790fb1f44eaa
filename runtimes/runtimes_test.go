package runtimes

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/load/model"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/sdk/sdktest"
)

// The hashes come from the release that introduced version 1. They must never change.
func TestVersion1KeepsItsOutcomesAndWrites(t *testing.T) {
	for name, expected := range map[string]string{
		"claims":   "b8b08fdb1afbf080d9df99874ed6fd3e",
		"cohorts":  "971492a17f6918f94d6d8c707039858f",
		"kv":       "2b11f018f24f64dd7df91dca85b2b235",
		"pharmacy": "5de5dc982622049c997dfe684b15ee97",
	} {
		application, found := FindApplication(name, 1)
		require.True(t, found)
		require.Equal(t, expected, hashExecution(t, name, application), name)
	}
}

func TestEveryVersionAgreesWithTheModel(t *testing.T) {
	for name := range Builtin {
		for version := 1; version <= protocol.LatestApplicationVersion; version++ {
			compareWithModel(t, name, version)
		}
		_, found := FindApplication(name, protocol.LatestApplicationVersion+1)
		require.False(t, found)
	}
}

func compareWithModel(t *testing.T, name string, version int) {
	var accounts []trace.Account
	for account, roles := range rolesByAccount {
		accounts = append(accounts, trace.Account{Name: account, Roles: map[string][]string{name: roles}})
	}
	reference, err := model.NewRuntime(trace.Runtime{Name: name, Application: name}, accounts)
	require.NoError(t, err)
	reference.SetVersion(version)
	application, _ := FindApplication(name, uint32(version))
	runtime := sdktest.New(t, application)
	calls := generateCalls(name)
	if testing.Short() {
		calls = calls[:len(calls)/10]
	}
	for _, next := range calls {
		runtime.Roles = rolesByAccount[next.account]
		actual := runtime.Call(next.method, next.args)
		expected := reference.ApplyTransaction(&trace.Request{Account: next.account, Method: next.method, Args: []byte(next.args)})
		require.Equal(t, expected.Result+expected.Error, actual.Result+string(actual.Error), "version=%d %s", version, next)
		if expected.Event == nil {
			require.Empty(t, actual.Events)
			continue
		}
		data, err := json.Marshal(expected.Event.Data)
		require.NoError(t, err)
		require.Len(t, actual.Events, 1)
		require.Equal(t, expected.Event.Name, actual.Events[0].Name)
		require.JSONEq(t, string(data), actual.Events[0].Data)
	}
	for key, actual := range runtime.State {
		expected, err := reference.ReadValue(&trace.Read{Key: key})
		require.NoError(t, err)
		require.JSONEq(t, string(expected), actual, key)
	}
}
