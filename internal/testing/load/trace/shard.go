package trace

import (
	"fmt"
	"strconv"
	"strings"
)

// Shard selects the runtimes whose index in the header is Index modulo Count. The zero value
// selects all. Runtimes are independent, so a shard's history can be checked without the others.
type Shard struct {
	Index, Count int
}

// Set parses the form "0/4".
func (s *Shard) Set(text string) error {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.Atoi(indexText)
	count, countErr := strconv.Atoi(countText)
	if indexErr != nil || countErr != nil || index < 0 || index >= count {
		return fmt.Errorf("shard=%.80q, expected INDEX/COUNT with 0 <= INDEX < COUNT", text)
	}
	*s = Shard{Index: index, Count: count}
	return nil
}

func (s Shard) String() string { return fmt.Sprintf("%d/%d", s.Index, max(1, s.Count)) }

// HasRuntime reports whether the shard includes the runtime at runtimeIndex.
func (s Shard) HasRuntime(runtimeIndex int) bool { return runtimeIndex%max(1, s.Count) == s.Index }
