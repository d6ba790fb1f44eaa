//go:build wasip1

// Command module is a runtime that stores any key and any JSON value. It uses the ABI directly, so that
// no type of the SDK narrows what the conformance tests can send.
package main

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"strconv"
)

//go:wasmimport maren_v1 read_input
func readInput(buffer *byte, capacity int32) int32

//go:wasmimport maren_v1 get
func getRow(key string, buffer *byte, capacity int32) int32

//go:wasmimport maren_v1 set
func setRow(key, value string)

//go:wasmimport maren_v1 emit
func emitEvent(name, data string)

//go:wasmimport maren_v1 set_result
func setResult(result string)

//go:wasmimport maren_v1 set_error
func setError(code string)

// methodOffset follows the transaction's ID, its account and the round's time.
const methodOffset = 72

var buffer [1 << 20]byte

type arguments struct {
	Key      string          `json:"key"`
	KeyBytes []byte          `json:"key_base64"`
	Value    json.RawMessage `json:"value"`
	Amount   int64           `json:"amount"`
	// From, unless nil, must equal the counter that "add" changes.
	From     *int64 `json:"from"`
	RowCount int    `json:"row_count"`
}

//go:wasmexport maren_execute
func executeTransaction() {
	input := buffer[methodOffset:readInput(&buffer[0], int32(len(buffer)))]
	methodEnd := 4 + binary.LittleEndian.Uint32(input)
	var args arguments
	if json.Unmarshal(input[methodEnd:], &args) != nil {
		setError("invalid_args")
		return
	}
	switch string(input[4:methodEnd]) {
	case "put":
		storeValue(args.Key+string(args.KeyBytes), args.Key, string(args.Value))
	case "add":
		addAmount(args)
	case "fill":
		fillRows(args)
	default:
		setError("unknown_method")
	}
}

// storeValue also returns the value, and emits it together with label, which must be ASCII.
func storeValue(key, label, value string) {
	setRow(key, value)
	emitEvent("stored", `{"key":`+strconv.Quote(label)+`,"value":`+value+`}`)
	setResult(`{"value":` + value + `}`)
}

func readCounter(key string) int64 {
	size := getRow(key, &buffer[0], int32(len(buffer)))
	counter, _ := strconv.ParseInt(string(buffer[:max(0, size)]), 10, 64) // An absent counter is 0.
	return counter
}

func addAmount(args arguments) {
	counter := readCounter(args.Key)
	if args.From != nil && *args.From != counter {
		setError("mismatch")
		return
	}
	storeValue(args.Key, args.Key, strconv.FormatInt(counter+args.Amount, 10))
}

// fillRows gives one new value to rows whose keys end in hashes.
func fillRows(args arguments) {
	counterKey := "generation/" + args.Key
	generation := strconv.FormatInt(readCounter(counterKey)+1, 10)
	for index := range args.RowCount {
		hash := sha256.Sum256([]byte(strconv.Itoa(index)))
		setRow(args.Key+string(hash[:]), generation)
	}
	storeValue(counterKey, args.Key, generation)
}

func main() {}
