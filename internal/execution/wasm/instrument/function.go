package instrument

import (
	"bytes"
	"encoding/binary"

	"github.com/maren-ledger/maren/protocol"
)

// Locals added to every function, relative to the guest's local count. The first four are
// temporaries, indexed by typeI32 minus their type.
const (
	localAddress = iota + 4
	// localStack holds the stack bytes that remain for callees.
	localStack
	// localDivisor exists only with expandsRemainders.
	localDivisor
)

func listAddedLocalTypes() []byte {
	types := []byte{typeI32, typeI64, typeF32, typeF64, typeI32, typeI64}
	if expandsRemainders {
		return append(types, typeI64)
	}
	return types
}

// A function's estimated frame. A compiler may spill any intermediate value, so instructions count.
const frameBaseBytes, frameLocalBytes, frameInstructionBytes = 128, 16, 4

// GetValueBytes returns what a frame grows by for each parameter and result of a call with several
// results, or of a block with a type index. Engine version 1 omits them, so that such a function can reach
// the compiler's own stack limit, which is a host failure.
func GetValueBytes(engineVersion uint32) uint64 {
	if engineVersion == 1 {
		return 0
	}
	return frameLocalBytes
}

// functionRewriter instruments one function in a single pass.
//
// Fuel is charged in advance for a segment: code that control enters only at its start. An early
// exit is not refunded. Only loops and functions that call others check the balance, which bounds
// the instructions between two checks.
type functionRewriter struct {
	*moduleRewriter
	input      reader
	localCount uint32
	// output holds the finished segments.
	output, segment  writer
	segmentFuel      uint32
	segmentIndex     int
	instructionCount uint32
	// valueCount counts the values that GetValueBytes describes.
	valueCount uint32
	hasCalls   bool
	blocks     []block
	// operands is updated only with replacesFloatCode.
	operands operandStack
}

type block struct {
	opcode byte
	// segmentIndex is that of the segment in which the block opened.
	segmentIndex int
}

func (m *moduleRewriter) rewriteBody(input reader, parameters []byte) (body writer) {
	f := &functionRewriter{moduleRewriter: m, input: input, localCount: uint32(len(parameters)), blocks: []block{{opcode: opBlock}}}
	f.operands = operandStack{module: m, localTypes: bytes.Clone(parameters), frames: []operandFrame{{}}}
	groupCount, addedLocalTypes := f.input.readCount(), listAddedLocalTypes()
	body.emitUint32(groupCount + uint32(len(addedLocalTypes)))
	for range groupCount {
		count := f.input.readBounded("local_count", protocol.MaxWasmLocals-int(f.localCount))
		valueType := f.input.readValueType()
		body.emitUint32(count).emit(valueType)
		f.operands.localTypes = append(f.operands.localTypes, bytes.Repeat([]byte{valueType}, int(count))...)
		f.localCount += count
	}
	for _, valueType := range addedLocalTypes {
		body.emit(1, valueType)
	}
	for len(f.blocks) > 0 {
		start := f.input
		if f.rewriteInstruction(); f.replacesFloatCode {
			f.operands.applyInstruction(start)
		}
	}
	if len(f.input) > 0 {
		rejectf("%d bytes follow the function's end", len(f.input))
	}
	if f.hasCalls {
		frameBytes := frameBaseBytes + frameLocalBytes*f.localCount + frameInstructionBytes*f.instructionCount
		body.emitIndexed(opGlobalGet, f.stack).emitConstant(opI64Const, frameBytes).emit(opI64Sub)
		if f.valueCount > 0 {
			body.emitIndexed(opGlobalGet, f.valueBytes).emitConstant(opI64Const, f.valueCount).emit(opI64Mul, opI64Sub)
		}
		body.emitIndexed(opLocalTee, f.localCount+localStack)
		body.emitIndexed(opGlobalGet, f.fuel).emit(opI64Or, opI64Const, 0, opI64LtS, opIf, typeEmpty)
		f.emitStackUpdate(&body).emit(opUnreachable, opEnd)
	}
	return *body.emit(f.output...)
}

// emitStackUpdate precedes every call, so a return has nothing to restore.
func (f *functionRewriter) emitStackUpdate(w *writer) *writer {
	return w.emitIndexed(opLocalGet, f.localCount+localStack).emitIndexed(opGlobalSet, f.stack)
}

func (m *moduleRewriter) emitFuelCheck(w *writer) {
	w.emitIndexed(opGlobalGet, m.fuel).emit(opI64Const, 0, opI64LtS).emitTrapIf()
}

func (f *functionRewriter) finishSegment() {
	if f.segmentFuel > 0 {
		f.output.emitIndexed(opGlobalGet, f.fuel).emitConstant(opI64Const, f.segmentFuel).emit(opI64Sub).emitIndexed(opGlobalSet, f.fuel)
	}
	f.output.emit(f.segment...)
	f.instructionCount += f.segmentFuel
	f.segment, f.segmentFuel = f.segment[:0], 0
	f.segmentIndex++
}

func (f *functionRewriter) rewriteInstruction() {
	start := f.input
	opcode := f.input.readByte()
	if opcode >= opBlock && opcode <= opElse || opcode == opEnd {
		f.rewriteStructure(opcode, start)
		return
	}
	f.segmentFuel++
	switch {
	case opcode <= opCallIndirect:
		f.readControl(opcode)
	case f.replacesFloatCode && f.replaceFloatInstruction(opcode):
		return
	case opcode == opDrop || opcode == opSelect:
	case opcode >= opLocalGet && opcode <= opLocalTee:
		f.input.readBounded("local_index", int(f.localCount)-1)
	case opcode == opGlobalGet || opcode == opGlobalSet:
		f.input.readBounded("global_index", int(f.globalCount)-1)
	case opcode >= opFirstLoad && opcode <= opMemoryGrow, opcode == opPrefix:
		f.rewriteMemoryInstruction(opcode)
		return
	case opcode >= opI32Const && opcode <= opF64Const:
		f.input.skipConstant(opcode)
	case opcode == opI32Popcnt:
		// On arm64, wazero counts the bits of the whole register, whose upper half a signed load sets.
		f.segment.emit(opI64ExtendI32U, opI64Popcnt, opI32WrapI64)
		return
	case expandsRemainders && isRemainder(opcode):
		f.emitRemainder(opcode)
		return
	case expandsBitCounts && isBitCount(opcode):
		f.emitBitCount(opcode)
		return
	case opcode >= opFirstNumeric && opcode <= opLastNumeric:
		f.emitNumeric(opcode)
		return
	default:
		rejectOpcode(opcode)
	}
	f.copyInstruction(start)
}

func (f *functionRewriter) copyInstruction(start reader) {
	f.segment.emit(start[:len(start)-len(f.input)]...)
}

func rejectOpcode(opcode ...byte) {
	rejectf("opcode=%#x is not supported: SIMD, atomics, exceptions, tail calls, references and passive segments are disabled", opcode)
}

func (f *functionRewriter) rewriteStructure(opcode byte, start reader) {
	if opcode <= opIf {
		if blockType, hasIndex := f.readBlockType(&f.input); hasIndex {
			f.valueCount += uint32(len(blockType.parameters) + len(blockType.results))
		}
		f.copyInstruction(start)
		f.blocks = append(f.blocks, block{opcode, f.segmentIndex})
		if opcode == opLoop {
			f.finishSegment()
			f.emitFuelCheck(&f.segment)
		}
		return
	}
	f.segment.emit(opcode)
	innermost := f.blocks[len(f.blocks)-1]
	if opcode == opEnd {
		f.blocks = f.blocks[:len(f.blocks)-1]
	}
	// A label needs a new segment only if a branch can come from another segment.
	if len(f.blocks) == 0 || innermost.opcode == opBlock || innermost.opcode == opIf && innermost.segmentIndex != f.segmentIndex {
		f.finishSegment()
	}
}

// readBlockType accepts only the listed encodings. The engine reads further immediates after some others,
// and would then see other instructions than this package does.
func (m *moduleRewriter) readBlockType(r *reader) (_ signature, hasIndex bool) {
	rest := *r
	switch first := rest.readByte(); {
	case first == typeEmpty:
		*r = rest
		return signature{}, false
	case first >= typeF64 && first <= typeI32:
		*r = rest
		return signature{results: []byte{first}}, false
	}
	return m.types[r.readNonNegative("block_type", len(m.types)-1)], true
}

func (f *functionRewriter) prepareCall(callee signature) {
	// With one result, the instruction's own share covers it, and the callee's frame its parameters.
	if len(callee.results) > 1 {
		f.valueCount += uint32(len(callee.parameters) + len(callee.results))
	}
	f.hasCalls = true
	f.emitStackUpdate(&f.segment)
}

func (f *functionRewriter) readControl(opcode byte) {
	switch opcode {
	case opUnreachable, opNop, opReturn:
	case opBr, opBrIf:
		f.input.readUint32()
	case opBrTable:
		for range f.input.readCount() + 1 {
			f.input.readUint32()
		}
	case opCall:
		f.prepareCall(f.functions[f.readFunctionIndex(&f.input)])
	case opCallIndirect:
		f.prepareCall(f.types[f.readTypeIndex(&f.input)])
		f.input.readBounded("table_index", 0)
	default:
		rejectOpcode(opcode)
	}
}

// emitNumeric canonicalizes the results whose NaN bits the specification leaves to the processor:
// those of rounding, sqrt, arithmetic, min, max, demote and promote.
func (f *functionRewriter) emitNumeric(opcode byte) {
	f.segment.emit(opcode)
	switch {
	case opcode >= 0x8d && opcode <= 0x97, opcode == 0xb6:
		f.emitCanonicalization(typeF32, opF32Eq, binary.LittleEndian.AppendUint32([]byte{opF32Const}, 0x7fc0_0000))
	case opcode >= 0x9b && opcode <= 0xa5, opcode == 0xbb:
		f.emitCanonicalization(typeF64, opF64Eq, binary.LittleEndian.AppendUint64([]byte{opF64Const}, 0x7ff8_0000_0000_0000))
	}
}

func (f *functionRewriter) emitCanonicalization(valueType, equalOpcode byte, canonicalNaN []byte) {
	if f.replacesFloatCode {
		f.emitIntegerCanonicalization(floatFormats[valueType])
		return
	}
	value := f.getTemporary(valueType)
	f.segment.emitIndexed(opLocalTee, value).emit(canonicalNaN...)
	f.segment.emitIndexed(opLocalGet, value).emitIndexed(opLocalGet, value).emit(equalOpcode, opSelect)
}

func (f *functionRewriter) getTemporary(valueType byte) uint32 {
	return f.localCount + uint32(typeI32-valueType)
}
