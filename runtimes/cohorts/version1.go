package cohorts

import "github.com/maren-ledger/maren/sdk"

// NewVersion1 returns version 1 of the application, whose outcomes and writes must never change. It has
// no roles for one cohort, and its events lack until and day.
func NewVersion1() sdk.Application {
	return newApplication(version{
		investigator: "investigator",
		registrar:    "registrar",
		emitConsent: func(tx *sdk.Transaction, change consentChange) {
			subjectChanged.Emit(tx, subjectChange{change.Cohort, change.Subject, change.Status})
		},
		emitEnrollment: func(tx *sdk.Transaction, change enrollmentChange) {
			subjectChanged.Emit(tx, subjectChange{change.Cohort, change.Subject, change.Status})
		},
	})
}
