// Package cohorts records consent and enrolment in research cohorts. No subject is enrolled without
// consent or beyond a cohort's capacity. docs/applications.md has the contract.
package cohorts

import (
	"slices"

	"github.com/maren-ledger/maren/sdk"
)

// Application is the cohorts runtime.
var Application = newVersion3()

// newVersion3 only adds a method.
func newVersion3() sdk.Application {
	application := NewVersion2()
	application["erase"] = sdk.NewMethod("eraser|eraser:{cohort}", eraseSubjects)
	return application
}

// NewVersion2 returns version 2 of the application, whose outcomes and writes must never change.
func NewVersion2() sdk.Application {
	return newApplication(version{
		investigator:   "investigator|investigator:{cohort}",
		registrar:      "registrar|registrar:{cohort}",
		emitConsent:    subjectConsented.Emit,
		emitEnrollment: subjectEnrolled.Emit,
	})
}

// version holds what differs between the versions of the application.
type version struct {
	investigator, registrar string
	emitConsent             func(*sdk.Transaction, consentChange)
	emitEnrollment          func(*sdk.Transaction, enrollmentChange)
}

func newApplication(v version) sdk.Application {
	return sdk.Application{
		"create":   sdk.NewMethod(v.investigator, createCohort),
		"consent":  sdk.NewMethod(v.registrar, v.recordConsent),
		"enroll":   sdk.NewMethod(v.investigator, v.enrollSubject),
		"withdraw": sdk.NewMethod(v.registrar, withdrawSubject),
		"close":    sdk.NewMethod(v.investigator, closeCohort),
	}
}

var (
	readableByStaff = sdk.ReadableBy("investigator", "investigator:{cohort}", "registrar", "registrar:{cohort}")

	cohorts  = sdk.NewTable[cohort]("cohort/", sdk.ReadableBy(sdk.AnyRole))
	subjects = sdk.NewTable[subject]("subject/", sdk.Key("{cohort}/{subject}"), readableByStaff)

	cohortCreated = sdk.NewEvent[createArgs]("cohort_created", sdk.ReadableBy(sdk.AnyRole))
	cohortClosed  = sdk.NewEvent[closeArgs]("cohort_closed", sdk.ReadableBy(sdk.AnyRole))
	// subject_changed also holds the further argument of the call that emits it.
	subjectChanged   = sdk.NewEvent[subjectChange]("subject_changed", readableByStaff)
	subjectConsented = sdk.NewEvent[consentChange]("subject_changed", readableByStaff)
	subjectEnrolled  = sdk.NewEvent[enrollmentChange]("subject_changed", readableByStaff)
)

// Schema lists the declarations of the latest version, for the builtin engine.
var Schema = slices.Concat(Version2Schema, []sdk.Declaration{erasedCounts, subjectsErased})

// Version2Schema lists the declarations above.
var Version2Schema = []sdk.Declaration{cohorts, subjects, cohortCreated, cohortClosed, subjectChanged}

const (
	statusConsented = "consented"
	statusEnrolled  = "enrolled"
	statusWithdrawn = "withdrawn"

	errNotFound sdk.Error = "not_found"
)

type cohort struct {
	Capacity  int64 `sdk:"capacity"`
	Open      bool  `sdk:"open"`
	Consented int64 `sdk:"consented"`
	Enrolled  int64 `sdk:"enrolled"`
	Withdrawn int64 `sdk:"withdrawn"`
}

type subject struct {
	Status string `sdk:"status"`
	Until  int64  `sdk:"until"`
}

type subjectChange struct {
	Cohort  string `sdk:"cohort"`
	Subject string `sdk:"subject"`
	Status  string `sdk:"status"`
}

type consentChange struct {
	Cohort  string `sdk:"cohort"`
	Subject string `sdk:"subject"`
	Status  string `sdk:"status"`
	Until   int64  `sdk:"until"`
}

type enrollmentChange struct {
	Cohort  string `sdk:"cohort"`
	Subject string `sdk:"subject"`
	Status  string `sdk:"status"`
	Day     int64  `sdk:"day"`
}

type counters struct {
	Consented int64 `sdk:"consented"`
	Enrolled  int64 `sdk:"enrolled"`
	Withdrawn int64 `sdk:"withdrawn"`
}

type createArgs struct {
	Cohort   string `sdk:"cohort,id"`
	Capacity int64  `sdk:"capacity,pos"`
}

func createCohort(tx *sdk.Transaction, args createArgs) (counters, error) {
	if cohorts.Has(tx, args.Cohort) {
		return counters{}, sdk.Error("duplicate_cohort")
	}
	cohortCreated.Emit(tx, args)
	return storeCohort(tx, args.Cohort, cohort{Capacity: args.Capacity, Open: true}), nil
}

type consentArgs struct {
	Cohort  string `sdk:"cohort,id"`
	Subject string `sdk:"subject,id"`
	Until   int64  `sdk:"until,nat"`
}

func (v version) recordConsent(tx *sdk.Transaction, args consentArgs) (counters, error) {
	record, err := loadOpenCohort(tx, args.Cohort)
	if err != nil {
		return counters{}, err
	}
	member, _ := subjects.Get(tx, args.Cohort+"/"+args.Subject)
	member.Until = args.Until
	status := statusConsented
	if member.Status == statusEnrolled {
		status = statusEnrolled
	}
	v.emitConsent(tx, consentChange{args.Cohort, args.Subject, status, args.Until})
	return changeSubject(tx, record, member, subjectChange{args.Cohort, args.Subject, status}), nil
}

type enrollArgs struct {
	Cohort  string `sdk:"cohort,id"`
	Subject string `sdk:"subject,id"`
	Day     int64  `sdk:"day,nat"`
}

func (v version) enrollSubject(tx *sdk.Transaction, args enrollArgs) (counters, error) {
	record, err := loadOpenCohort(tx, args.Cohort)
	if err != nil {
		return counters{}, err
	}
	member, err := loadConsentingSubject(tx, args.Cohort, args.Subject)
	switch {
	case err != nil:
		return counters{}, err
	case member.Status == statusEnrolled:
		return counters{}, sdk.Error("already_enrolled")
	case args.Day > member.Until:
		return counters{}, sdk.Error("consent_expired")
	case record.Enrolled >= record.Capacity:
		return counters{}, sdk.Error("cohort_full")
	}
	v.emitEnrollment(tx, enrollmentChange{args.Cohort, args.Subject, statusEnrolled, args.Day})
	return changeSubject(tx, record, member, subjectChange{args.Cohort, args.Subject, statusEnrolled}), nil
}

type withdrawArgs struct {
	Cohort  string `sdk:"cohort,id"`
	Subject string `sdk:"subject,id"`
}

func withdrawSubject(tx *sdk.Transaction, args withdrawArgs) (counters, error) {
	record, found := cohorts.Get(tx, args.Cohort)
	if !found {
		return counters{}, errNotFound
	}
	member, err := loadConsentingSubject(tx, args.Cohort, args.Subject)
	if err != nil {
		return counters{}, err
	}
	change := subjectChange{args.Cohort, args.Subject, statusWithdrawn}
	subjectChanged.Emit(tx, change)
	return changeSubject(tx, record, member, change), nil
}

type closeArgs struct {
	Cohort string `sdk:"cohort,id"`
}

func closeCohort(tx *sdk.Transaction, args closeArgs) (counters, error) {
	record, err := loadOpenCohort(tx, args.Cohort)
	if err != nil {
		return counters{}, err
	}
	record.Open = false
	cohortClosed.Emit(tx, args)
	return storeCohort(tx, args.Cohort, record), nil
}

func loadOpenCohort(tx *sdk.Transaction, cohortID string) (cohort, error) {
	record, found := cohorts.Get(tx, cohortID)
	switch {
	case !found:
		return record, errNotFound
	case !record.Open:
		return record, sdk.Error("closed")
	}
	return record, nil
}

func loadConsentingSubject(tx *sdk.Transaction, cohortID, subjectID string) (subject, error) {
	member, found := subjects.Get(tx, cohortID+"/"+subjectID)
	if !found || member.Status == statusWithdrawn {
		return member, sdk.Error("no_consent")
	}
	return member, nil
}

// changeSubject stores member with its new status and moves it between the cohort's counters.
func changeSubject(tx *sdk.Transaction, record cohort, member subject, change subjectChange) counters {
	record.adjustCounter(member.Status, -1)
	record.adjustCounter(change.Status, 1)
	subjects.Set(tx, change.Cohort+"/"+change.Subject, subject{change.Status, member.Until})
	return storeCohort(tx, change.Cohort, record)
}

func storeCohort(tx *sdk.Transaction, cohortID string, record cohort) counters {
	cohorts.Set(tx, cohortID, record)
	return counters{record.Consented, record.Enrolled, record.Withdrawn}
}

// adjustCounter ignores the empty status of a new subject.
func (c *cohort) adjustCounter(status string, delta int64) {
	switch status {
	case statusConsented:
		c.Consented += delta
	case statusEnrolled:
		c.Enrolled += delta
	case statusWithdrawn:
		c.Withdrawn += delta
	}
}
