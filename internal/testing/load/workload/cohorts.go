package workload

import (
	"fmt"
	"iter"

	"github.com/maren-ledger/maren/internal/testing/load/trace"
)

// studyCount is the number of cohorts that stay open throughout a trace.
const studyCount = 100

var cohorts = application{
	adminRoles:      []string{"admin"},
	listMemberRoles: func(string) []string { return []string{"investigator", "registrar"} },
	tablePrefixes:   []string{"cohort/", "subject/"},
	generateSetup:   (*runtime).generateStudies,
	drawLifeCycle:   (*runtime).drawCohortsLifeCycle,
	listCoverage:    (*runtime).listCohortsCoverage,
	getPreloaded:    (*runtime).getPreloadedSubject,
	newProbe: func(r *runtime, account string) (trace.Request, string) {
		cohort := r.allocateID("pilot-")
		return newCohortCreation(account, cohort, 1), "investigator:" + cohort
	},
}

func formatStudy(index int) string { return fmt.Sprintf("study-%03d", index) }

// newCohortCreation takes the capacity as a number or as JSON text.
func newCohortCreation(account, cohort string, capacity any) trace.Request {
	return newCall(account, "create", `{"cohort":%q,"capacity":%v}`, cohort, capacity)
}

// subject is a person in a cohort, and the member who acts for them.
type subject struct {
	member, cohort, id string
}

func (r *runtime) drawSubject(cohort string) subject {
	s := subject{member: r.drawMember(), cohort: cohort, id: r.allocateID("s")}
	r.recordKey("cohort", cohort)
	r.recordKey("subject", cohort, s.id)
	return s
}

func (s subject) newConsent(until int) trace.Request {
	return newCall(s.member, "consent", `{"cohort":%q,"subject":%q,"until":%d}`, s.cohort, s.id, until)
}

func (s subject) newEnrollment(day int) trace.Request {
	return newCall(s.member, "enroll", `{"cohort":%q,"subject":%q,"day":%d}`, s.cohort, s.id, day)
}

func (s subject) newWithdrawal() trace.Request {
	return newCall(s.member, "withdraw", `{"cohort":%q,"subject":%q}`, s.cohort, s.id)
}

func (r *runtime) generateStudies() iter.Seq[trace.Request] {
	return func(yield func(trace.Request) bool) {
		for index := range studyCount {
			if !yield(newCohortCreation(r.drawMember(), formatStudy(index), maxInteger)) {
				return
			}
		}
	}
}

func (r *runtime) drawCohortsLifeCycle() lifeCycle {
	s := r.drawSubject(formatStudy(r.drawZipf(studyCount)))
	stages := lifeCycle{{s.newConsent(today + r.random.IntN(730))}}
	if r.drawPercent(85) {
		stages = append(stages, stage{s.newEnrollment(today)})
	}
	if r.drawPercent(15) {
		stages = append(stages, stage{s.newWithdrawal()})
	}
	if r.drawPercent(10) {
		stages = append(stages, stage{s.newConsent(today + 730)})
	}
	return stages
}

func (r *runtime) listCohortsCoverage() []lifeCycle {
	cohort := r.allocateID("pilot-")
	first, second, absent := r.drawSubject(cohort), r.drawSubject(cohort), r.drawSubject(cohort)
	creation, closure := newCohortCreation(first.member, cohort, 1), newCall(first.member, "close", `{"cohort":%q}`, cohort)
	return []lifeCycle{{
		{
			creation,
			creation, // duplicate_cohort
			newCohortCreation(first.member, cohort, `"7"`), // invalid_args
			r.drawSubject("absent").newConsent(today),      // not_found
		},
		{first.newConsent(today), second.newConsent(today)},
		{first.newEnrollment(today)},
		{
			absent.newEnrollment(today),     // no_consent
			first.newEnrollment(today),      // already_enrolled
			second.newEnrollment(today + 1), // consent_expired
			second.newEnrollment(today),     // cohort_full
		},
		{
			closure,
			closure, // closed
			first.newWithdrawal(),
		},
	}}
}
