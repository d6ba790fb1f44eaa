package wasm

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/tetratelabs/wazero/api"

	"github.com/maren-ledger/maren/internal/execution/wasm/instrument"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/sdk"
)

// The outcomes of exhausted limits.
const (
	ErrOutOfFuel     sdk.Error = "out_of_fuel"
	ErrOutOfMemory   sdk.Error = "out_of_memory"
	ErrStackOverflow sdk.Error = "stack_overflow"
)

// Abort is the panic value with which an sdk.Host ends a transaction with an error code.
type Abort sdk.Error

func (a Abort) Error() string { return string(a) }

// instanceKey finds the calling Instance in a host function's context.
type instanceKey struct{}

// Instance executes one transaction at a time.
type Instance struct {
	ctx                context.Context
	module             api.Module
	execute            api.Function
	memory             memory
	fuel, stack, pages api.MutableGlobal
	valueBytes         api.MutableGlobal
	stateGlobals       []api.MutableGlobal
	snapshot           *snapshot
	system             virtualSystem
	// failure is the host failure that has left the memory unrestored.
	failure error

	// tx is nil during initialization.
	tx     *sdk.Transaction
	method string
	args   []byte
	// result and code hold the guest's latest answer.
	result []byte
	code   sdk.Error
}

// Result is a transaction's JSON result or error code, and the fuel that it used.
type Result struct {
	// JSON is valid until the next execution.
	JSON []byte
	Code sdk.Error
	Fuel int64
}

// Execute runs one transaction. An error is a host failure, which all later calls repeat.
func (i *Instance) Execute(engineVersion uint32, tx *sdk.Transaction, method string, args []byte) (Result, error) {
	if i.failure != nil {
		return Result{}, i.failure
	}
	i.tx, i.method, i.args, i.code = tx, method, args, sdk.ErrTrap
	i.valueBytes.Set(instrument.GetValueBytes(engineVersion))
	i.system.reset(tx.TimeUnixMs, tx.ID)
	code, err := i.callExport(i.execute)
	if i.failure = err; err != nil {
		return Result{}, err
	}
	result := Result{Code: cmp.Or(code, i.code), Fuel: i.GetUsedFuel()}
	if result.Code == "" {
		result.JSON = i.result
	}
	i.snapshot.restoreGlobals(i)
	resetFuel, err := i.snapshot.restoreMemory(i.memory)
	result.Fuel, i.failure = result.Fuel+resetFuel, err
	return result, err
}

// GetUsedFuel returns the fuel that the current or latest execution has used so far.
func (i *Instance) GetUsedFuel() int64 {
	return protocol.MaxTransactionFuel - max(0, int64(i.fuel.Get()))
}

// callExport returns the error code of a call that did not return normally.
func (i *Instance) callExport(function api.Function) (sdk.Error, error) {
	i.fuel.Set(protocol.MaxTransactionFuel)
	i.stack.Set(protocol.MaxWasmStackBytes)
	err := function.CallWithStack(i.ctx, nil)
	abort, isAbort := errors.AsType[Abort](err)
	switch {
	case isAbort:
		return sdk.Error(abort), nil
	case err != nil && !isTrap(err):
		return "", err
	case int64(i.fuel.Get()) < 0:
		return ErrOutOfFuel, nil
	case err == nil:
		return "", nil
	case int64(i.stack.Get()) < 0:
		return ErrStackOverflow, nil
	case i.pages.Get() > instrument.MaxPages:
		return ErrOutOfMemory, nil
	}
	return sdk.ErrTrap, nil
}

// isTrap recognizes the traps that the specification defines; wazero exports no type for them. Its
// own stack overflow depends on the machine, so that is a host failure.
func isTrap(err error) bool {
	reason, found := strings.CutPrefix(err.Error(), "wasm error: ")
	return found && !strings.HasPrefix(reason, "stack overflow")
}

func (i *Instance) chargeFuel(amount int) {
	remaining := int64(i.fuel.Get()) - int64(amount)
	i.fuel.Set(uint64(remaining))
	if remaining < 0 {
		panic(Abort(ErrOutOfFuel))
	}
}

// viewMemory returns guest memory for reading and charges for its size. Only the low 32 bits of a
// host function's i32 parameter are defined.
func (i *Instance) viewMemory(address, size uint64) []byte {
	address, size = uint64(uint32(address)), uint64(uint32(size))
	trapUnless(address+size <= protocol.MaxWasmMemoryBytes)
	i.chargeFuel(int(size) * byteFuel)
	return i.memory[instrument.GuestBase+address:][:size:size]
}

// writeMemory copies as much of parts as fits in a guest buffer, and returns their whole size.
func (i *Instance) writeMemory(address, capacity uint64, parts ...[]byte) (size uint64) {
	for _, part := range parts {
		size += uint64(len(part))
	}
	buffer := i.viewMemory(address, min(size, uint64(uint32(capacity))))
	i.memory.markDirty(int(uint32(address)), len(buffer))
	for _, part := range parts {
		buffer = buffer[copy(buffer, part):]
	}
	return size
}

func trapUnless(condition bool) {
	if !condition {
		panic(Abort(sdk.ErrTrap))
	}
}
