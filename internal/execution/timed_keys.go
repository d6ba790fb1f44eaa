package execution

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// timedKeyWindow is the row that describes the timed keys. See journal/engine-4-rows.md.
type timedKeyWindow struct {
	// StartUnixMs is the lowest time of a key that is not refused. It never decreases, so a larger key_window
	// admits no key whose row is deleted.
	StartUnixMs int64
	// GenerationsThroughUnixMs is the highest time of a key that an earlier engine version may have stored in a generation.
	GenerationsThroughUnixMs int64
}

func readTimedKeyWindow(state store.Reader) (window timedKeyWindow, found bool, err error) {
	value, found, err := state.Get([]byte{protocol.TimedKeySpace})
	if found {
		if _, err := binary.Decode(value, binary.BigEndian, &window); err != nil {
			return window, false, fmt.Errorf("decode the window of timed keys: %w", err)
		}
	}
	return window, found, err
}

// FindEngine4Time returns a time such that each round with a later one has run under engine version 4 or above. It returns
// math.MaxInt64 for a state without such a round.
func FindEngine4Time(state store.Reader) (unixMs int64, _ error) {
	window, found, err := readTimedKeyWindow(state)
	if !found {
		return math.MaxInt64, err
	}
	return window.GenerationsThroughUnixMs - protocol.MaxTransactionLifetime.Milliseconds(), nil
}

// advanceTimedKeyWindow returns the window in force for a round, and adds it and the expired buckets to writeLog.
func (r roundExecution) advanceTimedKeyWindow(parent *pb.RoundHeader, writeLog *pb.WriteLog) (window timedKeyWindow, _ error) {
	window, found, err := readTimedKeyWindow(r.state)
	if err != nil {
		return window, err
	}
	// The lower bound keeps a short key_window from refusing a transaction that was signed at its key's time.
	startUnixMs := max(0, r.input.TimeUnixMs-max(protocol.GetKeyWindow(r.descriptor), protocol.MaxTransactionLifetime).Milliseconds())
	if found {
		writeLog.DeletedPrefixes = append(writeLog.DeletedPrefixes, protocol.ListTimedKeyPrefixes(window.StartUnixMs, startUnixMs)...)
	} else if parent != nil || len(r.descriptor.InitialStateRoot) > 0 {
		// A key's time is at most its transaction's expiry, and so at most one lifetime after its round.
		window.GenerationsThroughUnixMs = r.input.TimeUnixMs + protocol.MaxTransactionLifetime.Milliseconds()
	}
	window.StartUnixMs = max(window.StartUnixMs, startUnixMs)
	value, err := binary.Append(nil, binary.BigEndian, window)
	writeLog.Writes = append(writeLog.Writes, &pb.Write{Key: []byte{protocol.TimedKeySpace}, Value: value})
	return window, err
}

// isTimed is false under earlier engine versions, which ignore the field.
func isTimed(engineVersion uint32, key *pb.IdempotencyKey) bool {
	return engineVersion >= 4 && key.GetIsTimed()
}

// isPermanent reports whether a new row of key is never deleted.
func isPermanent(engineVersion uint32, key *pb.IdempotencyKey) bool {
	return engineVersion >= 3 && !key.GetIsTransient() && !isTimed(engineVersion, key)
}
