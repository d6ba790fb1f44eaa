package instrument

import "runtime"

// expandsRemainders works around wazero's compiler for arm64. It lowers a remainder to two instructions that both
// write the result's register, and if it reuses that register between them, the second reads an unwritten stack
// slot. Other architectures keep their native code.
var expandsRemainders = runtime.GOARCH == "arm64"

// integerOpcodes describes the instructions of one integer type.
type integerOpcodes struct{ constant, equal, subtract, multiply, and, or, xor, shiftRightUnsigned, popcnt byte }

var (
	i32Opcodes = integerOpcodes{
		constant: opI32Const, equal: 0x46, subtract: 0x6b, multiply: 0x6c,
		and: 0x71, or: opI32Or, xor: 0x73, shiftRightUnsigned: opI32ShrU, popcnt: opI32Popcnt,
	}
	i64Opcodes = integerOpcodes{
		constant: opI64Const, equal: 0x51, subtract: opI64Sub, multiply: opI64Mul,
		and: opI64And, or: opI64Or, xor: 0x85, shiftRightUnsigned: opI64ShrU, popcnt: opI64Popcnt,
	}
)

const encodedMinusOne = 0x7f

const opI32RemS, opI32RemU, opI64RemS, opI64RemU = 0x6f, 0x70, 0x81, 0x82

func isRemainder(opcode byte) bool {
	return opcode == opI32RemS || opcode == opI32RemU || opcode == opI64RemS || opcode == opI64RemU
}

// emitRemainder emits dividend - dividend/divisor*divisor, which traps exactly if the remainder does.
func (f *functionRewriter) emitRemainder(opcode byte) {
	const divisionDistance = 2
	opcodes, dividend, divisor := i32Opcodes, f.getTemporary(typeI32), f.localCount+localAddress
	if opcode >= opI64RemS {
		opcodes, dividend, divisor = i64Opcodes, f.getTemporary(typeI64), f.localCount+localDivisor
	}
	w := f.segment.emitIndexed(opLocalSet, divisor)
	if opcode == opI32RemS || opcode == opI64RemS {
		// A division by -1 can overflow. One by 1 has the same remainder.
		w.emit(opcodes.constant, 1).emitIndexed(opLocalGet, divisor)
		w.emitIndexed(opLocalGet, divisor).emit(opcodes.constant, encodedMinusOne, opcodes.equal, opSelect).emitIndexed(opLocalSet, divisor)
	}
	w.emitIndexed(opLocalTee, dividend).emitIndexed(opLocalGet, dividend).emitIndexed(opLocalGet, divisor).emit(opcode - divisionDistance)
	w.emitIndexed(opLocalGet, divisor).emit(opcodes.multiply, opcodes.subtract)
}
