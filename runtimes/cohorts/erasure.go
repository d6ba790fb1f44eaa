package cohorts

import "github.com/maren-ledger/maren/sdk"

// A subject's ID is the patient's data, and even its hash would confirm a guess. So a count is the only tombstone.
var (
	erasedCounts   = sdk.NewTable[int64]("erased/", sdk.ReadableBy(sdk.AnyRole))
	subjectsErased = sdk.NewEvent[erasure]("subjects_erased", readableByStaff)
)

type eraseArgs struct {
	Cohort   string   `sdk:"cohort,id"`
	Subjects []string `sdk:"subjects,id"`
}

type erasure struct {
	Cohort string `sdk:"cohort"`
	Count  int64  `sdk:"count"`
}

// maxErasedSubjects is also the limit of the claims application.
const maxErasedSubjects = 100

// eraseSubjects refuses an absent subject, so that a misspelled ID is not taken for an erased one.
func eraseSubjects(tx *sdk.Transaction, args eraseArgs) (counters, error) {
	if len(args.Subjects) > maxErasedSubjects {
		return counters{}, sdk.Error("too_many")
	}
	record, found := cohorts.Get(tx, args.Cohort)
	if !found {
		return counters{}, errNotFound
	}
	for _, subjectID := range args.Subjects {
		member, found := subjects.Get(tx, args.Cohort+"/"+subjectID)
		if !found {
			return counters{}, sdk.Error("no_subject")
		}
		record.adjustCounter(member.Status, -1)
		subjects.Delete(tx, args.Cohort+"/"+subjectID)
	}
	erasedCount, _ := erasedCounts.Get(tx, args.Cohort)
	erasedCounts.Set(tx, args.Cohort, erasedCount+int64(len(args.Subjects)))
	subjectsErased.Emit(tx, erasure{args.Cohort, int64(len(args.Subjects))})
	return storeCohort(tx, args.Cohort, record), nil
}
