package wasm

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"

	"github.com/maren-ledger/maren/sdk"
)

const (
	abiModule  = "maren_v1"
	wasiModule = "wasi_snapshot_preview1"
	// absent is the i32 -1.
	absent = math.MaxUint32
)

// The fuel of host functions. It is part of the protocol.
const (
	callFuel = 500
	// byteFuel applies to every byte that enters or leaves the guest. It also bounds the rows that a
	// round can hold in memory.
	byteFuel = 16
	// getFuel and seekFuel cover a read from the node's store.
	getFuel   = 20_000
	seekFuel  = 20_000
	writeFuel = 10_000
)

// hostFunction is an import that a module may use.
type hostFunction struct {
	parameters []api.ValueType
	hasResult  bool
	fuel       int
	// call reads its parameters from stack and leaves its i32 result in stack[0].
	call func(i *Instance, stack []uint64)
}

func repeatI32(count int) []api.ValueType {
	return slices.Repeat([]api.ValueType{api.ValueTypeI32}, count)
}

var abiFunctions = map[string]hostFunction{
	"read_input": {repeatI32(2), true, 0, (*Instance).readInput},
	"get":        {repeatI32(4), true, getFuel, (*Instance).getRow},
	"seek":       {repeatI32(5), true, seekFuel, (*Instance).seekRow},
	"set":        {repeatI32(4), false, writeFuel, (*Instance).setRow},
	"delete":     {repeatI32(2), false, writeFuel, (*Instance).deleteRow},
	"has_role":   {repeatI32(2), true, getFuel, (*Instance).checkRole},
	"emit":       {repeatI32(4), false, writeFuel, (*Instance).emitEvent},
	"set_result": {repeatI32(2), false, 0, (*Instance).setResult},
	"set_error":  {repeatI32(2), false, 0, (*Instance).setError},

	"send":        {sendParameters, true, writeFuel, (*Instance).sendMessage},
	"read_origin": {repeatI32(2), true, 0, (*Instance).readOrigin},
}

func instantiateImports(runtime wazero.Runtime, imports []api.FunctionDefinition) error {
	builders := map[string]wazero.HostModuleBuilder{}
	for _, imported := range imports {
		module, name, _ := imported.Import()
		var function hostFunction
		switch module {
		case abiModule:
			function = abiFunctions[name]
		case wasiModule:
			function = findWASIFunction(name, imported.ParamTypes())
		}
		var results []api.ValueType
		if function.hasResult {
			results = repeatI32(1)
		}
		if function.call == nil || !hasSignature(imported, function.parameters, results) {
			return fmt.Errorf("import %.64q of module %.64q is unknown or has the wrong signature, expected a function of %s or %s", name, module, abiModule, wasiModule)
		}
		if builders[module] == nil {
			builders[module] = runtime.NewHostModuleBuilder(module)
		}
		builders[module].NewFunctionBuilder().WithGoFunction(function.bind(module == abiModule), function.parameters, results).Export(name)
	}
	for _, builder := range builders {
		if _, err := builder.Instantiate(context.Background()); err != nil {
			return err
		}
	}
	return nil
}

func (f hostFunction) bind(needsTransaction bool) api.GoFunc {
	return func(ctx context.Context, stack []uint64) {
		instance := ctx.Value(instanceKey{}).(*Instance)
		instance.chargeFuel(callFuel + f.fuel)
		trapUnless(instance.tx != nil || !needsTransaction)
		f.call(instance, stack)
	}
}

func encodeUint32(value int) []byte {
	return binary.LittleEndian.AppendUint32(make([]byte, 0, 4), uint32(value))
}

func encodeUint64(value uint64) []byte {
	return binary.LittleEndian.AppendUint64(make([]byte, 0, 8), value)
}

func (i *Instance) readInput(stack []uint64) {
	stack[0] = i.writeMemory(stack[0], stack[1],
		i.tx.ID[:], i.tx.Account[:], encodeUint64(uint64(i.tx.TimeUnixMs)), encodeUint32(len(i.method)), []byte(i.method), i.args)
}

func (i *Instance) getRow(stack []uint64) {
	value, found := i.tx.Host.Get(i.viewMemory(stack[0], stack[1]))
	stack[0] = i.writeRow(found, stack[2], stack[3], value)
}

func (i *Instance) seekRow(stack []uint64) {
	start, prefixLength := i.viewMemory(stack[0], stack[1]), int(uint32(stack[2]))
	trapUnless(prefixLength <= len(start))
	key, value, found := i.tx.Host.Seek(start, prefixLength)
	stack[0] = i.writeRow(found, stack[3], stack[4], encodeUint32(len(key)), key, value)
}

// writeRow also charges for the bytes that do not fit, which the host has read nevertheless.
func (i *Instance) writeRow(found bool, address, capacity uint64, parts ...[]byte) uint64 {
	if !found {
		return absent
	}
	size := i.writeMemory(address, capacity, parts...)
	i.chargeFuel(max(0, int(size)-int(uint32(capacity))) * byteFuel)
	return size
}

func (i *Instance) setRow(stack []uint64) {
	i.tx.Host.Set(i.viewMemory(stack[0], stack[1]), i.viewJSON(stack[2], stack[3]))
}

func (i *Instance) deleteRow(stack []uint64) { i.tx.Host.Delete(i.viewMemory(stack[0], stack[1])) }

func (i *Instance) checkRole(stack []uint64) {
	hasRole := i.tx.Host.HasRole(i.viewMemory(stack[0], stack[1]))
	if stack[0] = 0; hasRole {
		stack[0] = 1
	}
}

func (i *Instance) emitEvent(stack []uint64) {
	i.tx.Host.Emit(i.readName(stack[0], stack[1]), i.viewJSON(stack[2], stack[3]))
}

func (i *Instance) setResult(stack []uint64) {
	result := i.viewJSON(stack[0], stack[1])
	trapUnless(bytes.HasPrefix(result, []byte("{")))
	i.result, i.code = append(i.result[:0], result...), ""
}

func (i *Instance) setError(stack []uint64) { i.code = sdk.Error(i.readName(stack[0], stack[1])) }

// viewJSON lets every client rely on results, events and values being JSON.
func (i *Instance) viewJSON(address, size uint64) []byte {
	data := i.viewMemory(address, size)
	trapUnless(isValidJSON(data))
	return data
}

func (i *Instance) readName(address, size uint64) string {
	name := string(i.viewMemory(address, size))
	trapUnless(sdk.Error(name).IsValid())
	return name
}
