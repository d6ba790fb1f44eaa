package sdk

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func decodeAs[Value any](encoded, constraint string, strict bool) (value Value, ok bool) {
	s := compileSchema(reflect.TypeFor[Value](), constraint, 0)
	if strict {
		ok = s.decodeArguments([]byte(encoded), unsafe.Pointer(&value))
	} else {
		ok = s.decodeStored([]byte(encoded), unsafe.Pointer(&value)).fits
	}
	return value, ok
}

func encodeAs[Value any](value Value) string {
	return string(compileSchema(reflect.TypeFor[Value](), "", 0).appendValue(nil, unsafe.Pointer(&value), enforceConstraints))
}

func checkArguments[Value any](t *testing.T, constraint string, accepted, rejected []string) {
	for index, encoded := range append(accepted, rejected...) {
		_, ok := decodeAs[Value](encoded, constraint, true)
		require.Equal(t, index < len(accepted), ok, "%.80q", encoded)
	}
}

type pair struct {
	A int64 `sdk:"a" json:"a"`
	B bool  `sdk:"b" json:"b"`
}

func TestArgumentsAreStrict(t *testing.T) {
	quote := func(text string, count int) string { return `"` + strings.Repeat(text, count) + `"` }
	checkArguments[int64](t, "", []string{"0", "-0", " 9007199254740991\r\n", "-9007199254740991"},
		[]string{"", "-", "01", "+1", "1.0", "1e3", `"7"`, "true", "null", "9007199254740992", "-9007199254740992", "18446744073709551617"})
	checkArguments[int64](t, "nat", []string{"0"}, []string{"-1"})
	checkArguments[[]int64](t, "pos", []string{"[]", "[ 1 , 2 ]"}, []string{"[0]", "[1,]", "[,1]", "[1 2]", "[1", "null"})
	checkArguments[string](t, "id", []string{`"Az09._-"`, quote(`\u0061`, 64)}, []string{`""`, `"a/b"`, `"a:b"`, `"a b"`, `"a\n"`, `"é"`, quote("a", 65)})
	checkArguments[string](t, "path", []string{quote("/:", 64)}, []string{`""`, `"a+"`, quote("a", 129)})
	checkArguments[string](t, "", []string{`""`, `"\u0000\ud83d\ude00\ufffd\/"`, quote("é", MaxTextBytes/2)},
		[]string{`"`, `"\`, `"\ud83d"`, `"\ude00\ud83d"`, `"\u+123"`, `"\a"`, "\"\n\"", "\"\xff\"", quote("é", MaxTextBytes/2+1)})
	checkArguments[int64](t, "int64", []string{"-9223372036854775808", "9223372036854775807"}, []string{"9223372036854775808"})
	checkArguments[[]byte](t, "", []string{`""`, `"/w=="`}, []string{`"/w"`, `"/x=="`, `"_w=="`, `"/w\n=="`, "[255]", "null"})
	checkArguments[[2]byte](t, "", []string{`"/wA="`}, []string{`"/w=="`, `"/wAA"`})
	checkArguments[*Scalar](t, "", []string{"null", "1", `"1"`}, []string{"true", "1.5", "{}"})
	checkArguments[pair](t, "", []string{`{"a":1,"b":true}`, ` { "b" : false , "\u0061" : 1 } `}, []string{
		`{"a":1}`, `{"A":1,"b":true}`, `{"a":1,"a":1}`, `{"a":1,"b":true,"c":1}`, `{"a":1,"b":true,}`, `{"a":1"b":true}`, `{"a":1,"b":true}{}`, "[]", "null",
	})
}

func TestStoredValueMayHaveOtherFields(t *testing.T) {
	value, ok := decodeAs[pair](`{"removed":{"x":["},\"",1]},"a":9223372036854775807,"last":null}`, "", false)
	require.True(t, ok)
	require.Equal(t, pair{A: 1<<63 - 1}, value)
}

type document struct {
	Text   string  `sdk:"text" json:"text"`
	Number int64   `sdk:"number" json:"number"`
	Pairs  []*pair `sdk:"pairs" json:"pairs"`
}

func TestEncodingRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		original := rapid.Make[document]().Draw(t, "document")
		original.Pairs = append(original.Pairs, nil)
		decoded, ok := decodeAs[document](encodeAs(original), "", false)
		require.True(t, ok)
		require.Equal(t, original, decoded)
		var reference document
		require.NoError(t, json.Unmarshal([]byte(encodeAs(original)), &reference))
		require.Equal(t, original, reference)
	})
}

func FuzzDecodingMatchesStandardLibrary(f *testing.F) {
	f.Add(`{"text":"a long \t\u00e9\ud83d\ude00 é","number":-12,"pairs":[null,{"b":true,"a":0}]}`)
	f.Fuzz(func(t *testing.T, encoded string) {
		lenient, _ := decodeAs[document](encoded, "", false)
		if decoded, ok := decodeAs[document](encoded, "", true); ok {
			var reference document
			require.NoError(t, json.Unmarshal([]byte(encoded), &reference))
			require.Equal(t, encodeAs(reference), encodeAs(decoded))
			require.Equal(t, decoded, lenient)
		}
	})
}
