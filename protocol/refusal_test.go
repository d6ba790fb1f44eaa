package protocol_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/protocol"
)

func TestNodeTextCannotControlTerminal(t *testing.T) {
	require.Equal(t, "a?[2J?b", protocol.SanitizeText("a\x1b[2J\nb"))
	require.Len(t, protocol.SanitizeText(strings.Repeat("x", 1<<20)), 512)
}
