package model

type cohortRow struct {
	Capacity  int64 `json:"capacity"`
	Open      bool  `json:"open"`
	Consented int64 `json:"consented"`
	Enrolled  int64 `json:"enrolled"`
	Withdrawn int64 `json:"withdrawn"`
}

// subjectRow has an empty Status if the subject is absent.
type subjectRow struct {
	Status string `json:"status"`
	Until  int64  `json:"until"`
}

func (s subjectRow) hasConsent() bool { return s.Status == "consented" || s.Status == "enrolled" }

var cohortsMethods = map[string]method{
	"create":   {"investigator", "", fieldTypes{"cohort": parseID, "capacity": parsePositive}, createCohort},
	"consent":  {"registrar", "", fieldTypes{"cohort": parseID, "subject": parseID, "until": parseNatural}, recordConsent},
	"enroll":   {"investigator", "", fieldTypes{"cohort": parseID, "subject": parseID, "day": parseNatural}, enrollSubject},
	"withdraw": {"registrar", "", fieldTypes{"cohort": parseID, "subject": parseID}, withdrawSubject},
	"close":    {"investigator", "", fieldTypes{"cohort": parseID}, closeCohort},
}

func loadOpenCohort(s *state, args arguments) (cohort cohortRow, errorCode string) {
	cohort, found := getRow[cohortRow](s, args.buildKey("cohort", "cohort"))
	switch {
	case !found:
		errorCode = "not_found"
	case !cohort.Open:
		errorCode = "closed"
	}
	return cohort, errorCode
}

func loadSubject(s *state, args arguments) subjectRow {
	subject, _ := getRow[subjectRow](s, args.buildKey("subject", "cohort", "subject"))
	return subject
}

func storeCohort(s *state, args arguments, cohort cohortRow) Outcome {
	s.setRow(args.buildKey("cohort", "cohort"), cohort)
	return newResult(`{"consented":%d,"enrolled":%d,"withdrawn":%d}`, cohort.Consented, cohort.Enrolled, cohort.Withdrawn)
}

// storeSubject also moves the subject between the cohort's counters.
func storeSubject(s *state, args arguments, cohort cohortRow, previous, next subjectRow) Outcome {
	cohort.addToCounter(previous.Status, -1)
	cohort.addToCounter(next.Status, 1)
	s.setRow(args.buildKey("subject", "cohort", "subject"), next)
	return storeCohort(s, args, cohort)
}

func (c *cohortRow) addToCounter(status string, delta int64) {
	switch status {
	case "consented":
		c.Consented += delta
	case "enrolled":
		c.Enrolled += delta
	case "withdrawn":
		c.Withdrawn += delta
	}
}

func createCohort(s *state, args arguments) Outcome {
	if s.hasRow(args.buildKey("cohort", "cohort")) {
		return newError("duplicate_cohort")
	}
	return storeCohort(s, args, cohortRow{Capacity: args.getInteger("capacity"), Open: true})
}

func recordConsent(s *state, args arguments) Outcome {
	cohort, errorCode := loadOpenCohort(s, args)
	if errorCode != "" {
		return newError(errorCode)
	}
	previous, next := loadSubject(s, args), subjectRow{Status: "consented", Until: args.getInteger("until")}
	if previous.Status == "enrolled" {
		next.Status = "enrolled"
	}
	return storeSubject(s, args, cohort, previous, next)
}

func enrollSubject(s *state, args arguments) Outcome {
	cohort, errorCode := loadOpenCohort(s, args)
	subject := loadSubject(s, args)
	switch {
	case errorCode != "":
		return newError(errorCode)
	case !subject.hasConsent():
		return newError("no_consent")
	case subject.Status == "enrolled":
		return newError("already_enrolled")
	case args.getInteger("day") > subject.Until:
		return newError("consent_expired")
	case cohort.Enrolled >= cohort.Capacity:
		return newError("cohort_full")
	}
	return storeSubject(s, args, cohort, subject, subjectRow{Status: "enrolled", Until: subject.Until})
}

func withdrawSubject(s *state, args arguments) Outcome {
	cohort, found := getRow[cohortRow](s, args.buildKey("cohort", "cohort"))
	subject := loadSubject(s, args)
	switch {
	case !found:
		return newError("not_found")
	case !subject.hasConsent():
		return newError("no_consent")
	}
	return storeSubject(s, args, cohort, subject, subjectRow{Status: "withdrawn", Until: subject.Until})
}

func closeCohort(s *state, args arguments) Outcome {
	cohort, errorCode := loadOpenCohort(s, args)
	if errorCode != "" {
		return newError(errorCode)
	}
	cohort.Open = false
	return storeCohort(s, args, cohort)
}
