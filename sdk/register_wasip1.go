package sdk

import (
	_ "time"        // time/tzdata calls this package without importing it.
	_ "time/tzdata" // A module has no files, so time.LoadLocation needs this copy of the zones.
	"unsafe"
)

// The guest's side of the ABI in docs/abi.md.

//go:wasmimport maren_v1 read_input
//go:noescape
func hostReadInput(buffer *byte, capacity int32) int32

//go:wasmimport maren_v1 get
//go:noescape
func hostGet(key string, buffer *byte, capacity int32) int32

//go:wasmimport maren_v1 seek
//go:noescape
func hostSeek(start string, prefixLength int32, buffer *byte, capacity int32) int32

//go:wasmimport maren_v1 set
//go:noescape
func hostSet(key, value string)

//go:wasmimport maren_v1 delete
//go:noescape
func hostDelete(key string)

//go:wasmimport maren_v1 has_role
//go:noescape
func hostHasRole(role string) bool

//go:wasmimport maren_v1 emit
//go:noescape
func hostEmit(name, data string)

//go:wasmimport maren_v1 set_result
//go:noescape
func hostSetResult(result string)

//go:wasmimport maren_v1 set_error
//go:noescape
func hostSetError(code string)

// bufferBytes holds the largest transaction or row. Only the bytes in use cost time.
const bufferBytes = 1<<20 + 1024

var (
	registered             Application
	transaction            Transaction
	inputBuffer, rowBuffer [bufferBytes]byte
	warmBytes              []byte
	warmPointers           []*byte
)

// Register makes the application the one that a WebAssembly module executes. Call it from init,
// because a module's main function never runs. In every build, it panics if two declarations conflict.
func Register(application Application) {
	checkDeclarations(listDeclarations())
	registered = application
	transaction = Transaction{Host: wasmHost{}, key: make([]byte, 0, 1024), value: make([]byte, 0, 2*MaxTextBytes)}
	for index := range transaction.replaceable.keys {
		transaction.replaceable.keys[index] = make([]byte, 0, maxPathBytes)
	}
	// Whatever Go's runtime sets up lazily, every transaction would set up again: a span for each
	// allocation size, and a larger stack.
	for size := 8; size <= 8192; size += max(8, size/128*8) {
		warmBytes, warmPointers = make([]byte, size), make([]*byte, size/8)
	}
	growStack(0)
}

// isExecuting is false during the module's initialization.
func isExecuting() bool { return transaction.TimeUnixMs != 0 }

//go:noinline
func growStack(index int) byte {
	var frame [16 << 10]byte
	frame[index]++
	return frame[0]
}

//go:wasmexport maren_execute
func executeTransaction() {
	if registered == nil {
		hostSetError("application_not_registered")
		return
	}
	input := inputBuffer[:hostReadInput(&inputBuffer[0], bufferBytes)]
	tx := &transaction
	tx.ID, tx.Account, tx.TimeUnixMs = [32]byte(input), [32]byte(input[32:]), *(*int64)(unsafe.Pointer(&input[64]))
	method, args := splitSized(input[72:])
	if result, code := registered.Execute(tx, viewString(method), args); code == "" {
		hostSetResult(viewString(result))
	} else {
		hostSetError(string(code))
	}
}

// describeSchema runs once, in the build, which stores its result in the module's custom section.
//
//go:wasmexport maren_describe
func describeSchema() { hostSetResult(viewString(EncodeSchema(listDeclarations()))) }

// splitSized splits data after a first part that has a 32-bit length prefix.
func splitSized(data []byte) (first, rest []byte) {
	end := 4 + *(*uint32)(unsafe.Pointer(&data[0]))
	return data[4:end], data[end:]
}

func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

type wasmHost struct{}

func (wasmHost) Get(key []byte) (value []byte, found bool) {
	size := hostGet(viewString(key), &rowBuffer[0], bufferBytes)
	return rowBuffer[:max(0, size)], size >= 0
}

func (wasmHost) Seek(start []byte, prefixLength int) (key, value []byte, found bool) {
	size := hostSeek(viewString(start), int32(prefixLength), &rowBuffer[0], bufferBytes)
	if size < 0 {
		return nil, nil, false
	}
	key, value = splitSized(rowBuffer[:size])
	return key, value, true
}

func (wasmHost) Set(key, value []byte)         { hostSet(viewString(key), viewString(value)) }
func (wasmHost) Delete(key []byte)             { hostDelete(viewString(key)) }
func (wasmHost) HasRole(role []byte) bool      { return hostHasRole(viewString(role)) }
func (wasmHost) Emit(name string, data []byte) { hostEmit(name, viewString(data)) }
