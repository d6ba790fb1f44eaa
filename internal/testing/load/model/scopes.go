package model

import (
	"fmt"
	"strings"
)

// AnyRole is the pattern that every role matches.
const AnyRole = "*"

// ListRolePatterns returns the patterns that a role matches.
func ListRolePatterns(role string) []string {
	if name, _, hasParameter := strings.Cut(role, ":"); hasParameter {
		return []string{role, name + ":*", AnyRole}
	}
	return []string{role, AnyRole}
}

// ListReaders returns the patterns of the roles that may read the event in version 2 of its application.
func (e *Event) ListReaders() []string {
	formatRole := func(name, field string) string { return fmt.Sprint(name, ":", e.Data[field]) }
	readers := []string{"auditor", "admin"}
	switch e.Name {
	case "deposited":
		return append(readers, "treasurer", formatRole("provider", "party"), formatRole("payer", "party"))
	case "claim_changed":
		return append(readers, formatRole("provider", "provider"), formatRole("payer", "payer"))
	case "dispensed":
		return append(readers, "regulator", formatRole("site", "site"))
	case "received", "transferred", "discarded", "recalled", "expiry_corrected":
		return append(readers, "regulator", "site:*")
	case "subject_changed":
		return append(readers, "investigator", "registrar", formatRole("investigator", "cohort"), formatRole("registrar", "cohort"))
	case "cohort_created", "cohort_closed":
		return []string{AnyRole}
	}
	panic("no scope for event=" + e.Name)
}
