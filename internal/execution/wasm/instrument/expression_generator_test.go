package instrument

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
)

var (
	loadOpcodes  = map[byte]string{'i': "\x28\x2c\x2d\x2e\x2f", 'I': "\x29\x30\x31\x32\x33\x34\x35", 'f': "\x2a", 'F': "\x2b"}
	storeOpcodes = map[byte]string{'i': "\x36\x3a\x3b", 'I': "\x37\x3c\x3d\x3e", 'f': "\x38", 'F': "\x39"}
	// conversions turn each type's bits into an i64.
	conversions = map[byte]string{'i': "\xad", 'I': "", 'f': "\xbc\xad", 'F': "\xbd"}
)

const opI32And = 0x71

// expressionGenerator draws typed expressions over two parameters of each type, and favors boundary values.
type expressionGenerator struct{ *rand.Rand }

func (g expressionGenerator) drawBits(valueType byte) uint64 {
	integers := []uint64{0, 1, 2, 7, 31, 32, 33, 63, 64, 255, 4095, 4096, 1<<31 - 1, 1 << 31, 1<<32 - 1, 1 << 32, 1<<53 + 1, 1 << 63, 1<<63 + 1<<39 + 1, g.Uint64()}
	floats := []float64{0, 0.5, 1, 1.5, 2.5, 1 << 31, 1<<31 + 1, 1 << 32, 1 << 63, 1 << 64, 1e-40, 1e-310, 1e300, math.Inf(1)}
	sign := 1 - 2*int64(g.IntN(2))
	switch number := floats[g.IntN(len(floats))] * float64(sign); valueType {
	case 'i':
		return uint64(uint32(integers[g.IntN(len(integers))] * uint64(sign)))
	case 'I':
		return integers[g.IntN(len(integers))] * uint64(sign)
	case 'f':
		return uint64([]uint32{math.Float32bits(float32(number)), g.Uint32(), g.Uint32() | 0x7f80_0000}[max(0, g.IntN(6)-3)])
	default:
		return []uint64{math.Float64bits(number), g.Uint64(), g.Uint64() | 0x7ff<<52}[max(0, g.IntN(6)-3)]
	}
}

func (g expressionGenerator) drawOpcode(opcodes string) byte { return opcodes[g.IntN(len(opcodes))] }

func (g expressionGenerator) drawAddress(depth int) []byte {
	if g.IntN(8) == 0 {
		return g.drawExpression('i', depth)
	}
	return append(g.drawExpression('i', depth), opI32Const, 0x0f, opI32And)
}

func (g expressionGenerator) drawExpression(valueType byte, depth int) []byte {
	switch choice := g.IntN(20); {
	case (depth == 0 || choice < 3) && g.IntN(2) == 0:
		return []byte{opLocalGet, typeI32 - valueTypes[valueType] + 4*byte(g.IntN(2))}
	case depth == 0 || choice < 3:
		bits := g.drawBits(valueType)
		return map[byte][]byte{
			'i': append([]byte{opI32Const}, encodeSigned(int64(int32(bits)))...),
			'I': append([]byte{opI64Const}, encodeSigned(int64(bits))...),
			'f': binary.LittleEndian.AppendUint32([]byte{opF32Const}, uint32(bits)),
			'F': binary.LittleEndian.AppendUint64([]byte{opF64Const}, bits),
		}[valueType]
	case choice == 3:
		return slices.Concat(g.drawExpression(valueType, depth-1), g.drawExpression(valueType, depth-1), g.drawExpression('i', depth-1), []byte{opSelect})
	case choice == 4:
		return slices.Concat(g.drawExpression('i', depth-1), []byte{opIf, valueTypes[valueType]},
			g.drawExpression(valueType, depth-1), []byte{opElse}, g.drawExpression(valueType, depth-1), []byte{opEnd})
	case choice == 5:
		return append(g.drawAddress(depth-1), g.drawOpcode(loadOpcodes[valueType]), 0, byte(g.IntN(4)))
	case choice == 6:
		stored := g.drawOpcode("iIfF")
		return slices.Concat(g.drawAddress(depth-1), g.drawExpression(stored, depth-1), []byte{g.drawOpcode(storeOpcodes[stored]), 0, 0}, g.drawExpression(valueType, depth-1))
	}
	for {
		opcode := byte(g.IntN(opLastNumeric + 1))
		for _, group := range numericSignatures {
			if operandCount := len(group.signature) - 1; opcode >= group.first && opcode <= group.last && group.signature[operandCount] == valueType {
				var code []byte
				for _, operand := range []byte(group.signature[:operandCount]) {
					code = append(code, g.drawExpression(operand, depth-1)...)
				}
				if opcode <= opLastTruncSat {
					code = append(code, opPrefix)
				}
				return append(code, opcode)
			}
		}
	}
}
