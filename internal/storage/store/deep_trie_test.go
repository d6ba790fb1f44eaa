package store

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/knownbug"
	"github.com/maren-ledger/maren/protocol"
)

// Each branch above the deepest key has one row on its other side, so the pages above that key hold all rows.
func TestOpenBugWriteOfTheDeepestKeyLoadsEveryRowAboveIt(t *testing.T) {
	const maxPageBytes = 1 << 20
	deepestKey, value := string(make([]byte, protocol.MaxKeyBytes)), strings.Repeat("v", maxInlineValueBytes)
	state := model{deepestKey: ""}
	for keyBytes := range protocol.MaxKeyBytes {
		state[deepestKey[:keyBytes]] = value
		for shift := range 8 {
			state[string(append(make([]byte, keyBytes), 1<<shift))] = value
		}
	}
	s := openStore(t, Options{PageCacheBytes: 1})
	parent := commitLog(t, s, state.buildLog())
	require.NoError(t, s.Flush())
	log := model{deepestKey: "1"}.buildLog()
	child := applyLog(t, parent, log)
	requireState(t, state.applyLog(log), child)

	var violation error
	if pageBytes := child.GetPageByteCount() - parent.GetPageByteCount(); pageBytes > maxPageBytes {
		violation = fmt.Errorf("one write holds page_bytes=%d, expected at most %d", pageBytes, maxPageBytes)
	}
	knownbug.ExpectFailure(t, "deep-trie", "one write holds", violation)
}
