//go:build typescript

package e2e

import (
	"encoding/base64"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/protocol"
)

const (
	roundTripPrefix = "round-trip/"
	// Each interface writes rowsPerWriter rows, lists all rows, and queries around keysPerReader of them.
	rowsPerWriter = 60
	keysPerReader = 20
)

var roundTripSeed = flag.Uint64("round-trip-seed", 1, "seed of the keys and values of TestInterfacesConform")

var (
	edgeTexts = []string{
		"", "\x00", "\n", "\r", " ", `"`, `\`, "%41", "+", "&", "#", "/", "..", "<", "\x7f", "ü", "u\u0308", "\u2028",
		"\ufeff", "\ufffd", "\ufffd41", "\uffff", "😀", "__proto__", "toJSON", "10", "9", "1e5",
	}
	invalidUTF8  = []string{"\x80", "\xc3", "\xed\xa0\x80", "\xef\xbf", "\xff", "\xff\xff"}
	edgeIntegers = []int64{0, -1, 1<<53 - 1, 1 << 53, 1<<53 + 1, -(1<<53 + 1), math.MaxInt64, math.MinInt64}
)

type rowGenerator struct{ *rand.Rand }

func chooseElement[Element any](g rowGenerator, elements []Element) Element {
	return elements[g.IntN(len(elements))]
}

func (g rowGenerator) generateText() string {
	var text strings.Builder
	for range 1 + g.IntN(3) {
		text.WriteString(chooseElement(g, []string{chooseElement(g, edgeTexts), string(g.Int32N(unicode.MaxRune))}))
	}
	return text.String()
}

// generateKeySuffix draws from few parts, so that some keys are prefixes of others.
func (g rowGenerator) generateKeySuffix() string {
	var suffix strings.Builder
	for range 1 + g.IntN(3) {
		randomByte := string([]byte{byte(g.Uint32())})
		suffix.WriteString(chooseElement(g, []string{g.generateText(), chooseElement(g, invalidUTF8), randomByte}))
	}
	return suffix.String()
}

func (g rowGenerator) generateValue(depth int) any {
	candidates := []any{
		nil, g.IntN(2) == 0, g.generateText(), chooseElement(g, edgeIntegers),
		int64(g.Uint64()), int64(g.Uint64()) >> g.IntN(64),
		json.Number(fmt.Sprintf("%d.%d1", g.IntN(10), g.Uint64()>>g.IntN(64))),
	}
	if depth == 0 || g.IntN(2) == 0 {
		return chooseElement(g, candidates)
	}
	array := []any{}
	object := map[string]any{}
	for range g.IntN(5) {
		array = append(array, g.generateValue(depth-1))
		object[g.generateText()] = g.generateValue(depth - 1)
	}
	return chooseElement(g, []any{array, object})
}

func canonicalize(t *testing.T, encoded []byte) string {
	t.Helper()
	canonical, err := protocol.CanonicalizeJSON(encoded)
	require.NoError(t, err, "%q", encoded)
	return string(canonical)
}

// roundTripModel holds what the runtime must return. Values are canonical JSON.
type roundTripModel struct {
	rows      map[string]string
	eventData []string
	// lastTransactionID is that of the latest write.
	lastTransactionID string
}

func (n *conformanceNetwork) checkRoundTrips(t *testing.T) {
	t.Logf("-round-trip-seed=%d", *roundTripSeed)
	generator := rowGenerator{rand.New(rand.NewPCG(*roundTripSeed, 0))}
	model := &roundTripModel{rows: map[string]string{}}
	cursor := n.requireSuccess(t, "go", request{Operation: "cursor"}).Cursor
	for _, writer := range interfaceNames {
		n.writeRows(t, writer, generator, model)
	}
	keys := slices.Sorted(maps.Keys(model.rows))
	for _, reader := range interfaceNames {
		// A client never reads a round below that of a receipt which it has verified.
		n.requireSuccess(t, reader, request{Operation: "fetch", TransactionID: model.lastTransactionID})
		n.checkListing(t, reader, model, roundTripPrefix, "")
		for range keysPerReader {
			key := chooseElement(generator, keys)
			value := n.requireSuccess(t, reader, request{Operation: "get", Key: protocol.FormatKey(key)}).Value
			require.Equal(t, model.rows[key], canonicalize(t, value), "reader=%s key=%q", reader, key)
			n.checkListing(t, reader, model, key[:min(len(key), len(roundTripPrefix)+1+generator.IntN(2))], "")
			n.checkListing(t, reader, model, roundTripPrefix, key)
		}
		var eventData []string
		for _, event := range n.requireSuccess(t, reader, request{Operation: "events", Cursor: cursor}).Events {
			eventData = append(eventData, canonicalize(t, event.Data))
		}
		require.Equal(t, model.eventData, eventData, "reader=%s", reader)
	}
}

func (n *conformanceNetwork) writeRows(t *testing.T, writer string, generator rowGenerator, model *roundTripModel) {
	values := []any{edgeIntegers, edgeTexts}
	for len(values) < rowsPerWriter {
		values = append(values, generator.generateValue(3))
	}
	var calls []callRequest
	var expectedResults []string
	for _, value := range values {
		encoded, err := json.Marshal(value)
		require.NoError(t, err)
		suffix := generator.generateKeySuffix()
		calls = append(calls, callRequest{Method: "put", Args: fmt.Appendf(nil, `{"key":%q,"key_base64":%q,"value":%s}`,
			roundTripPrefix, base64.StdEncoding.EncodeToString([]byte(suffix)), encoded)})
		canonical := canonicalize(t, encoded)
		model.rows[roundTripPrefix+suffix] = canonical
		model.eventData = append(model.eventData, fmt.Sprintf(`{"key":%q,"value":%s}`, roundTripPrefix, canonical))
		expectedResults = append(expectedResults, `{"value":`+canonical+`}`)
	}
	var results []string
	for _, outcome := range n.requireSuccess(t, writer, request{Operation: "sequence", Calls: calls}).Outcomes {
		results = append(results, canonicalize(t, outcome.Result))
		model.lastTransactionID = outcome.TransactionID
	}
	require.Equal(t, expectedResults, results, "writer=%s", writer)
}

// checkListing takes prefix and after as bytes.
func (n *conformanceNetwork) checkListing(t *testing.T, reader string, model *roundTripModel, prefix, after string) {
	var expected, listed [][2]string
	for _, key := range slices.Sorted(maps.Keys(model.rows)) {
		if strings.HasPrefix(key, prefix) && key > after {
			expected = append(expected, [2]string{protocol.FormatKey(key), model.rows[key]})
		}
	}
	query := request{Operation: "list", Prefix: protocol.FormatKey(prefix), After: protocol.FormatKey(after)}
	for _, entry := range n.requireSuccess(t, reader, query).Entries {
		listed = append(listed, [2]string{entry.Key, canonicalize(t, entry.Value)})
	}
	require.Equal(t, expected, listed, "reader=%s prefix=%q after=%q", reader, prefix, after)
}
