package wasm

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/protocol"
)

func FuzzJSONValidationMatchesStandardLibrary(f *testing.F) {
	for _, seed := range []string{
		` {"a" : [1, -0.5e+3, true, null, {}], "é\u00E9\n long text": "" } `, `01`, `1.`, `-`, `[1,]`, `{"a"}`, `{1:2}`, `1 2`, ``,
		`"\u12"`, `"\x"`, "\"12345678\x1f\"", "\"\xff\"", `"12345678`, `"\`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, actual := json.Valid(data) && utf8.Valid(data), isValidJSON(data)
		if mayBeTooDeep := bytes.Count(data, []byte("["))+bytes.Count(data, []byte("{")) > protocol.MaxJSONDepth; actual || !mayBeTooDeep {
			require.Equal(t, expected, actual)
		}
	})
}

func TestJSONDepthIsLimited(t *testing.T) {
	nest := func(depth int) []byte { return []byte(strings.Repeat("[", depth) + strings.Repeat("]", depth)) }
	require.True(t, isValidJSON(nest(protocol.MaxJSONDepth)))
	require.False(t, isValidJSON(nest(protocol.MaxJSONDepth+1)))
}
