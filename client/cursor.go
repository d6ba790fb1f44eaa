package client

import (
	"fmt"
	"strings"
)

// Cursor is the position of the next event in a runtime. It is the same on every node. Its text form
// is "ROUND.INDEX.EVENT". The zero value is the start of round 1.
type Cursor struct {
	Round uint64
	// Index is a transaction's position in the round, and EventIndex an event's in that transaction.
	Index, EventIndex uint32
}

func (c Cursor) String() string { return fmt.Sprintf("%d.%d.%d", c.Round, c.Index, c.EventIndex) }

// MarshalText implements encoding.TextMarshaler.
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. It ignores surrounding whitespace.
func (c *Cursor) UnmarshalText(text []byte) error {
	var parsed Cursor
	trimmed := strings.TrimSpace(string(text))
	if _, err := fmt.Sscanf(trimmed, "%d.%d.%d", &parsed.Round, &parsed.Index, &parsed.EventIndex); err != nil || parsed.String() != trimmed {
		return fmt.Errorf("cursor=%.80q does not have the form ROUND.INDEX.EVENT, such as 1.0.0", text)
	}
	*c = parsed
	return nil
}
