package instrument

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

var valueTypes = map[byte]byte{'i': typeI32, 'I': typeI64, 'f': typeF32, 'F': typeF64}

// loadedTypes is indexed by a load's opcode minus opFirstLoad.
const loadedTypes = "iIfFiiiiIIIIII"

// typeUnknown is that of an operand which unreachable or invalid code lacks.
const typeUnknown = 0

// operandStack follows the types of a function's operands, as validation does, because select names none. It
// checks nothing: the engine refuses an invalid function afterwards.
type operandStack struct {
	module     *moduleRewriter
	localTypes []byte
	types      []byte
	frames     []operandFrame
}

type operandFrame struct {
	signature
	// height is the number of operands below the block's own.
	height int
}

func (s *operandStack) pushTypes(types ...byte) { s.types = append(s.types, types...) }

func (s *operandStack) popTypes(count int) {
	s.types = s.types[:max(s.frames[len(s.frames)-1].height, len(s.types)-count)]
}

// getSelectedType returns the result type of a select that comes next.
func (s *operandStack) getSelectedType() byte {
	if index := len(s.types) - 2; index >= s.frames[len(s.frames)-1].height {
		return s.types[index]
	}
	return typeUnknown
}

// applyInstruction takes an instruction that the rewriter has accepted.
func (s *operandStack) applyInstruction(instruction reader) {
	switch opcode := instruction.readByte(); {
	case opcode <= opCallIndirect:
		s.applyControl(opcode, instruction)
	case opcode == opDrop, opcode == opLocalSet, opcode == opGlobalSet:
		s.popTypes(1)
	case opcode == opSelect:
		selected := s.getSelectedType()
		s.popTypes(3)
		s.pushTypes(selected)
	case opcode == opLocalTee:
		s.popTypes(1)
		fallthrough
	case opcode == opLocalGet:
		s.pushTypes(s.localTypes[instruction.readUint32()])
	case opcode == opGlobalGet:
		s.pushTypes(s.module.globalTypes[instruction.readUint32()])
	case opcode < opFirstStore:
		s.popTypes(1)
		s.pushTypes(valueTypes[loadedTypes[opcode-opFirstLoad]])
	case opcode < opMemorySize:
		s.popTypes(2)
	case opcode <= opMemoryGrow:
		s.popTypes(int(opcode - opMemorySize))
		s.pushTypes(typeI32)
	case opcode <= opF64Const:
		s.pushTypes(typeI32 - (opcode - opI32Const))
	case opcode == opPrefix:
		if prefixed := instruction.readUint32(); prefixed <= opLastTruncSat {
			s.applyNumeric(byte(prefixed))
		} else {
			s.popTypes(3)
		}
	default:
		s.applyNumeric(opcode)
	}
}

func (s *operandStack) applyNumeric(opcode byte) {
	for _, group := range numericSignatures {
		if operandCount := len(group.signature) - 1; opcode >= group.first && opcode <= group.last {
			s.popTypes(operandCount)
			s.pushTypes(valueTypes[group.signature[operandCount]])
			return
		}
	}
}

func (s *operandStack) applyControl(opcode byte, immediates reader) {
	innermost := s.frames[len(s.frames)-1]
	if opcode == opIf || opcode == opBrIf || opcode == opCallIndirect {
		s.popTypes(1)
	}
	switch opcode {
	case opBlock, opLoop, opIf:
		blockType, _ := s.module.readBlockType(&immediates)
		s.popTypes(len(blockType.parameters))
		s.frames = append(s.frames, operandFrame{blockType, len(s.types)})
		s.pushTypes(blockType.parameters...)
	case opElse:
		s.types = append(s.types[:innermost.height], innermost.parameters...)
	case opEnd:
		s.types, s.frames = append(s.types[:innermost.height], innermost.results...), s.frames[:len(s.frames)-1]
	case opUnreachable, opBr, opBrTable, opReturn:
		s.types = s.types[:innermost.height]
	case opCall:
		s.applyCall(s.module.functions[immediates.readUint32()])
	case opCallIndirect:
		s.applyCall(s.module.types[immediates.readUint32()])
	}
}

func (s *operandStack) applyCall(callee signature) {
	s.popTypes(len(callee.parameters))
	s.pushTypes(callee.results...)
}
