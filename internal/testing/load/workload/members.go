package workload

import (
	"fmt"

	"github.com/maren-ledger/maren/protocol"
)

const (
	maxAccountCount = 1_000_000
	// maxRuntimeMembers bounds the members of one runtime, whose opening balances must not overflow.
	maxRuntimeMembers = 10_000
	// auditorsPerRuntime times RuntimeCount members have an auditor account if RuntimesPerAccount is set.
	auditorsPerRuntime = 10
)

// formatMember returns the name of a member's account, which is also its party and site ID.
func formatMember(index int) string { return fmt.Sprintf("member-%02d", index) }

// hasMember reports whether a member acts in a runtime. Member i has the RuntimesPerAccount runtimes from i on, cyclically.
func (o Options) hasMember(runtimeIndex, memberIndex int) bool {
	distance := (runtimeIndex + o.RuntimeCount - memberIndex%o.RuntimeCount) % o.RuntimeCount
	return o.RuntimesPerAccount == 0 || distance < o.RuntimesPerAccount
}

func (o Options) hasAuditor(memberIndex int) bool {
	return o.RuntimesPerAccount == 0 || memberIndex < auditorsPerRuntime*o.RuntimeCount
}

// listMembers returns a runtime's members, of which the first auditorCount have an auditor account.
func (o Options) listMembers(runtimeIndex int) (members []string, auditorCount int) {
	for index := range o.AccountCount {
		if !o.hasMember(runtimeIndex, index) {
			continue
		}
		members = append(members, formatMember(index))
		if o.hasAuditor(index) {
			auditorCount++
		}
	}
	return members, auditorCount
}

// validateMembers requires a RuntimeCount within its bounds.
func (o Options) validateMembers() error {
	if o.RuntimesPerAccount == 0 {
		if o.AccountCount > maxRuntimeMembers {
			return fmt.Errorf("accounts=%d exceeds the %d members of one runtime; set --runtimes-per-account", o.AccountCount, maxRuntimeMembers)
		}
		return protocol.CheckBounds("accounts", o.AccountCount, 2, maxRuntimeMembers)
	}
	if err := protocol.CheckBounds("runtimes_per_account", o.RuntimesPerAccount, 1, o.RuntimeCount); err != nil {
		return err
	}
	// Every runtime needs a pair of members.
	maxCount := min(maxAccountCount, maxRuntimeMembers/o.RuntimesPerAccount*o.RuntimeCount)
	return protocol.CheckBounds("accounts", o.AccountCount, 2*o.RuntimeCount, maxCount)
}
