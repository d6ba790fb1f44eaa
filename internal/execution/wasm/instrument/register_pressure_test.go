package instrument

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"

	"github.com/maren-ledger/maren/internal/testing/knownbug"
	"github.com/maren-ledger/maren/protocol"
)

var pressureModuleCount = flag.Int("pressure-modules", 10, "number of seeded modules with more live values than registers")

const (
	// localsPerType includes two parameters. Local 4*n+k has the type valueTypeNames[k].
	localsPerType  = 32
	valueTypeNames = "iIfF"

	opI64Xor = 0x85
)

// statementGenerator draws functions that keep all of their locals live, and that rarely trap.
type statementGenerator struct {
	expressionGenerator
	usesFloats, hasFrequentBitCounts bool
}

func (g statementGenerator) drawLocal(opcode, valueType byte) []byte {
	return *new(writer).emitIndexed(opcode, uint32(typeI32-valueTypes[valueType])+4*uint32(g.IntN(localsPerType)))
}

func (g statementGenerator) drawValue(valueType byte, depth int) []byte {
	switch choice := g.IntN(12); {
	case choice == 0:
		return g.drawExpression(valueType, 0)
	case depth == 0:
		return g.drawLocal(opLocalGet, valueType)
	case choice > 8 && g.hasFrequentBitCounts:
		opcodes := map[byte][]byte{'i': {opI32Clz, opI32Ctz}, 'I': {opI64Clz, opI64Ctz}}[valueType]
		return append(g.drawValue(valueType, depth-1), opcodes[g.IntN(len(opcodes))])
	case choice == 1:
		return slices.Concat(g.drawValue(valueType, depth-1), g.drawValue(valueType, depth-1), g.drawValue('i', depth-1), []byte{opSelect})
	case choice == 2:
		return append(g.drawValue('i', depth-1), opI32Const, 0x0f, opI32And, g.drawOpcode(loadOpcodes[valueType]), 0, 0)
	}
	for {
		opcode := byte(g.IntN(opLastNumeric + 1))
		for _, group := range numericSignatures {
			operands, result := group.signature[:len(group.signature)-1], group.signature[len(group.signature)-1]
			isTruncation := opcode >= 0xa8 && opcode <= 0xab || opcode >= 0xae && opcode <= 0xb1
			if opcode < group.first || opcode > group.last || result != valueType || isTruncation && g.IntN(50) > 0 {
				continue
			}
			if !g.usesFloats && strings.ContainsAny(operands, "fF") {
				continue
			}
			var code []byte
			for _, operand := range []byte(operands) {
				code = append(code, g.drawValue(operand, depth-1)...)
			}
			switch {
			case opcode <= opLastTruncSat:
				code = append(code, opPrefix)
			case opcode >= 0x6d && opcode <= 0x70: // A divisor is not zero.
				code = append(code, opI32Const, 1, opI32Or)
			case opcode >= 0x7f && opcode <= 0x82:
				code = append(code, opI64Const, 1, opI64Or)
			}
			return append(code, opcode)
		}
	}
}

func (g statementGenerator) drawStatements(count, depth int) (code []byte) {
	for range count {
		valueType := g.drawOpcode("iI")
		if g.usesFloats {
			valueType = g.drawOpcode("iIfF")
		}
		switch choice := g.IntN(40); {
		case choice == 0 && depth > 0:
			code = slices.Concat(code, g.drawValue('i', 1), []byte{opIf, typeEmpty},
				g.drawStatements(3, depth-1), []byte{opElse}, g.drawStatements(2, depth-1), []byte{opEnd})
		case choice == 1 && depth > 0:
			// The loop halves a byte that no other statement writes, until it is zero.
			const counterOffset = 30
			counter := []byte{opI32Const, 0, opI32Load8U, 0, counterOffset}
			code = slices.Concat(code, []byte{opLoop, typeEmpty}, g.drawStatements(4, depth-1),
				[]byte{opI32Const, 0}, counter, []byte{opI32Const, 1, opI32ShrU, opI32Store8, 0, counterOffset}, counter, []byte{opBrIf, 0, opEnd})
		case choice == 2:
			for _, parameter := range []byte(valueTypeNames + valueTypeNames) {
				code = append(code, g.drawValue(parameter, 0)...)
			}
			code = slices.Concat(code, []byte{opCall, 0}, g.drawLocal(opLocalSet, 'I'))
		case choice < 6:
			code = slices.Concat(code, g.drawValue('i', 1), []byte{opI32Const, 0x0f, opI32And},
				g.drawValue(valueType, 1), []byte{g.drawOpcode(storeOpcodes[valueType]), 0, 0})
		default:
			code = slices.Concat(code, g.drawValue(valueType, 1+g.IntN(2)), g.drawLocal(opLocalSet, valueType))
		}
	}
	return code
}

// drawFunction initializes every local, and returns a hash of all of them.
func (g statementGenerator) drawFunction() []byte {
	var code writer
	for index := uint32(2 * len(valueTypeNames)); index < 4*localsPerType; index++ {
		code.emit(opI32Const, 0, g.drawOpcode(loadOpcodes[valueTypeNames[index%4]]), 0, byte(g.IntN(24))).emitIndexed(opLocalSet, index)
	}
	code.emit(g.drawStatements(60, 2)...).emit(opI64Const, 0)
	for _, index := range g.Perm(4 * localsPerType) {
		code.emit(opI64Const, 31, opI64Mul).emitIndexed(opLocalGet, uint32(index)).emit([]byte(conversions[valueTypeNames[index%4]])...).emit(opI64Xor)
	}
	return code
}

// callFunctions returns the outcomes of calls with seeded arguments. remainders and bitCounts select the expansions.
func callFunctions(t *testing.T, config wazero.RuntimeConfig, code []byte, functionCount int, engineVersion uint32, remainders, bitCounts bool) (outcomes []string) {
	const callCount = 3
	defer func(remainders, bitCounts bool) { expandsRemainders, expandsBitCounts = remainders, bitCounts }(expandsRemainders, expandsBitCounts)
	expandsRemainders, expandsBitCounts = remainders, bitCounts
	rewritten, err := Rewrite(code, engineVersion)
	require.NoError(t, err)
	engine := wazero.NewRuntimeWithConfig(t.Context(), config)
	module, err := engine.Instantiate(t.Context(), rewritten.Code)
	require.NoError(t, err)
	g := expressionGenerator{rand.New(rand.NewPCG(uint64(len(code)), 2))}
	for call := range functionCount * callCount {
		var arguments []uint64
		for _, valueType := range []byte(valueTypeNames + valueTypeNames) {
			arguments = append(arguments, g.drawBits(valueType))
		}
		module.ExportedGlobal(StackGlobal).(api.MutableGlobal).Set(math.MaxInt32)
		outcomes = append(outcomes, describeCall(t, module, module.ExportedFunction(strconv.Itoa(call/callCount)), arguments))
	}
	require.NoError(t, engine.Close(t.Context()))
	return outcomes
}

// compareUnderPressure returns an error if the compiler differs from the interpreter, which gets no replaced instruction.
func compareUnderPressure(t *testing.T, moduleCount int, engineVersion uint32, g statementGenerator, expands bool) error {
	// Few functions show an error on amd64. The module of firstSeed has one.
	const functionCount, firstSeed = 20, 24
	locals := new(writer).emitUint32(4 * (localsPerType - 2))
	for range localsPerType - 2 {
		locals.emit(1, typeI32, 1, typeI64, 1, typeF32, 1, typeF64)
	}
	for seed := uint64(firstSeed); seed < firstSeed+uint64(moduleCount); seed++ {
		g.expressionGenerator = expressionGenerator{rand.New(rand.NewPCG(seed, 1))}
		functions := [][]byte{{opLocalGet, 1, opLocalGet, 5, opI64Xor}}
		for range functionCount {
			functions = append(functions, g.drawFunction())
		}
		code := buildModuleWithLocals(functions, *locals)
		expected := callFunctions(t, wazero.NewRuntimeConfigInterpreter(), code, len(functions), 2, false, false)
		require.Greater(t, strings.Count(strings.Join(expected, " "), "trap=false"), len(expected)/2)
		for call, actual := range callFunctions(t, wazero.NewRuntimeConfigCompiler(), code, len(functions), engineVersion, expands, expandsBitCounts) {
			if actual != expected[call] {
				return fmt.Errorf("seed=%d call=%d: the compiler gives %s, expected %s", seed, call, actual, expected[call])
			}
		}
	}
	return nil
}

// `make test-arm64` runs this test and the next.
func TestResultsSurviveRegisterPressure(t *testing.T) {
	require.NoError(t, compareUnderPressure(t, *pressureModuleCount, protocol.LatestEngineVersion, statementGenerator{usesFloats: true}, expandsRemainders))
	require.NoError(t, compareUnderPressure(t, *pressureModuleCount, 2, statementGenerator{}, true))
}

func TestFloatResultsOfEngine2SurviveRegisterPressure(t *testing.T) {
	if runtime.GOARCH == "amd64" {
		const maxModuleCount = 200 // The processor's features can change which function shows it.
		knownbug.ExpectFailure(t, "wazero-amd64-floats", "the compiler gives", compareUnderPressure(t, maxModuleCount, 2, statementGenerator{usesFloats: true}, false))
	} else {
		require.NoError(t, compareUnderPressure(t, *pressureModuleCount, 2, statementGenerator{usesFloats: true}, expandsRemainders))
	}
}
