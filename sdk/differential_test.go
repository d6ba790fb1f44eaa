package sdk

import (
	"bytes"
	"encoding/json"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"unsafe"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/require"
)

type differentialLeaf struct {
	Flag   bool   `sdk:"f"`
	Number int64  `sdk:"12345"`
	Text   string `sdk:"1234"`
}

type differentialValue struct {
	Text     string              `sdk:"a_name_of_13b"`
	Number   int64               `sdk:"n"`
	Scalar   Scalar              `sdk:"a\"é"`
	Optional *Scalar             `sdk:"a_field_name_longer_than_three_words"`
	Leaves   []*differentialLeaf `sdk:"leaves"`
	Matrix   [][]int64           `sdk:"m"`
	Empty    struct{}            `sdk:"e"`
	Texts    []string            `sdk:"t"`
}

func fillRandomValue(random *rand.Rand, value reflect.Value) {
	switch value.Kind() {
	case reflect.Bool:
		value.SetBool(random.IntN(2) == 0)
	case reflect.Int64:
		value.SetInt([]int64{0, -1, 10, MaxInt, -MaxInt, random.Int64N(1000)}[random.IntN(6)])
		if random.IntN(40) == 0 {
			value.SetInt([]int64{math.MaxInt64, math.MinInt64, MaxInt + 1}[random.IntN(3)])
		}
	case reflect.String:
		parts, text := []string{"a", "abcdefg", "abcdefgh", `"`, `\`, "\x00", "\x1f", "\x7f", "é", "\u2028", "\ufffd", "😀", "/", " "}, ""
		for range random.IntN(6) {
			text += parts[random.IntN(len(parts))]
		}
		value.SetString(text)
	case reflect.Pointer:
		if random.IntN(3) > 0 {
			value.Set(reflect.New(value.Type().Elem()))
			fillRandomValue(random, value.Elem())
		}
	case reflect.Slice:
		for index := range random.IntN(3) {
			value.Set(reflect.Append(value, reflect.Zero(value.Type().Elem())))
			fillRandomValue(random, value.Index(index))
		}
	default:
		for _, field := range value.Fields() {
			fillRandomValue(random, field)
		}
	}
}

// convertToGeneric returns what encoding/json decodes from the value's JSON with UseNumber.
func convertToGeneric(value reflect.Value) any {
	if scalar, isScalar := reflect.TypeAssert[Scalar](value); isScalar && scalar.IsText {
		return scalar.Text
	} else if isScalar {
		value = reflect.ValueOf(scalar.Int)
	}
	switch value.Kind() {
	case reflect.Int64:
		return json.Number(strconv.FormatInt(value.Int(), 10))
	case reflect.Pointer:
		if value.IsNil() {
			return nil
		}
		return convertToGeneric(value.Elem())
	case reflect.Slice:
		elements := []any{}
		for index := range value.Len() {
			elements = append(elements, convertToGeneric(value.Index(index)))
		}
		return elements
	case reflect.Struct:
		fields := map[string]any{}
		for index := range value.NumField() {
			fields[value.Type().Field(index).Tag.Get("sdk")] = convertToGeneric(value.Field(index))
		}
		return fields
	}
	return value.Interface()
}

// matchStrictly applies the documented rules for arguments to a generic value, and normalizes -0.
func matchStrictly(generic any, goType reflect.Type) (normalized any, fits bool) {
	if goType.Kind() == reflect.Pointer && generic != nil {
		goType = goType.Elem()
	}
	isScalar := goType == reflect.TypeFor[Scalar]()
	switch typed := generic.(type) {
	case bool:
		return typed, goType.Kind() == reflect.Bool
	case string:
		return typed, isScalar || goType.Kind() == reflect.String
	case json.Number:
		number, err := typed.Int64()
		isInRange := err == nil && number >= -MaxInt && number <= MaxInt
		return json.Number(strconv.FormatInt(number, 10)), isInRange && (isScalar || goType.Kind() == reflect.Int64)
	case []any:
		fits = goType.Kind() == reflect.Slice
		for index := 0; fits && index < len(typed); index++ {
			typed[index], fits = matchStrictly(typed[index], goType.Elem())
		}
		return typed, fits
	case map[string]any:
		fits = goType.Kind() == reflect.Struct && !isScalar && len(typed) == goType.NumField()
		for index := 0; fits && index < goType.NumField(); index++ {
			name := goType.Field(index).Tag.Get("sdk")
			if _, fits = typed[name]; fits {
				typed[name], fits = matchStrictly(typed[name], goType.Field(index).Type)
			}
		}
		return typed, fits
	}
	return nil, goType.Kind() == reflect.Pointer
}

// decodeGeneric also refuses duplicate names, invalid UTF-8 and unpaired surrogates, as the SDK documents.
func decodeGeneric(encoded []byte) (generic any, isValid bool) {
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	isValid = json.Valid(encoded) && jsontext.Value(encoded).IsValid() && decoder.Decode(&generic) == nil
	return generic, isValid
}

var mutationTokens = append(
	strings.Fields(`" \ , : { } [ ] 0 - 9 .5 e1 null true \u0041 \ud83d \ude00 \u+041 \u00_1 \/ \b "n":1, 99999999999999999999`),
	" ", "\n", "\xff", "\xc0\x80", "\xed\xa0\x80", "\x00", "")

func mutateDocument(random *rand.Rand, encoded []byte) []byte {
	if random.IntN(20) == 0 {
		return encoded[:random.IntN(len(encoded))]
	}
	for range random.IntN(3) {
		start := random.IntN(len(encoded))
		end := min(len(encoded), start+random.IntN(3))
		encoded = slices.Concat(encoded[:start], []byte(mutationTokens[random.IntN(len(mutationTokens))]), encoded[end:])
	}
	return encoded
}

// checkDecoding requires that the codec accepts input exactly if the documented rules do, with the same value.
func checkDecoding(t *testing.T, codec *schema, input []byte) (isAccepted bool) {
	expected, isExpected := decodeGeneric(input)
	if isExpected {
		expected, isExpected = matchStrictly(expected, reflect.TypeFor[differentialValue]())
	}
	var arguments, stored differentialValue
	require.Equal(t, isExpected, codec.decodeArguments(input, unsafe.Pointer(&arguments)), "input=%q", input)
	isReadable := codec.decodeStored(input, unsafe.Pointer(&stored)).fits
	if isExpected {
		require.True(t, isReadable, "input=%q", input)
		require.Equal(t, arguments, stored, "input=%q", input)
		require.Equal(t, expected, convertToGeneric(reflect.ValueOf(arguments)), "input=%q", input)
	}
	return isExpected
}

func TestCodecAgreesWithEncodingJSON(t *testing.T) {
	const valueCount, mutationCount, guardByte = 2000, 10, 0xaa
	codec := compileSchema(reflect.TypeFor[differentialValue](), "", 0)
	random := rand.New(rand.NewPCG(7, 11))
	verdictCounts := map[bool]int{}
	for range valueCount {
		var value differentialValue
		fillRandomValue(random, reflect.ValueOf(&value).Elem())
		memory := bytes.Repeat([]byte{guardByte}, 512)
		capacity := random.IntN(400)
		encoded := codec.appendValue(memory[:0:capacity], unsafe.Pointer(&value), enforceConstraints)
		require.Equal(t, len(memory)-capacity, bytes.Count(memory[capacity:], []byte{guardByte}), "the encoder has overrun its buffer")
		generic, _ := decodeGeneric(encoded)
		require.Equal(t, convertToGeneric(reflect.ValueOf(value)), generic)
		indented, err := json.MarshalIndent(generic, "", " ")
		require.NoError(t, err)
		for range mutationCount {
			verdictCounts[checkDecoding(t, codec, mutateDocument(random, encoded))]++
			verdictCounts[checkDecoding(t, codec, mutateDocument(random, indented))]++
		}
	}
	require.Greater(t, min(verdictCounts[true], verdictCounts[false]), valueCount)
}
