package model

import "strings"

// eventType lists the fields of an event's data, separated by spaces.
type eventType struct {
	name, fields, fieldsFromVersion2 string
}

// eventTypes is indexed by method. No two applications have a method of one name.
var eventTypes = map[string]eventType{
	"deposit":    {"deposited", "party amount", ""},
	"submit":     {"claim_changed", "provider claim status", "payer"},
	"adjudicate": {"claim_changed", "provider claim status", "payer"},
	"settle":     {"claim_changed", "provider claim status", "payer"},
	"reverse":    {"claim_changed", "provider claim status", "payer"},

	"receive":        {"received", "site product lot quantity", "expiry day"},
	"transfer":       {"transferred", "site to product lot quantity day", ""},
	"dispense":       {"dispensed", "site product lot quantity", "fill day"},
	"discard":        {"discarded", "site product lot quantity", ""},
	"recall":         {"recalled", "product lot", ""},
	"correct_expiry": {"expiry_corrected", "", "product lot expiry"},

	"create":   {"cohort_created", "cohort capacity", ""},
	"close":    {"cohort_closed", "cohort", ""},
	"consent":  {"subject_changed", "cohort subject status", "until"},
	"enroll":   {"subject_changed", "cohort subject status", "day"},
	"withdraw": {"subject_changed", "cohort subject status", ""},
}

// buildEvent returns the event of a method that has just succeeded, or nil.
func (s *state) buildEvent(method string, args arguments) *Event {
	kind, found := eventTypes[method]
	if !found {
		return nil
	}
	fields := kind.fields
	if s.version > 1 {
		fields += " " + kind.fieldsFromVersion2
	}
	event := &Event{Name: kind.name, Data: map[string]any{}}
	for field := range strings.FieldsSeq(fields) {
		event.Data[field] = args[field]
	}
	switch kind.name {
	case "claim_changed":
		claim, _ := getRow[claimRow](s, args.buildKey("claim", "provider", "claim"))
		event.Data["status"] = claim.Status
	case "subject_changed":
		event.Data["status"] = loadSubject(s, args).Status
	}
	return event
}
