package instrument

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
)

// A signature lists the operand types and then the result type: i and I are i32 and i64, and f and F are f32 and f64.
var numericSignatures = []struct {
	first, last byte
	signature   string
}{
	{0x45, 0x45, "ii"}, {0x46, 0x4f, "iii"}, {0x50, 0x50, "Ii"}, {0x51, 0x5a, "IIi"}, {0x5b, 0x60, "ffi"}, {0x61, 0x66, "FFi"},
	{0x67, 0x69, "ii"}, {0x6a, 0x78, "iii"}, {0x79, 0x7b, "II"}, {0x7c, 0x8a, "III"}, {0x8b, 0x91, "ff"}, {0x92, 0x98, "fff"},
	{0x99, 0x9f, "FF"}, {0xa0, 0xa6, "FFF"}, {0xa7, 0xa7, "Ii"}, {0xa8, 0xa9, "fi"}, {0xaa, 0xab, "Fi"}, {0xac, 0xad, "iI"},
	{0xae, 0xaf, "fI"}, {0xb0, 0xb1, "FI"}, {0xb2, 0xb3, "if"}, {0xb4, 0xb5, "If"}, {0xb6, 0xb6, "Ff"}, {0xb7, 0xb8, "iF"},
	{0xb9, 0xba, "IF"}, {0xbb, 0xbb, "fF"}, {0xbc, 0xbc, "fi"}, {0xbd, 0xbd, "FI"}, {0xbe, 0xbe, "if"}, {0xbf, 0xbf, "IF"},
	{0xc0, 0xc1, "ii"}, {0xc2, 0xc4, "II"},
	// These follow the prefix 0xfc.
	{0, 1, "fi"}, {2, 3, "Fi"}, {4, 5, "fI"}, {6, 7, "FI"},
}

var (
	valueTypes   = map[byte]byte{'i': typeI32, 'I': typeI64, 'f': typeF32, 'F': typeF64}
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

func encodeSigned(value int64) (encoded []byte) {
	for ; value >= 64 || value < -64; value >>= 7 {
		encoded = append(encoded, byte(value)|0x80)
	}
	return append(encoded, byte(value)&0x7f)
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
