package bulk

import (
	"crypto/rand"
	"fmt"
	"time"

	"github.com/maren-ledger/maren/internal/frontend/idempotency"
	"github.com/maren-ledger/maren/protocol"
)

// version1Comparison relates a file to a state directory of format version 1, which has no run record.
type version1Comparison struct {
	recordCount, pendingCount int
	newestCreationUnixMs      int64
	// orphanCount is the number of calls that may have succeeded, and that no line of the file matches.
	orphanCount int
	// unsentCount is the number of lines with neither an idempotency_key nor a record.
	unsentCount int
}

// convertVersion1 starts the first run of a directory, which gets the records of the file's lines.
func (s *selection) convertVersion1() error {
	comparison, err := s.compareWithVersion1()
	if err != nil {
		return err
	}
	if err := s.checkVersion1(comparison); err != nil {
		return err
	}
	// An interrupted conversion leaves derived records, but changes no record that this one reads.
	if err := s.state.executor.DeleteDerivedKeys(); err != nil {
		return err
	}
	s.record = &runRecord{ID: rand.Text()}
	s.state.runs = []*runRecord{s.record}
	return s.convertRecords()
}

// convertRecords gives the selected run the records of format version 1 for the lines that are new to it. One
// directory may have served several files, and a record can be found only with its line.
func (s *selection) convertRecords() error {
	acceptedHashes := s.overlaps.filterRun(s.record.ID).mergeHashes()
	return s.visitVersion1Keys(func(e entry, oldKey string) error {
		request := e.buildRequest(s.record.ID)
		if !e.hasKey() {
			stored, err := s.state.executor.InspectRecord(request)
			if err != nil || wasSigned(stored) || e.isAmong(acceptedHashes) {
				return err
			}
		}
		return s.state.executor.ConvertRecord(oldKey, request)
	})
}

func (r *Run) checkVersion1(c version1Comparison) error {
	isUnmodified := time.Unix(0, r.summary.version.ModificationUnixNs).UnixMilli() <= c.newestCreationUnixMs
	switch {
	case c.recordCount == 0 || len(r.summary.keylessHashes) == 0:
		return nil
	case c.orphanCount > 0 && c.unsentCount > 0 && !isUnmodified:
		// An unsent line may be an executed one, written in another way.
		return fmt.Errorf("%w: %s has format_version=1, which recognizes lines only as they were written, and %s lacks %d of its calls\n"+
			"to resume, submit the original file once with --resume, and edit it afterwards; or use:%s",
			ErrAmbiguousFile, r.state.path, r.config.Path, c.orphanCount, newRunAdvice)
	case r.config.Mode == Resume:
		return nil
	case c.orphanCount == 0 && (isUnmodified || c.pendingCount > 0):
		return nil
	}
	return refuseAmbiguousFile(fmt.Sprintf("%s may have been replaced since the run that %s records", r.config.Path, r.state.path))
}

func (r *Run) compareWithVersion1() (c version1Comparison, err error) {
	err = r.state.executor.VisitRecords(func(stored idempotency.RecordSummary) {
		c.recordCount++
		c.newestCreationUnixMs = max(c.newestCreationUnixMs, stored.CreationUnixMs)
		if stored.State == idempotency.Pending {
			c.pendingCount++
		}
		if !stored.IsRejected {
			c.orphanCount++
		}
	})
	if err != nil {
		return c, err
	}
	err = r.visitVersion1Keys(func(e entry, oldKey string) error {
		stored, err := r.state.executor.InspectRecord(e.request.WithRecordKey(oldKey))
		isSent := stored.State != idempotency.Unsigned
		isRepeatedKey := e.hasKey() && e.occurrence > 0
		if isSent && !stored.IsRejected && !isRepeatedKey {
			c.orphanCount--
		}
		if !isSent && !e.hasKey() {
			c.unsentCount++
		}
		return err
	})
	return c, err
}

// visitVersion1Keys passes each line to visit, with the key that format version 1 gave it.
func (r *Run) visitVersion1Keys(visit func(e entry, oldKey string) error) error {
	occurrences := map[protocol.Hash]uint32{}
	for e, err := range r.file.readEntries() {
		if err != nil {
			return err
		}
		oldKey := e.request.Call.IdempotencyKey
		if oldKey == "" {
			callHash := e.request.HashCallVersion1()
			oldKey = fmt.Sprintf("\x00%s%d", callHash[:], occurrences[callHash])
			occurrences[callHash]++
		}
		if err := visit(e, oldKey); err != nil {
			return err
		}
	}
	return nil
}
