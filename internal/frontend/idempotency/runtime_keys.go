package idempotency

import (
	"encoding/json"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/verify"
)

// locateRecord returns the request's record, which may be empty. With IsKeyPerRuntime, the record of request.id
// belongs to the first runtime that has used the key, and each further runtime has its own.
func (t recordTable) locateRecord(request Request) (recordID, *pb.IdempotencyRecord, error) {
	first, err := t.readRecord(request.id)
	if err != nil || !request.IsKeyPerRuntime || request.CallHash.Equal(first.CallHash) {
		return request.id, first, err
	}
	runtime, err := decodeRuntime(first)
	if err != nil || runtime == "" && first.FirstAttemptUnixMs == 0 || runtime == request.Call.Runtime {
		return request.id, first, err
	}
	id := computeRecordID(runtimeKeyPrefix, request.Call.Runtime+"\x00"+request.Call.IdempotencyKey)
	record, err := t.readRecord(id)
	if err == nil && runtime == "" && record.CreationUnixMs == 0 {
		// An expired record of 50018ec names no runtime, so its first attempt may have been in any.
		mergeFirstAttempt(record, first)
	}
	return id, record, err
}

// decodeRuntime returns "" if the record names no runtime.
func decodeRuntime(record *pb.IdempotencyRecord) (string, error) {
	switch getState(record) {
	case Finished:
		var report verify.Report
		err := json.Unmarshal(record.Report, &report)
		return report.Runtime, err
	case Pending:
		var body pb.TransactionBody
		err := proto.Unmarshal(record.Transaction.Body, &body)
		return body.Runtime, err
	default:
		return record.Runtime, nil
	}
}
