package bulk

import (
	"fmt"
	"slices"

	"github.com/maren-ledger/maren/internal/frontend/idempotency"
)

// checkResumable refuses a file of which the selected run would repeat or skip a line.
func (r *Run) checkResumable() error {
	if r.summary.keylessCount == 0 {
		return nil
	}
	for _, earlier := range r.repeatedFiles {
		if err := r.checkEqualLines(earlier); err != nil {
			return err
		}
	}
	if r.config.StateDirectory != "" {
		return nil
	}
	return r.checkOtherRuns()
}

// checkOtherRuns refuses a file that adds the lines of another run's file to the selected run.
func (r *Run) checkOtherRuns() error {
	index := fileIndex(r.config.IndexDirectory)
	addedSamples := slices.Clone(r.summary.allSamples)
	var otherFiles []*indexEntry
	for _, earlier := range r.repeatedFiles {
		if earlier.RunID != r.record.ID {
			otherFiles = append(otherFiles, earlier)
			continue
		}
		samples, err := index.readSamples(earlier.fingerprint)
		if err != nil {
			return err
		}
		addedSamples = slices.DeleteFunc(addedSamples, newMembershipTest(samples))
	}
	for _, other := range otherFiles {
		samples, err := index.readSamples(other.fingerprint)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(addedSamples, newMembershipTest(samples)) {
			return fmt.Errorf("%w: --resume would continue the run in %s, but %s also repeats lines of %s from another run\n"+
				"remove those lines, or name that directory with --state to execute them again",
				ErrAmbiguousFile, r.stateDirectory, r.config.Path, other.Path)
		}
	}
	return nil
}

func newMembershipTest(ascending []uint64) func(sample uint64) bool {
	return func(sample uint64) bool {
		_, found := slices.BinarySearch(ascending, sample)
		return found
	}
}

// checkEqualLines refuses a file that has only some of an earlier file's equal lines, if the run has also sent
// only some. Equal lines are numbered from the start of a file, so unsent ones would count as executed.
func (r *Run) checkEqualLines(earlier *indexEntry) error {
	if earlier.RunID != r.record.ID || earlier.fingerprint.digest == r.summary.digest {
		return nil
	}
	earlierSamples, err := fileIndex(r.config.IndexDirectory).readSamples(earlier.fingerprint)
	if err != nil {
		return err
	}
	for e, err := range r.file.readEntries() {
		if err != nil {
			return err
		}
		if e.hasKey() || e.occurrence > 0 {
			continue
		}
		sample := computeSample(e.request.CallHash)
		ownCount := countOccurrences(r.summary.allSamples, sample)
		earlierCount := countOccurrences(earlierSamples, sample)
		if ownCount >= earlierCount {
			continue
		}
		isPartlySent, err := r.isPartlySent(e, earlierCount)
		if err != nil {
			return err
		}
		if isPartlySent {
			return fmt.Errorf("%w: from line=%d on, %s has %d of %d equal lines of %s, which its run has only partly sent\n"+
				"submit a file with all of them, with --resume",
				ErrAmbiguousFile, e.line, r.config.Path, ownCount, earlierCount, earlier.Path)
		}
	}
	return nil
}

// isPartlySent reports whether the run has sent some but not all of lineCount lines that equal e.
func (r *Run) isPartlySent(e entry, lineCount int) (bool, error) {
	sentCount := 0
	for occurrence := range uint32(lineCount) {
		e.occurrence = occurrence
		stored, err := r.executor.InspectRecord(e.buildRequest(r.record.ID))
		if err != nil {
			return false, err
		}
		if stored.State != idempotency.Unsigned {
			sentCount++
		}
	}
	return sentCount > 0 && sentCount < lineCount, nil
}

func countOccurrences(ascending []uint64, sample uint64) int {
	startIndex, _ := slices.BinarySearch(ascending, sample)
	endIndex := startIndex
	for endIndex < len(ascending) && ascending[endIndex] == sample {
		endIndex++
	}
	return endIndex - startIndex
}
