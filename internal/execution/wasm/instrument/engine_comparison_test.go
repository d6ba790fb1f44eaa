package instrument

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"

	"github.com/maren-ledger/maren/protocol"
)

// buildExpressionModule exports each expression under its index.
func buildExpressionModule(expressions [][]byte) []byte {
	return buildModuleWithLocals(expressions, []byte{0})
}

// buildModuleWithLocals gives each function the encoded local declarations.
func buildModuleWithLocals(expressions [][]byte, locals []byte) []byte {
	count := uint32(len(expressions))
	functions, exports, bodies := new(writer).emitUint32(count), new(writer).emitUint32(count), new(writer).emitUint32(count)
	for index, expression := range expressions {
		functions.emit(0)
		exports.emitSized([]byte(strconv.Itoa(index))).emitIndexed(kindFunction, uint32(index))
		bodies.emitSized(slices.Concat(locals, expression, []byte{opEnd}))
	}
	parameters := slices.Repeat([]byte{typeI32, typeI64, typeF32, typeF64}, 2)
	module := writer(header)
	module.emit(sectionType).emitSized(*new(writer).emit(1, typeFunction).emitSized(parameters).emit(1, typeI64))
	module.emit(sectionFunction).emitSized(*functions).emit(sectionMemory, 3, 1, 0, 1)
	return *module.emit(sectionExport).emitSized(*exports).emit(sectionCode).emitSized(*bodies)
}

// describeCall returns all that a call's outcome can depend on.
func describeCall(t *testing.T, module api.Module, function api.Function, arguments []uint64) string {
	initialMemory := sha256.Sum256(fmt.Append(nil, arguments))
	module.Memory().Write(GuestBase, initialMemory[:])
	fuel := module.ExportedGlobal(FuelGlobal).(api.MutableGlobal)
	fuel.Set(initialFuel)
	values, err := function.Call(t.Context(), arguments...)
	memory, _ := module.Memory().Read(GuestBase, uint32(len(initialMemory)))
	return fmt.Sprintf("values=%x trap=%t fuel=%d memory=%x", values, err != nil, fuel.Get(), memory)
}

// The recorded digest also compares architectures with each other. `make test-arm64` runs this test.
func TestCompilerAgreesWithInterpreterOnRandomExpressions(t *testing.T) {
	compareRandomExpressions(t, 2)
	compareRandomExpressions(t, protocol.LatestEngineVersion)
}

func compareRandomExpressions(t *testing.T, engineVersion uint32) {
	const moduleCount, functionCount, callCount = 20, 500, 8
	digest := sha256.New()
	for seed := range uint64(moduleCount) {
		g := expressionGenerator{rand.New(rand.NewPCG(seed, 0))}
		var expressions [][]byte
		for range functionCount {
			resultType := g.drawOpcode("iiIIfF")
			expressions = append(expressions, append(g.drawExpression(resultType, 1+g.IntN(4)), conversions[resultType]...))
		}
		rewritten, err := Rewrite(buildExpressionModule(expressions), engineVersion)
		require.NoError(t, err)
		compiler := wazero.NewRuntimeWithConfig(t.Context(), wazero.NewRuntimeConfigCompiler())
		compiled, err := compiler.Instantiate(t.Context(), rewritten.Code)
		require.NoError(t, err)
		interpreter := wazero.NewRuntimeWithConfig(t.Context(), wazero.NewRuntimeConfigInterpreter())
		interpreted, err := interpreter.Instantiate(t.Context(), rewritten.Code)
		require.NoError(t, err)
		for index, expression := range expressions {
			compiledFunction := compiled.ExportedFunction(strconv.Itoa(index))
			interpretedFunction := interpreted.ExportedFunction(strconv.Itoa(index))
			for range callCount {
				var arguments []uint64
				for _, valueType := range []byte("iIfFiIfF") {
					arguments = append(arguments, g.drawBits(valueType))
				}
				expected := describeCall(t, interpreted, interpretedFunction, arguments)
				actual := describeCall(t, compiled, compiledFunction, arguments)
				require.Equal(t, expected, actual, "expression=%x arguments=%x", expression, arguments)
				digest.Write([]byte(actual))
			}
		}
		require.NoError(t, compiler.Close(t.Context()))
		require.NoError(t, interpreter.Close(t.Context()))
	}
	require.Equal(t, "3c730bf528afbb212c0540bff395ab809c1456c732ebd06f2dbaa2015f7157c7", hex.EncodeToString(digest.Sum(nil)))
}

func TestPopulationCountOfASignedLoadHas32Bits(t *testing.T) {
	runForEachEngine(t, func(t *testing.T, engineVersion uint32) {
		const opI32Load8S, minusOne = 0x2c, 0x7f
		result := runRewritten(t, engineVersion,
			opI32Const, 0, opI32Const, minusOne, opI32Store8, 0, 0,
			opI32Const, 0, opI32Const, 0, opI32Load8S, 0, 0, opI32Popcnt, opI32Store8, 0, 0)
		require.EqualValues(t, 32, result.memory[GuestBase])
	})
}

// listInstructionOffsets returns where this package sees an instruction start, up to the first one that it refuses.
func listInstructionOffsets(instructions []byte) (offsets []int) {
	defer func() {
		if cause := recover(); cause != nil {
			_ = cause.(rejection)
		}
	}()
	module := &moduleRewriter{types: []signature{{}}, functions: []signature{{}}}
	f := &functionRewriter{moduleRewriter: module, input: instructions, localCount: 4, blocks: []block{{opcode: opBlock}}}
	for len(f.blocks) > 0 {
		offsets = append(offsets, len(instructions)-len(f.input))
		f.rewriteInstruction()
	}
	return offsets
}

// checkInstructionOffsets requires that wazero sees instructions at the same offsets. Otherwise it would run
// code that has no instrumentation. It reports an unassigned opcode exactly where it expects an instruction.
func checkInstructionOffsets(t *testing.T, runtime wazero.Runtime, instructions []byte) {
	const opUnassigned = 0x27
	// After unreachable, an instruction finds operands of any type.
	instructions = append([]byte{opUnreachable}, instructions...)
	offsets := listInstructionOffsets(instructions)
	var engineOffsets []int
	for offset := range slices.Max(offsets) + 1 {
		_, err := runtime.CompileModule(t.Context(), buildModule(append(instructions[:offset:offset], opUnassigned)...))
		if err != nil && strings.HasSuffix(err.Error(), "invalid instruction 0x27") {
			engineOffsets = append(engineOffsets, offset)
		}
	}
	// wazero stops earlier at a type error, for which it refuses the module.
	require.Equal(t, offsets[:min(len(offsets), len(engineOffsets))], engineOffsets, "instructions=%x", instructions)
}

func TestParsersAgreeOnEveryOpcode(t *testing.T) {
	runtime := wazero.NewRuntimeWithConfig(t.Context(), wazero.NewRuntimeConfigInterpreter())
	for opcode := range 256 {
		for _, first := range []byte{0, 1, 8, 10, 11, 0x40, 0x63, 0x64, 0x70, 0x7b, 0x7f} {
			// Each immediate has its shortest encoding, and longer ones of either sign.
			const more = 0x80
			for _, immediate := range [][]byte{
				{first}, {first | more, 0}, {first | more, 0x7f}, {first | more, more, more, more, 0}, {first | more, 0xff, 0xff, 0xff, 0x7f},
			} {
				checkInstructionOffsets(t, runtime, slices.Concat([]byte{byte(opcode)}, immediate, []byte{0, 0, 0}))
			}
		}
	}
}

func FuzzInstructionOffsets(f *testing.F) {
	f.Add([]byte{opBlock, 0xe3, 0x7f, 0, opBrTable, 1, 0, 0})
	f.Add([]byte{opLoop, 0x80, 0, opCallIndirect, 0, 0x80, 0, opPrefix, 0x8a, 0, 0, 0, opI64Const, 0xff, 0x7f, opDrop, opEnd})
	f.Fuzz(func(t *testing.T, instructions []byte) {
		const maxBytes = 64
		runtime := wazero.NewRuntimeWithConfig(t.Context(), wazero.NewRuntimeConfigInterpreter())
		checkInstructionOffsets(t, runtime, instructions[:min(len(instructions), maxBytes)])
	})
}
