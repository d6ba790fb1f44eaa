package client

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"github.com/maren-ledger/maren/protocol"
)

// ChangeCursor says which state a consumer of changes holds: the rows after Round, or during a snapshot the first of
// them. It is the same on every node. The zero value holds nothing, and so starts a snapshot.
//
// Its text form is "ROUND.HEADER.STREAM", and during a snapshot "ROUND.HEADER.STREAM.KEY". That of the zero value is empty.
type ChangeCursor struct {
	Round uint64
	// headerHash is the start of the hash of Round's header, or zero if that is unknown.
	headerHash [8]byte
	stream     StreamID
	// scope is the start of the hash of the account's key ranges, or zero if the stream has all rows.
	scope [8]byte
	// snapshotStart is the least key that the snapshot has not covered, or "" if it is complete.
	snapshotStart string
}

// GetChangeCursor returns the cursor of a consumer that already has the rows after round, for example from an export.
// The rows after round 0 are the runtime's initial state, which is empty unless it was imported or is a successor.
func (c *Client) GetChangeCursor(runtime string, round uint64) ChangeCursor {
	hash := c.chain.Hash(protocol.DomainChangeStream, []byte(runtime))
	return ChangeCursor{Round: round, stream: StreamID(hash[:])}
}

// IsComplete reports whether the consumer's rows equal the state after Round. It is false until a snapshot has ended.
func (c ChangeCursor) IsComplete() bool { return c != ChangeCursor{} && c.snapshotStart == "" }

// IsScoped reports whether the stream has only the rows of its account's scopes.
func (c ChangeCursor) IsScoped() bool { return c.scope != [8]byte{} }

// isFromAnswer is false for the zero value and for a result of GetChangeCursor, whose first answer decides the scope.
func (c ChangeCursor) isFromAnswer() bool { return c.headerHash != [8]byte{} }

// covers reports whether the consumer holds key, if that exists.
func (c ChangeCursor) covers(key string) bool { return c.snapshotStart == "" || key < c.snapshotStart }

// agreesWithHeader takes the hash of Round's header.
func (c ChangeCursor) agreesWithHeader(hash []byte) bool {
	return !c.isFromAnswer() || c.headerHash == [8]byte(hash)
}

func (c ChangeCursor) String() string {
	if c == (ChangeCursor{}) {
		return ""
	}
	stream := c.stream[:]
	if c.IsScoped() {
		stream = append(stream, c.scope[:]...)
	}
	return strings.TrimSuffix(fmt.Sprintf("%d.%x.%x.%x", c.Round, c.headerHash, stream, c.snapshotStart), ".")
}

// MarshalText implements encoding.TextMarshaler.
func (c ChangeCursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. It ignores surrounding whitespace and letter case.
func (c *ChangeCursor) UnmarshalText(text []byte) error {
	normalized := strings.ToLower(strings.TrimSpace(string(text)))
	var fields [4]string
	copy(fields[:], strings.SplitN(normalized, ".", len(fields)))
	// The comparison below detects every error.
	round, _ := strconv.ParseUint(fields[0], 10, 63)
	headerHash, _ := hex.DecodeString(fields[1])
	stream, _ := hex.DecodeString(fields[2])
	snapshotStart, _ := hex.DecodeString(fields[3])
	parsed := ChangeCursor{Round: round, snapshotStart: string(snapshotStart)}
	copy(parsed.headerHash[:], headerHash)
	copy(parsed.scope[:], stream[copy(parsed.stream[:], stream):])
	if parsed.String() != normalized || len(snapshotStart) > protocol.MaxKeyBytes {
		return fmt.Errorf("%w: cursor=%.80q does not have the form ROUND.HEADER.STREAM or ROUND.HEADER.STREAM.KEY", ErrInvalidCursor, text)
	}
	*c = parsed
	return nil
}
