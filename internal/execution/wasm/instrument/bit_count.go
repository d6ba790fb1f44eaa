package instrument

import (
	"runtime"

	"golang.org/x/sys/cpu"
)

// expandsBitCounts works around wazero's compiler for amd64. Without the features from which it infers LZCNT and
// TZCNT, it lowers clz and ctz to branches that its register allocator does not see, so that a spill in one branch
// corrupts the other. Processors with those features keep their native code.
var expandsBitCounts = runtime.GOARCH == "amd64" && (!cpu.X86.HasBMI1 || !cpu.X86.HasBMI2 || !cpu.X86.HasPOPCNT)

const opI32Clz, opI32Ctz, opI64Clz, opI64Ctz = 0x67, 0x68, 0x79, 0x7a

func isBitCount(opcode byte) bool {
	return opcode == opI32Clz || opcode == opI32Ctz || opcode == opI64Clz || opcode == opI64Ctz
}

// emitBitCount emits the population count of a mask of the leading or trailing zeros.
func (f *functionRewriter) emitBitCount(opcode byte) {
	opcodes, value, bitCount := i32Opcodes, f.getTemporary(typeI32), byte(32)
	if opcode >= opI64Clz {
		opcodes, value, bitCount = i64Opcodes, f.getTemporary(typeI64), 64
	}
	w := &f.segment
	if opcode == opI32Ctz || opcode == opI64Ctz {
		w.emitIndexed(opLocalTee, value).emit(opcodes.constant, 1, opcodes.subtract)
		w.emitIndexed(opLocalGet, value).emit(opcodes.constant, encodedMinusOne, opcodes.xor, opcodes.and, opcodes.popcnt)
		return
	}
	// The shifts set every bit below the highest one.
	for shift := byte(1); shift < bitCount; shift *= 2 {
		w.emitIndexed(opLocalTee, value).emitIndexed(opLocalGet, value).emit(opcodes.constant, shift, opcodes.shiftRightUnsigned, opcodes.or)
	}
	w.emit(opcodes.constant, encodedMinusOne, opcodes.xor, opcodes.popcnt)
}
