package instrument

import (
	"encoding/binary"
	"fmt"

	"github.com/maren-ledger/maren/protocol"
)

// Value types and the opcodes that the package treats individually.
const (
	typeI32, typeI64, typeF32, typeF64   = 0x7f, 0x7e, 0x7d, 0x7c
	typeFuncref, typeFunction, typeEmpty = 0x70, 0x60, 0x40

	opUnreachable, opNop                                 = 0x00, 0x01
	opBlock, opLoop, opIf, opElse, opEnd                 = 0x02, 0x03, 0x04, 0x05, 0x0b
	opBr, opBrIf, opBrTable, opReturn                    = 0x0c, 0x0d, 0x0e, 0x0f
	opCall, opCallIndirect                               = 0x10, 0x11
	opDrop, opSelect                                     = 0x1a, 0x1b
	opLocalGet, opLocalSet, opLocalTee                   = 0x20, 0x21, 0x22
	opGlobalGet, opGlobalSet                             = 0x23, 0x24
	opFirstLoad, opFirstStore, opI32Store8               = 0x28, 0x36, 0x3a
	opMemorySize, opMemoryGrow                           = 0x3f, 0x40
	opI32Const, opI64Const, opF32Const, opF64Const       = 0x41, 0x42, 0x43, 0x44
	opFirstNumeric, opLastNumeric                        = 0x45, 0xc4
	opI32LtS, opI32GtU, opI64LtS, opI64GtU               = 0x48, 0x4b, 0x53, 0x56
	opF32Eq, opF64Eq                                     = 0x5b, 0x61
	opI32Popcnt, opI64Popcnt                             = 0x69, 0x7b
	opI32Add, opI32Or, opI32ShrU                         = 0x6a, 0x72, 0x76
	opI64Add, opI64Sub, opI64Mul, opI64Or                = 0x7c, 0x7d, 0x7e, 0x84
	opI32WrapI64, opI64ExtendI32U                        = 0xa7, 0xad
	opPrefix, opLastTruncSat, opMemoryCopy, opMemoryFill = 0xfc, 7, 10, 11
)

// rejection is the panic value with which decoding stops. Rewrite recovers it.
type rejection struct{ error }

func rejectf(format string, args ...any) { panic(rejection{fmt.Errorf(format, args...)}) }

// reader consumes the binary format from its front.
type reader []byte

func (r *reader) readBytes(count uint32) []byte {
	if uint64(count) > uint64(len(*r)) {
		rejectf("truncated: expected %d more bytes, got %d", count, len(*r))
	}
	data := (*r)[:count:count]
	*r = (*r)[count:]
	return data
}

func (r *reader) readByte() byte { return r.readBytes(1)[0] }

func (r *reader) expectByte(field string, expected byte) {
	if actual := r.readByte(); actual != expected {
		rejectf("%s=%#x is not supported, expected %#x", field, actual, expected)
	}
}

func (r *reader) readUint32() uint32 {
	value, size := binary.Uvarint(*r)
	if size <= 0 || size > binary.MaxVarintLen32 || value>>32 != 0 {
		rejectf("malformed unsigned integer")
	}
	*r = (*r)[size:]
	return uint32(value)
}

// skipSigned leaves the check of the last byte's unused bits to the engine.
func (r *reader) skipSigned(maxBytes int) {
	for range maxBytes {
		if r.readByte() < 0x80 {
			return
		}
	}
	rejectf("signed integer exceeds max_bytes=%d", maxBytes)
}

// readNonNegative reads a signed integer in [0, maximum].
func (r *reader) readNonNegative(field string, maximum int) uint32 {
	const signBit = 0x40
	rest := *r
	rest.skipSigned(binary.MaxVarintLen32)
	if encoded := (*r)[:len(*r)-len(rest)]; encoded[len(encoded)-1]&signBit != 0 {
		rejectf("%s with encoding=%x is negative", field, encoded)
	}
	return r.readBounded(field, maximum)
}

func (r *reader) readBounded(field string, maximum int) uint32 {
	value := r.readUint32()
	if int64(value) > int64(maximum) {
		rejectf("%s=%d exceeds the maximum of %d", field, value, maximum)
	}
	return value
}

// readCount reads the length of a vector, whose entries have at least one byte each.
func (r *reader) readCount() uint32 { return r.readBounded("vector length", len(*r)) }

func (r *reader) readSized() reader { return r.readBytes(r.readUint32()) }

func (r *reader) readValueType() byte {
	valueType := r.readByte()
	if valueType < typeF64 || valueType > typeI32 {
		rejectf("value_type=%#x is not supported, expected i32, i64, f32 or f64", valueType)
	}
	return valueType
}

func (r *reader) readValueTypes(countField string) (types []byte) {
	for range r.readBounded(countField, protocol.MaxWasmParameters) {
		types = append(types, r.readValueType())
	}
	return types
}

// readMinimum returns the lower bound of a table's or memory's limits.
func (r *reader) readMinimum(field string, maximum int) uint32 {
	hasMaximum := r.readBounded("limits flag", 1) == 1
	minimum := r.readBounded(field, maximum)
	if hasMaximum {
		r.readUint32()
	}
	return minimum
}

func (r *reader) skipConstant(opcode byte) {
	switch opcode {
	case opI32Const:
		r.skipSigned(binary.MaxVarintLen32)
	case opI64Const:
		r.skipSigned(binary.MaxVarintLen64)
	case opF32Const:
		r.readBytes(4)
	case opF64Const:
		r.readBytes(8)
	default:
		rejectf("opcode=%#x is not supported in a constant expression", opcode)
	}
}

// readOffset reads the constant expression of an active segment.
func (r *reader) readOffset(maximum int) uint32 {
	r.expectByte("offset opcode", opI32Const)
	offset := r.readNonNegative("segment offset", maximum)
	r.expectByte("offset terminator", opEnd)
	return offset
}

// writer builds the binary format. Its methods chain, so a line reads like the instructions.
type writer []byte

func (w *writer) emit(data ...byte) *writer {
	*w = append(*w, data...)
	return w
}

func (w *writer) emitUint32(value uint32) *writer {
	*w = binary.AppendUvarint(*w, uint64(value))
	return w
}

func (w *writer) emitSized(data []byte) *writer { return w.emitUint32(uint32(len(data))).emit(data...) }

func (w *writer) emitIndexed(opcode byte, index uint32) *writer {
	return w.emit(opcode).emitUint32(index)
}

// emitConstant emits i32.const or i64.const with a value below 2^31.
func (w *writer) emitConstant(opcode byte, value uint32) *writer {
	for w.emit(opcode); value >= 0x40; value >>= 7 {
		w.emit(byte(value) | 0x80)
	}
	return w.emit(byte(value))
}

// emitTrapIf traps if the operand is not zero.
func (w *writer) emitTrapIf() *writer { return w.emit(opIf, typeEmpty, opUnreachable, opEnd) }
