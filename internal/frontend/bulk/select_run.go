package bulk

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/maren-ledger/maren/internal/frontend/idempotency"
)

// ErrAmbiguousFile reports a file that may either repeat an earlier submission or be a new one.
var ErrAmbiguousFile = errors.New("nothing was sent")

const (
	resumeAdvice = "\n  --resume  continues the earlier run: lines that it has executed do not execute again"
	newRunAdvice = "\n  --new     starts a new run: every line executes, also one that equals an earlier line"
)

func refuseAmbiguousFile(reason string) error {
	return fmt.Errorf("%w: %s\nrun the command again with one of these flags:%s%s", ErrAmbiguousFile, reason, resumeAdvice, newRunAdvice)
}

// selectRun opens the state of the file's run, and stores the run's record.
func (r *Run) selectRun() error {
	if err := r.selectState(cmp.Or(r.config.StateDirectory, r.config.Path+".state")); err != nil {
		return err
	}
	if r.config.Mode == StartNew {
		return r.startNewRun()
	}
	if r.isFileUnchanged() {
		return nil
	}
	if earlier := r.selectEarlierFile(); earlier != nil && earlier.RunID != r.record.ID {
		return r.resumeOtherRun(earlier)
	}
	return r.adoptChangedFile()
}

// selectEarlierFile prefers a file with exactly the same calls, then one of the state directory's run, and
// then the newest. It returns nil if there is none.
func (r *Run) selectEarlierFile() *indexEntry {
	var ofOwnRun, newest *indexEntry
	for _, file := range r.repeatedFiles {
		switch {
		case file.StateDirectory == r.stateDirectory && r.record.ID == "" && r.config.Mode == Detect:
			// Deleting a file's state directory asks for a new run.
		case file.fingerprint.digest == r.summary.digest:
			return file
		case file.RunID == r.record.ID:
			ofOwnRun = file
		case newest == nil || file.Time.After(newest.Time):
			newest = file
		}
	}
	return cmp.Or(ofOwnRun, newest)
}

func (r *Run) startNewRun() error {
	// Otherwise, repeating an interrupted command would execute its lines twice.
	if r.isFileUnchanged() && r.record.IsStartedNew {
		return fmt.Errorf("%w: --new has already started a run for this version of %s\n"+
			"run the command without --new to finish that run, or delete %s to execute the file once more",
			ErrAmbiguousFile, r.config.Path, r.stateDirectory)
	}
	// The new ID is durable first, so that no crash leaves the old run without its records.
	if err := r.writeRecord(runRecord{ID: rand.Text(), IsStartedNew: true}); err != nil {
		return err
	}
	return r.executor.DeleteDerivedKeys()
}

// resumeOtherRun handles a file whose lines were submitted in another run than that of its state directory.
func (r *Run) resumeOtherRun(earlier *indexEntry) error {
	reason := fmt.Sprintf("%s repeats lines of %s, which was submitted at %s",
		r.config.Path, earlier.Path, earlier.Time.Format(time.RFC3339))
	if r.config.Mode == Detect && r.summary.keylessCount > 0 {
		return refuseAmbiguousFile(reason)
	}
	ownDirectory := r.stateDirectory
	if err := r.selectState(earlier.StateDirectory); err != nil {
		return err
	}
	switch {
	case r.record.ID == earlier.RunID:
	case r.summary.keylessCount > 0:
		return fmt.Errorf("%w: %s, but %s no longer holds that run\n"+
			"if the directory has moved, name it with --state; otherwise only this remains:%s",
			ErrAmbiguousFile, reason, earlier.StateDirectory, newRunAdvice)
	case r.executor == nil:
		// Every line has its own key, which the runtime recognizes without that directory.
		if err := r.selectState(ownDirectory); err != nil {
			return err
		}
	}
	return r.adoptChangedFile()
}

// adoptChangedFile adds the file to the run of the state directory, unless that needs the user's choice.
func (r *Run) adoptChangedFile() error {
	if r.executor == nil {
		if r.config.Mode == Resume && r.summary.keylessCount > 0 {
			return fmt.Errorf("%w: there is no run to resume, because %s does not exist\n"+
				"name the earlier run's directory with --state, or omit --resume", ErrAmbiguousFile, r.stateDirectory)
		}
		return r.continueRun()
	}
	if r.record.ID == "" {
		return r.convertVersion1()
	}
	if r.config.Mode == Resume {
		if err := r.checkResumable(); err != nil {
			return err
		}
		return r.continueRun()
	}
	line, err := r.findSubmittedLine()
	if err != nil {
		return err
	}
	if line > 0 {
		return refuseAmbiguousFile(fmt.Sprintf("%s has been written since it was last submitted, and line=%d equals a line of that run",
			r.config.Path, line))
	}
	return r.continueRun()
}

// findSubmittedLine returns the first line without an idempotency_key that the run has sent, or 0.
func (r *Run) findSubmittedLine() (int, error) {
	for e, err := range r.file.readEntries() {
		if err != nil {
			return 0, err
		}
		if e.hasKey() {
			continue
		}
		stored, err := r.executor.InspectRecord(e.buildRequest(r.record.ID))
		if err != nil || stored.State != idempotency.Unsigned {
			return e.line, err
		}
	}
	return 0, nil
}
