package idempotency

import (
	"crypto/sha256"
	"fmt"

	"github.com/maren-ledger/maren/client"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Request is a call with the hashes that select and match its record.
type Request struct {
	Call client.Call
	// CallHash identifies the call and a caller-chosen key, however the arguments are written. It is
	// keyed with the account's secret.
	CallHash protocol.Hash
	// IsKeyPerRuntime makes a caller-chosen key independent of its uses in other runtimes, which otherwise conflict.
	IsKeyPerRuntime bool
	// NeedsReceipt sets Outcome.Finalized.
	NeedsReceipt bool

	id recordID
}

// NewRequest hashes a call. If that has no idempotency key, the caller must derive one.
func NewRequest(secret protocol.AccountSecret, call client.Call) (Request, error) {
	canonicalArgs, err := protocol.CanonicalizeJSON(call.Args)
	if err != nil {
		return Request{}, protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_MALFORMED, "args: %v", err)
	}
	keyHash, timeUnixMs := call.IdentifyKey(secret)
	id := computeRecordID(chosenKeyPrefix, call.IdempotencyKey)
	if !call.KeyTime.IsZero() {
		id = computeTimedRecordID(timeUnixMs, keyHash)
	}
	callHash := secret.HashCall(keyHash, call.Method, call.Target, canonicalArgs)
	return Request{Call: call, CallHash: callHash, id: id}, nil
}

// WithDerivedKey returns the request under a key that no caller has chosen. No other Executor may send that key.
// DeleteDerivedKeys deletes its record.
func (r Request) WithDerivedKey(key string) Request {
	r.Call.IdempotencyKey = key
	// The record holds the first attempt's time for as long as the key is in use.
	r.Call.IsKeyTransient = true
	r.id = computeRecordID(derivedKeyPrefix, key)
	return r
}

func (r Request) hasDerivedKey() bool { return r.id[0] == derivedKeyPrefix }

// WithRecordKey returns the request with the record of another key, under which format version 1 stored it.
func (r Request) WithRecordKey(key string) Request {
	r.id = computeRecordID(chosenKeyPrefix, key)
	return r
}

// WithSuccessorRecord returns the request with a record that only its own runtime uses.
func (r Request) WithSuccessorRecord() Request {
	r.id = computeRecordID(chosenKeyPrefix, fmt.Sprintf("\x00%s\x00%x", r.Call.Runtime, r.id))
	return r
}

// HashCallVersion1 returns the call hash of format version 1, which depends on how the arguments are written.
func (r Request) HashCallVersion1() protocol.Hash {
	return sha256.Sum256(fmt.Appendf(nil, "%x %x %x %s", r.Call.Runtime, r.Call.Method, r.Call.Target, []byte(r.Call.Args)))
}

func (r Request) matches(record *pb.IdempotencyRecord) bool {
	return r.CallHash.Equal(record.CallHash) || r.HashCallVersion1().Equal(record.CallHash)
}
