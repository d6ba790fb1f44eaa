package idempotency

import (
	"encoding/json"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/client"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/verify"
)

// RecordSummary describes the record of one key.
type RecordSummary struct {
	State          State
	IsRejected     bool
	CreationUnixMs int64
}

func summarizeRecord(record *pb.IdempotencyRecord) (RecordSummary, error) {
	summary := RecordSummary{State: getState(record), CreationUnixMs: record.CreationUnixMs}
	if summary.State != Finished {
		return summary, nil
	}
	var report verify.Report
	err := json.Unmarshal(record.Report, &report)
	summary.IsRejected = report.Error != ""
	return summary, err
}

func (e *Executor) readRecord(request Request) (*pb.IdempotencyRecord, error) {
	e.closeMutex.RLock()
	defer e.closeMutex.RUnlock()
	if e.closed {
		return nil, client.ErrClosed
	}
	_, record, err := e.records.locateRecord(request)
	return record, err
}

// InspectRecord returns the zero summary if the request's key has no record.
func (e *Executor) InspectRecord(request Request) (RecordSummary, error) {
	record, err := e.readRecord(request)
	if err != nil {
		return RecordSummary{}, err
	}
	return summarizeRecord(record)
}

// HasVersion1Record reports whether request selects a record that format version 1 may have stored.
func (e *Executor) HasVersion1Record(request Request) (bool, error) {
	record, err := e.readRecord(request)
	if err != nil || record.CreationUnixMs == 0 {
		return false, err
	}
	// A call whose transaction has expired is signed again with a key window, in the same record.
	return record.KeyWindowMs == 0 || request.matches(record), nil
}

// VisitRecords passes every record to visit, except those of derived and timed keys. Like the methods below, it
// requires that no call is running.
func (e *Executor) VisitRecords(visit func(RecordSummary)) error {
	return e.records.visitRange([]byte{chosenKeyPrefix}, []byte{chosenKeyPrefix + 1}, func(_, value []byte) error {
		record := &pb.IdempotencyRecord{}
		if err := proto.Unmarshal(value, record); err != nil {
			return err
		}
		summary, err := summarizeRecord(record)
		if err != nil {
			return err
		}
		visit(summary)
		return nil
	})
}

// ConvertRecord gives request the record that format version 1 stored for the same call under
// oldKey, if there is one. WriteMetadata makes that durable.
func (e *Executor) ConvertRecord(oldKey string, request Request) error {
	record, err := e.records.readRecord(request.WithRecordKey(oldKey).id)
	if err != nil || !request.matches(record) {
		return err
	}
	record.CallHash = request.CallHash[:]
	return e.records.writeRecord(request.id, record)
}

// ImportRecord copies the record of the request's key from source, if that has the outcome or the newer transaction.
// The earlier first attempt counts in any case.
func (e *Executor) ImportRecord(source *Executor, request Request) error {
	id, own, err := e.records.locateRecord(request)
	if err != nil || getState(own) == Finished {
		return err
	}
	other, err := source.readRecord(request)
	if err != nil {
		return err
	}
	if getState(other) == Finished || other.CreationUnixMs > own.CreationUnixMs {
		mergeFirstAttempt(other, own)
		return e.records.writeRecord(id, other)
	}
	if !mergeFirstAttempt(own, other) {
		return nil
	}
	own.Runtime = request.Call.Runtime
	return e.records.writeRecord(id, own)
}

// mergeFirstAttempt gives target the earlier of the two first attempts, and reports whether that changes it.
func mergeFirstAttempt(target, source *pb.IdempotencyRecord) (isChanged bool) {
	isChanged = source.FirstAttemptUnixMs != 0 && (target.FirstAttemptUnixMs == 0 || source.FirstAttemptUnixMs < target.FirstAttemptUnixMs)
	if isChanged {
		target.FirstAttemptUnixMs = source.FirstAttemptUnixMs
	}
	return isChanged
}

// DeleteDerivedKeys deletes the records of all derived keys. WriteMetadata makes that durable.
func (e *Executor) DeleteDerivedKeys() error {
	return e.records.DeleteRange([]byte{derivedKeyPrefix}, []byte{derivedKeyPrefix + 1}, pebble.NoSync)
}

// ReadMetadata returns what WriteMetadata has stored, or nil.
func (e *Executor) ReadMetadata() ([]byte, error) { return e.records.readValue([]byte(metadataKey)) }

// WriteMetadata durably stores one value of the caller's beside the records.
func (e *Executor) WriteMetadata(value []byte) error {
	return e.records.Set([]byte(metadataKey), value, pebble.Sync)
}
