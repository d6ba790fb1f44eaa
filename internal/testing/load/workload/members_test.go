package workload_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/load/workload"
)

func TestMembersActOnlyInTheirRuntimes(t *testing.T) {
	header, requests := generateRequests(t, func(o *workload.Options) {
		o.RuntimeCount, o.AccountCount, o.RuntimesPerAccount = 8, 400, 2
		o.PreloadCount, o.BulkRowCount, o.Burst = 120, 120, true
	})
	memberCounts := map[string]int{}
	for _, account := range header.Accounts {
		if strings.HasPrefix(account.Name, "member-") {
			require.Len(t, account.Roles, 2, account.Name)
			for runtime := range account.Roles {
				memberCounts[runtime]++
			}
		}
	}
	for _, runtime := range header.Runtimes {
		require.Equal(t, 100+20, memberCounts[runtime.Name], "members and auditors of %s", runtime.Name)
	}
	for _, request := range requests {
		if account := header.Accounts[request.AccountIndex]; account.Name != "guest" {
			require.NotEmpty(t, account.Roles[request.Runtime], "line %d", request.Line.Number)
		}
	}
}

func TestMemberCountOfARuntimeIsBounded(t *testing.T) {
	for expected, edit := range map[string]func(*workload.Options){
		"set --runtimes-per-account": func(o *workload.Options) { o.AccountCount = 10_001 },
		"accounts=40001":             func(o *workload.Options) { o.AccountCount, o.RuntimesPerAccount = 40_001, 1 },
		"accounts=7":                 func(o *workload.Options) { o.AccountCount, o.RuntimesPerAccount = 7, 1 },
		"runtimes_per_account=5":     func(o *workload.Options) { o.RuntimesPerAccount = 5 },
	} {
		options := workload.DefaultOptions()
		edit(&options)
		require.ErrorContains(t, workload.GenerateTrace(&bytes.Buffer{}, options), expected)
	}
}
