package instrument

import (
	"math"

	"github.com/maren-ledger/maren/protocol"
)

// Layout of the real memory, which has its maximum size from the start because no engine can
// shrink a memory after a transaction.
const (
	PageBytes = 65536
	// MaxPages bounds the memory size that the guest sees.
	MaxPages = protocol.MaxWasmMemoryBytes / PageBytes
	// GuestBase is the real address of the guest's address 0.
	GuestBase   = PageBytes
	MemoryBytes = GuestBase + protocol.MaxWasmMemoryBytes

	chunkShift = 10
	// ChunkBytes is the guest memory per byte of the dirty map, which starts at real address 0. If
	// byte i is 1, the guest may have written chunk i and the ChunkOverlapBytes after it.
	ChunkBytes        = 1 << chunkShift
	ChunkOverlapBytes = 256
	ChunkCount        = protocol.MaxWasmMemoryBytes / ChunkBytes

	// maxNearOffset is the largest static offset that a mark of the base address covers.
	maxNearOffset = ChunkOverlapBytes - 8
	// bulkFuelShift gives one unit of fuel for every 8 bytes of memory.copy and memory.fill.
	bulkFuelShift = 3
)

// Functions that replace instructions, relative to the guest's function count.
const (
	helperGrow uint32 = iota
	helperCopy
	helperFill
	helperCount
)

var helperTypes = []byte{
	typeFunction, 1, typeI32, 1, typeI32,
	typeFunction, 3, typeI32, typeI32, typeI32, 0,
	typeFunction, 3, typeI32, typeI32, typeI32, 0,
}

// storeTypes is indexed by a store's opcode minus opFirstStore.
var storeTypes = [...]byte{typeI32, typeI64, typeF32, typeF64, typeI32, typeI32, typeI64, typeI64, typeI64}

func (f *functionRewriter) rewriteMemoryInstruction(opcode byte) {
	switch opcode {
	case opMemorySize:
		f.input.expectByte("memory_index", 0)
		f.segment.emitIndexed(opGlobalGet, f.pages).emit(opI32WrapI64)
	case opMemoryGrow:
		f.input.expectByte("memory_index", 0)
		f.segment.emitIndexed(opCall, f.countFunctions()+helperGrow)
	case opPrefix:
		f.rewritePrefixed(byte(f.input.readBounded("prefixed opcode", math.MaxUint8)))
	default:
		f.rewriteAccess(opcode)
	}
}

func (f *functionRewriter) rewritePrefixed(opcode byte) {
	switch {
	case opcode <= opLastTruncSat:
		f.segment.emit(opPrefix, opcode)
	case opcode == opMemoryCopy:
		f.input.expectByte("memory_index", 0)
		f.input.expectByte("memory_index", 0)
		f.segment.emitIndexed(opCall, f.countFunctions()+helperCopy)
	case opcode == opMemoryFill:
		f.input.expectByte("memory_index", 0)
		f.segment.emitIndexed(opCall, f.countFunctions()+helperFill)
	default:
		rejectOpcode(opPrefix, opcode)
	}
}

// rewriteAccess relocates a load or store through its static offset, whose addition cannot wrap.
func (f *functionRewriter) rewriteAccess(opcode byte) {
	alignment := f.input.readBounded("alignment", 3)
	offset := min(f.input.readUint32(), MemoryBytes) // Any larger offset traps just the same.
	var access writer
	access.emitIndexed(opcode, alignment).emitUint32(GuestBase + offset)
	if opcode < opFirstStore {
		f.segment.emit(access...)
		return
	}
	// The mark follows the store, which has then proved that the address is in bounds.
	address, value := f.localCount+localAddress, f.getTemporary(storeTypes[opcode-opFirstStore])
	f.segment.emitIndexed(opLocalSet, value).emitIndexed(opLocalTee, address).emitIndexed(opLocalGet, value).emit(access...)
	f.segment.emitIndexed(opLocalGet, address)
	if offset > maxNearOffset {
		f.segment.emitConstant(opI32Const, offset).emit(opI32Add)
	}
	f.segment.emitMark()
}

// emitMark marks the chunk of the guest address on the stack.
func (w *writer) emitMark() {
	w.emit(opI32Const, chunkShift, opI32ShrU, opI32Const, 1, opI32Store8, 0, 0)
}

func (m *moduleRewriter) buildGrowHelper() (w writer) {
	w.emit(0).emitIndexed(opGlobalGet, m.pages).emit(opI32WrapI64)
	w.emitIndexed(opGlobalGet, m.pages).emit(opLocalGet, 0, opI64ExtendI32U, opI64Add).emitIndexed(opGlobalSet, m.pages)
	w.emitIndexed(opGlobalGet, m.pages).emitConstant(opI64Const, MaxPages).emit(opI64GtU).emitTrapIf()
	return *w.emit(opEnd)
}

func (m *moduleRewriter) buildBulkHelper(opcode byte) (w writer) {
	// For memory.fill, source is the byte value.
	const destination, source, size = 0, 1, 2
	// Operands below 2^31 cannot wrap around into the dirty map.
	w.emit(0, opLocalGet, destination, opLocalGet, size, opI32Or)
	if opcode == opMemoryCopy {
		w.emit(opLocalGet, source, opI32Or)
	}
	w.emit(opI32Const, 0, opI32LtS).emitTrapIf()

	w.emitIndexed(opGlobalGet, m.fuel).emit(opLocalGet, size, opI32Const, bulkFuelShift, opI32ShrU, opI64ExtendI32U, opI64Sub)
	m.emitFuelCheck(w.emitIndexed(opGlobalSet, m.fuel))

	w.emit(opLocalGet, destination).emitConstant(opI32Const, GuestBase).emit(opI32Add, opLocalGet, source)
	if opcode == opMemoryCopy {
		w.emitConstant(opI32Const, GuestBase).emit(opI32Add, opLocalGet, size, opPrefix, opMemoryCopy, 0, 0)
	} else {
		w.emit(opLocalGet, size, opPrefix, opMemoryFill, 0)
	}

	w.emit(opLocalGet, destination).emitMark()
	w.emit(opLocalGet, destination, opLocalGet, size, opI32Add).emitMark()
	w.emit(opLocalGet, size).emitConstant(opI32Const, ChunkBytes).emit(opI32GtU, opIf, typeEmpty)
	w.emit(opLocalGet, destination, opI32Const, chunkShift, opI32ShrU, opI32Const, 1)
	w.emit(opLocalGet, size, opI32Const, chunkShift, opI32ShrU, opI32Const, 1, opI32Add, opPrefix, opMemoryFill, 0)
	return *w.emit(opEnd, opEnd)
}
