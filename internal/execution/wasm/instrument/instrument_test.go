package instrument

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"pgregory.net/rapid"

	"github.com/maren-ledger/maren/protocol"
)

const (
	opI32Load8U = 0x2d
	initialFuel = 1_000_000
	// The test function has four i32 locals. The last counts loop iterations.
	counterLocal = 3
)

var testedEngineVersions = []uint32{2, protocol.LatestEngineVersion}

// buildModule returns a module with one page of memory and one function, "run".
func buildModule(instructions ...byte) []byte {
	body, module := writer{1, 4, typeI32}, writer(header)
	body.emit(instructions...).emit(opEnd)
	module.emit(sectionType, 4, 1, typeFunction, 0, 0, sectionFunction, 2, 1, 0, sectionMemory, 3, 1, 0, 1)
	module.emit(sectionExport, 7, 1, 3, 'r', 'u', 'n', kindFunction, 0)
	return *module.emit(sectionCode).emitSized(*new(writer).emit(1).emitSized(body))
}

type runResult struct {
	// memory holds the first two pages.
	memory      []byte
	fuel, stack int64
	err         error
}

func runModule(t require.TestingT, config wazero.RuntimeConfig, code []byte) (result runResult) {
	ctx := context.Background()
	runtime := wazero.NewRuntimeWithConfig(ctx, config)
	defer func() { require.NoError(t, runtime.Close(ctx)) }()
	module, err := runtime.Instantiate(ctx, code)
	require.NoError(t, err)
	for name, remaining := range map[string]*int64{FuelGlobal: &result.fuel, StackGlobal: &result.stack} {
		if global, found := module.ExportedGlobal(name).(api.MutableGlobal); found {
			global.Set(initialFuel)
			defer func() { *remaining = int64(global.Get()) }()
		}
	}
	_, result.err = module.ExportedFunction("run").Call(ctx)
	result.memory, _ = module.Memory().Read(0, min(module.Memory().Size(), 2*PageBytes))
	return result
}

// runForEachEngine runs test once for each rewriting. Engines 1 and 2 share theirs.
func runForEachEngine(t *testing.T, test func(t *testing.T, engineVersion uint32)) {
	for _, engineVersion := range testedEngineVersions {
		t.Run(fmt.Sprintf("engine_version=%d", engineVersion), func(t *testing.T) { test(t, engineVersion) })
	}
}

// runRewritten also requires that the compiler and the interpreter agree.
func runRewritten(t require.TestingT, engineVersion uint32, instructions ...byte) runResult {
	module, err := Rewrite(buildModule(instructions...), engineVersion)
	require.NoError(t, err)
	compiled, interpreted := runModule(t, wazero.NewRuntimeConfig(), module.Code), runModule(t, wazero.NewRuntimeConfigInterpreter(), module.Code)
	require.Equal(t, interpreted.fuel, compiled.fuel)
	require.Equal(t, interpreted.err == nil, compiled.err == nil)
	require.True(t, bytes.Equal(interpreted.memory, compiled.memory))
	return compiled
}

// emitStatements emits code that stays within the first page and writes no zeros.
func emitStatements(t *rapid.T, w *writer, depth int) {
	draw := func(maximum int) uint32 { return uint32(rapid.IntRange(0, maximum).Draw(t, "value")) }
	// Addresses near the end of a chunk test the overlap.
	emitAddress := func() *writer { return w.emitConstant(opI32Const, (1+draw(40))*ChunkBytes-draw(300)) }
	for range 1 + draw(6) {
		switch kind := rapid.SampledFrom([]string{"store", "store", "assign", "bulk", "if", "block", "loop"}).Draw(t, "kind"); {
		case kind == "assign":
			emitAddress().emitIndexed(opLocalSet, draw(2))
		case kind == "bulk" && draw(1) == 0:
			emitAddress().emit(opI32Const, 7).emitConstant(opI32Const, draw(5000)).emit(opPrefix, opMemoryFill, 0)
		case kind == "bulk":
			emitAddress().emitIndexed(opLocalGet, draw(2)).emitConstant(opI32Const, draw(5000)).emit(opPrefix, opMemoryCopy, 0, 0)
		case kind == "if" && depth < 2:
			emitStatements(t, w.emitConstant(opI32Const, draw(1)).emit(opIf, typeEmpty), depth+1)
			emitStatements(t, w.emit(opElse), depth+1)
			w.emit(opEnd)
		case kind == "block" && depth < 2:
			emitStatements(t, w.emit(opBlock, typeEmpty).emitConstant(opI32Const, draw(1)).emit(opBrIf, 0), depth+1)
			w.emit(opEnd)
		case kind == "loop" && depth == 0:
			emitStatements(t, w.emit(opI32Const, 2, opLocalSet, counterLocal, opLoop, typeEmpty), depth+1)
			w.emit(opLocalGet, counterLocal, opI32Const, 0x7f, opI32Add, opLocalTee, counterLocal, opBrIf, 0, opEnd)
		default:
			switch w.emitIndexed(opLocalGet, draw(2)); draw(3) {
			case 1: // The local changes while its old value is an operand.
				emitAddress().emitIndexed(opLocalSet, draw(2))
			case 2:
				w.emitConstant(opI32Const, draw(5000)).emit(opI32Add)
			case 3: // Another local passes through the value's position.
				w.emitIndexed(opLocalGet, draw(2)).emit(opI32Load8U, 0, 0, opI32Const, 0x7f, opI32Or, opFirstStore, 0).emitUint32(draw(300))
				continue
			}
			offset := rapid.SampledFrom([]uint32{0, maxNearOffset, maxNearOffset + 1, 3000}).Draw(t, "offset")
			w.emit(opI64Const, 0x7f, opFirstStore+1, 0).emitUint32(offset)
		}
	}
}

func TestRewrittenModuleWritesTheSameAndMarksEveryWrite(t *testing.T) {
	runForEachEngine(t, func(t *testing.T, engineVersion uint32) {
		rapid.Check(t, func(t *rapid.T) {
			var instructions writer
			emitStatements(t, &instructions, 0)
			original, rewritten := runModule(t, wazero.NewRuntimeConfigInterpreter(), buildModule(instructions...)), runRewritten(t, engineVersion, instructions...)
			require.NoError(t, original.err)
			require.NoError(t, rewritten.err)
			guest := rewritten.memory[GuestBase:]
			require.True(t, bytes.Equal(original.memory, guest))
			for chunk, mark := range rewritten.memory[:ChunkCount] {
				if mark == 1 {
					clear(guest[chunk*ChunkBytes : (chunk+1)*ChunkBytes+ChunkOverlapBytes])
				}
			}
			require.Empty(t, bytes.Trim(guest, "\x00"))
		})
	})
}

func TestGuestCannotReachTheDirtyMap(t *testing.T) {
	runForEachEngine(t, func(t *testing.T, engineVersion uint32) {
		const minusOne = 0x7f
		for _, instructions := range [][]byte{
			{opI32Const, minusOne, opI32Const, 9, opI32Store8, 0, 0},
			{opI32Const, 0, opI32Const, 9, opI32Store8, 0, 0xff, 0xff, 0xff, 0xff, 0x0f},
			{opI32Const, minusOne, opI32Load8U, 0, 0, opDrop},
			{opI32Const, minusOne, opI32Const, 9, opI32Const, 1, opPrefix, opMemoryFill, 0},
			{opI32Const, minusOne, opI32Const, 0, opI32Const, 1, opPrefix, opMemoryCopy, 0, 0},
			{opI32Const, 0, opI32Const, minusOne, opI32Const, 1, opPrefix, opMemoryCopy, 0, 0},
		} {
			result := runRewritten(t, engineVersion, instructions...)
			require.Error(t, result.err)
			require.Empty(t, bytes.Trim(result.memory, "\x00"))
		}
	})
}

func TestUnboundedExecutionExhaustsALimit(t *testing.T) {
	runForEachEngine(t, func(t *testing.T, engineVersion uint32) {
		require.Negative(t, runRewritten(t, engineVersion, opLoop, typeEmpty, opBr, 0, opEnd).fuel)
		require.Negative(t, runRewritten(t, engineVersion, opI32Const, 0, opI32Const, 0, opI32Const, 0x80, 0x80, 0x80, 0x08, opPrefix, opMemoryFill, 0).fuel)
		// The padding keeps the depth below the interpreter's own limit.
		require.Negative(t, runRewritten(t, engineVersion, append([]byte{opBlock, typeEmpty, opCall, 0, opEnd}, bytes.Repeat([]byte{opNop}, 200)...)...).stack)
	})
}

func TestCodeAfterASkippedLoopIsCharged(t *testing.T) {
	runForEachEngine(t, func(t *testing.T, engineVersion uint32) {
		skippedLoop := []byte{opI32Const, 0, opIf, typeEmpty, opLoop, typeEmpty, opEnd, opEnd}
		require.EqualValues(t, initialFuel-101, runRewritten(t, engineVersion, append(skippedLoop, bytes.Repeat([]byte{opNop}, 100)...)...).fuel)
	})
}

func TestNaNPayloadIsCanonicalized(t *testing.T) {
	runForEachEngine(t, func(t *testing.T, engineVersion uint32) {
		const opF32Add, opF32Store = 0x92, 0x38
		result := runRewritten(t, engineVersion, opI32Const, 0, opF32Const, 1, 2, 0xc3, 0xff, opF32Const, 0, 0, 0, 0, opF32Add, opF32Store, 0, 0)
		require.Equal(t, []byte{0, 0, 0xc0, 0x7f}, result.memory[GuestBase:][:4])
	})
}

var refusedModules = map[string][]byte{
	"global_index=0":            buildModule(opI64Const, 1, opGlobalSet, 0),
	"local_index=9":             buildModule(opI64Const, 1, opLocalSet, 4+localStack),
	"function_index=1":          buildModule(opI32Const, 1, opCall, 1, opDrop),
	"encoding=e37f is negative": buildModule(opBlock, 0xe3, 0x7f, 0, opEnd),
	"block_type=1":              buildModule(opBlock, 1, opEnd),
	"opcode=0xfd":               buildModule(0xfd, 0),
	"opcode=0x26":               buildModule(0x26, 0),
	"opcode=0xfc09":             buildModule(opPrefix, 9, 0),
	"follow the function's end": buildModule(opEnd),
	"truncated":                 buildModule(opBlock, typeEmpty),
	"start function":            append(buildModule(), sectionStart, 1, 0),
	"initial_pages=513":         append([]byte(header), sectionMemory, 4, 1, 0, 0x81, 4),
	"vector length":             append([]byte(header), sectionType, 5, 0xff, 0xff, 0xff, 0xff, 0x0f),
}

func TestUnsupportedModuleIsRefused(t *testing.T) {
	runForEachEngine(t, func(t *testing.T, engineVersion uint32) {
		for expected, code := range refusedModules {
			_, err := Rewrite(code, engineVersion)
			require.ErrorContains(t, err, expected)
		}
	})
}

// FuzzRewrite checks that instrumentation never turns an invalid function into a valid one, or the
// reverse, and that no input panics.
func FuzzRewrite(f *testing.F) {
	f.Add([]byte{opLocalGet, 0, opLocalGet, 1, opI32Store8, 0, 0, opLoop, typeEmpty, opCall, 0, opEnd})
	for _, code := range refusedModules {
		f.Add(code[len(header):])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, engineVersion := range testedEngineVersions {
			_, _ = Rewrite(append([]byte(header), data...), engineVersion)
			if module, err := Rewrite(buildModule(data...), engineVersion); err == nil {
				runtime := wazero.NewRuntimeWithConfig(t.Context(), wazero.NewRuntimeConfigInterpreter())
				_, originalErr := runtime.CompileModule(t.Context(), buildModule(data...))
				_, rewrittenErr := runtime.CompileModule(t.Context(), module.Code)
				require.Equal(t, originalErr == nil, rewrittenErr == nil, "original: %v, rewritten: %v", originalErr, rewrittenErr)
			}
		}
	})
}
