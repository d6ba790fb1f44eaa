package instrument

import "slices"

// For amd64, wazero lowers select of floats, copysign and the conversion of an unsigned i64 to sequences that
// change a temporary register without telling the register allocator. If that reuses the register meanwhile, the
// result is wrong. From engine version 3 on, integer instructions replace all three. Earlier versions keep their
// native code, because nodes of an earlier release must get the same results.
const firstEngineWithIntegerFloatCode = 3

// SelectCodeVersion returns the lowest engine version for which Rewrite gives the same code as for engineVersion.
func SelectCodeVersion(engineVersion uint32) uint32 {
	if engineVersion >= firstEngineWithIntegerFloatCode {
		return firstEngineWithIntegerFloatCode
	}
	return 1
}

const (
	opF32Copysign, opF64Copysign       = 0x98, 0xa6
	opF32ConvertI64U, opF64ConvertI64U = 0xb5, 0xba
	opI64And, opI64ShrU                = 0x83, 0x88
)

// floatFormat describes the instructions for one float type, and for the integer type of the same size.
type floatFormat struct {
	valueType                         byte
	equal, multiply, convertSignedI64 byte
	toBits, fromBits, and, or         byte
	// These are instructions that push an integer.
	canonicalNaN, signMask, magnitudeMask []byte
}

var floatFormats = map[byte]*floatFormat{
	typeF32: {
		valueType: typeF32, equal: opF32Eq, multiply: 0x94, convertSignedI64: 0xb4,
		toBits: 0xbc, fromBits: 0xbe, and: 0x71, or: opI32Or,
		canonicalNaN:  encodeConstant(opI32Const, 0x7fc0_0000),
		signMask:      encodeConstant(opI32Const, -1<<31),
		magnitudeMask: encodeConstant(opI32Const, 1<<31-1),
	},
	typeF64: {
		valueType: typeF64, equal: opF64Eq, multiply: 0xa2, convertSignedI64: 0xb9,
		toBits: 0xbd, fromBits: 0xbf, and: opI64And, or: opI64Or,
		canonicalNaN:  encodeConstant(opI64Const, 0x7ff8_0000_0000_0000),
		signMask:      encodeConstant(opI64Const, -1<<63),
		magnitudeMask: encodeConstant(opI64Const, 1<<63-1),
	},
}

func encodeConstant(opcode byte, value int64) []byte {
	return slices.Concat([]byte{opcode}, encodeSigned(value))
}

func encodeSigned(value int64) (encoded []byte) {
	for ; value >= 64 || value < -64; value >>= 7 {
		encoded = append(encoded, byte(value)|0x80)
	}
	return append(encoded, byte(value)&0x7f)
}

// replaceFloatInstruction reports whether it has emitted integer code for an instruction.
func (f *functionRewriter) replaceFloatInstruction(opcode byte) bool {
	switch {
	case opcode == opSelect && floatFormats[f.operands.getSelectedType()] != nil:
		f.emitFloatSelect(floatFormats[f.operands.getSelectedType()])
	case opcode == opF32Copysign:
		f.emitCopysign(floatFormats[typeF32])
	case opcode == opF64Copysign:
		f.emitCopysign(floatFormats[typeF64])
	case opcode == opF32ConvertI64U:
		f.emitUnsignedConversion(floatFormats[typeF32])
	case opcode == opF64ConvertI64U:
		f.emitUnsignedConversion(floatFormats[typeF64])
	default:
		return false
	}
	return true
}

func (f *functionRewriter) emitFloatSelect(format *floatFormat) {
	second, condition := f.getTemporary(format.valueType), f.getTemporary(typeI32)
	w := f.segment.emitIndexed(opLocalSet, condition).emitIndexed(opLocalSet, second).emit(format.toBits)
	w.emitIndexed(opLocalGet, second).emit(format.toBits).emitIndexed(opLocalGet, condition).emit(opSelect, format.fromBits)
}

func (f *functionRewriter) emitCopysign(format *floatFormat) {
	sign := f.getTemporary(format.valueType)
	w := f.segment.emitIndexed(opLocalSet, sign).emit(format.toBits).emit(format.magnitudeMask...).emit(format.and)
	w.emitIndexed(opLocalGet, sign).emit(format.toBits).emit(format.signMask...).emit(format.and, format.or, format.fromBits)
}

// emitUnsignedConversion halves a value of 2^63 or more, and doubles the result. The lowest bit stays set, so that
// the value rounds as before.
func (f *functionRewriter) emitUnsignedConversion(format *floatFormat) {
	value := f.getTemporary(typeI64)
	emitTopBit := func() *writer { return f.segment.emitIndexed(opLocalGet, value).emit(opI64Const, 63, opI64ShrU) }
	f.segment.emitIndexed(opLocalTee, value)
	emitTopBit().emit(opI64ShrU).emitIndexed(opLocalGet, value)
	emitTopBit().emit(opI64And, opI64Or, format.convertSignedI64)
	emitTopBit().emit(opI64Const, 1, opI64Add, format.convertSignedI64, format.multiply)
}

// emitIntegerCanonicalization is emitCanonicalization without a select of floats.
func (f *functionRewriter) emitIntegerCanonicalization(format *floatFormat) {
	value := f.getTemporary(format.valueType)
	w := f.segment.emitIndexed(opLocalTee, value).emit(format.toBits).emit(format.canonicalNaN...)
	w.emitIndexed(opLocalGet, value).emitIndexed(opLocalGet, value).emit(format.equal, opSelect, format.fromBits)
}
