package client

import (
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/maren-ledger/maren/protocol"
)

// StreamID identifies the events of one runtime of one network, and whether a stream includes all of them.
type StreamID [8]byte

// streamIDs are the IDs that a runtime's cursors can have. The first answer to an initial cursor selects
// one of the other two, which all later cursors keep.
type streamIDs struct {
	initial StreamID
	// A complete stream accepts only proofs, so it fails instead of omitting events once scopes apply to its account.
	// All cursors of release 50018ec have this ID.
	complete StreamID
	// A filtered stream accepts both forms, so a host that sends it a proof cannot make it depend on proofs.
	filtered StreamID
}

func computeStreamIDs(chain *protocol.Chain, runtime string) streamIDs {
	hash := chain.Hash(protocol.DomainEventStream, []byte(runtime))
	return streamIDs{complete: StreamID(hash[0:8]), initial: StreamID(hash[8:16]), filtered: StreamID(hash[16:24])}
}

func computeStreamID(chain *protocol.Chain, runtime string) StreamID {
	return computeStreamIDs(chain, runtime).complete
}

// selectStream returns cursor with the ID that it has after an answer.
func (s streamIDs) selectStream(cursor Cursor, isAttested bool) Cursor {
	if cursor.Stream == s.initial {
		cursor.Stream = s.complete
		if isAttested {
			cursor.Stream = s.filtered
		}
	}
	return cursor
}

// Cursor is the position of the next event in a runtime. It is the same on every node. Its text form
// is "ROUND.INDEX.EVENT.STREAM". The zero value is the start of the oldest round that a node holds.
type Cursor struct {
	Round uint64
	// Index is a transaction's position in the round, and EventIndex an event's in that transaction.
	Index, EventIndex uint32
	// Stream is set in every cursor that a Client returns. Only the zero value and "1.0.0", the start of
	// round 1, are valid without it, because any other position may stem from another runtime.
	Stream StreamID
}

func (c Cursor) String() string {
	position := fmt.Sprintf("%d.%d.%d", c.Round, c.Index, c.EventIndex)
	if c.Stream == (StreamID{}) {
		return position
	}
	return position + "." + hex.EncodeToString(c.Stream[:])
}

// MarshalText implements encoding.TextMarshaler.
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. It ignores surrounding whitespace and letter case.
func (c *Cursor) UnmarshalText(text []byte) error {
	var parsed Cursor
	var stream []byte
	normalized := strings.ToLower(strings.TrimSpace(string(text)))
	// The stream is optional, and the comparison below detects every other error.
	_, _ = fmt.Sscanf(normalized, "%d.%d.%d.%x", &parsed.Round, &parsed.Index, &parsed.EventIndex, &stream)
	copy(parsed.Stream[:], stream)
	if parsed.String() != normalized {
		return fmt.Errorf("cursor=%.80q does not have the form ROUND.INDEX.EVENT.STREAM or ROUND.INDEX.EVENT", text)
	}
	*c = parsed
	return nil
}
