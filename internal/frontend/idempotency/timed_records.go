package idempotency

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// The record of a timed key only saves a request to the runtime, which replays the key within its window and refuses
// it afterwards. So no deletion can make a call execute twice.

func encodeTimedPrefix(timeUnixMs int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{timedKeyPrefix}, uint64(max(timeUnixMs, 0)))
}

// computeTimedRecordID takes the key's hash, which covers its runtime.
func computeTimedRecordID(timeUnixMs int64, keyHash protocol.Hash) recordID {
	return recordID(append(encodeTimedPrefix(timeUnixMs), keyHash[:]...))
}

var errWindowOpen = errors.New("the key window has not ended")

// ForgetTimedKeys deletes the records of the timed keys whose window has ended before now, or whose time is over
// maxAge ago. It stops at the first other key. isRetained may keep a record by its call hash. Calls must not overlap,
// with each other or with Close.
func (e *Executor) ForgetTimedKeys(ctx context.Context, now time.Time, maxAge time.Duration, isRetained func(callHash []byte) bool) error {
	e.outcomes.drainQueue()
	err := e.records.visitRange(encodeTimedPrefix(0), encodeTimedPrefix(now.UnixMilli()), func(key, value []byte) error {
		record := &pb.IdempotencyRecord{}
		if err := errors.Join(ctx.Err(), proto.Unmarshal(value, record)); err != nil {
			return err
		}
		window := max(time.Duration(record.KeyWindowMs)*time.Millisecond, protocol.MaxTransactionLifetime)
		if keyTime := time.UnixMilli(int64(binary.BigEndian.Uint64(key[1:]))); now.Sub(keyTime) <= min(window, maxAge) {
			return errWindowOpen
		}
		release, _ := e.lockRecord(recordID(key))
		if release == nil {
			return nil
		}
		defer release()
		if isRetained(record.CallHash) {
			return nil
		}
		return e.records.Delete(key, pebble.NoSync)
	})
	if errors.Is(err, errWindowOpen) {
		return nil
	}
	return err
}
