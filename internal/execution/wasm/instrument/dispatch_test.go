package instrument

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tetratelabs/wazero"
	"pgregory.net/rapid"
)

// drawDispatchLoop returns instructions that store a digest of the blocks which they visit. Their jumps go forward,
// backward, past the table and out of the loop, and some only resemble a jump.
func drawDispatchLoop(t *rapid.T) (w writer) {
	const nextLocal, otherLocal, digestLocal, maxVisits, opI32Mul, opI32And, opI32Store = 0, 1, 2, 40, 0x6c, 0x71, 0x36
	blockCount := rapid.Uint32Range(1, 6).Draw(t, "block_count")
	w.emit(opBlock, typeEmpty, opLoop, typeEmpty)
	for range blockCount {
		w.emit(opBlock, typeEmpty)
	}
	labels := rapid.SliceOfN(rapid.Uint32Range(0, blockCount), 1, 70).Draw(t, "labels")
	w.emit(opLocalGet, nextLocal).emitIndexed(opBrTable, uint32(len(labels)-1))
	for _, label := range labels {
		// The loop's own label would repeat the br_table for ever, so the enclosing block replaces it.
		w.emitUint32(label + label/blockCount)
	}
	for index := range blockCount {
		w.emit(opEnd, opLocalGet, digestLocal, opI32Const, 31, opI32Mul, opI32Const, byte(index), opI32Add, opLocalGet, nextLocal, opI32Add)
		w.emit(opLocalSet, digestLocal, opI32Const, 0, opLocalGet, digestLocal, opI32Store, 0, 0)
		w.emit(opLocalGet, counterLocal, opI32Const, 1, opI32Add, opLocalTee, counterLocal, opI32Const, maxVisits, opI32GtU)
		w.emit(opIf, typeEmpty, opReturn, opEnd)
		label := blockCount - 1 - index
		w.emit(opLocalGet, counterLocal, opI32Const, rapid.ByteMax(3).Draw(t, "mask"), opI32And, opIf, typeEmpty)
		// The last two constants are -1, and 1 in a long encoding.
		constants := [][]byte{{0}, {1}, {2}, {3}, {9}, {0xc1, 0}, {0x80, 0x80, 1}, {0x7f}, {0x81, 0x80, 0x80, 0}}
		w.emit(opI32Const).emit(rapid.SampledFrom(constants).Draw(t, "constant")...)
		w.emit(opLocalSet, rapid.SampledFrom([]byte{nextLocal, nextLocal, nextLocal, otherLocal}).Draw(t, "local"))
		w.emitIndexed(opBr, label+1+rapid.SampledFrom([]uint32{0, 0, 0, 1}).Draw(t, "label_offset")).emit(opEnd)
		// A block at the depth of one that has ended is no target of the table.
		w.emit(opBlock, typeEmpty, opLocalGet, counterLocal, opI32Const, 4, opI32And, opBrIf, 0)
		w.emit(opI32Const, rapid.ByteMax(6).Draw(t, "inner_constant"), opLocalSet, nextLocal).emitIndexed(opBr, label+1).emit(opEnd)
	}
	return *w.emit(opEnd, opEnd)
}

func TestDirectJumpsKeepTheControlFlow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		code := buildModule(append(drawDispatchLoop(t), drawDispatchLoop(t)...)...)
		expected := runModule(t, wazero.NewRuntimeConfigInterpreter(), code)
		require.NoError(t, expected.err)
		rewritten, err := Rewrite(code, firstEngineWithDirectJumps)
		require.NoError(t, err)
		actual := runModule(t, wazero.NewRuntimeConfigInterpreter(), rewritten.Code)
		require.NoError(t, actual.err)
		require.Equal(t, expected.memory[:4], actual.memory[GuestBase:][:4])
	})
}

func TestOnlyEngine4SkipsTheDispatchOfAForwardJump(t *testing.T) {
	instructions := []byte{
		opLoop, typeEmpty, opBlock, typeEmpty, opBlock, typeEmpty, opLocalGet, 0, opBrTable, 1, 0, 1, opEnd,
		opI32Const, 1, opLocalSet, 0, opBr, 1, opEnd, opEnd,
	}
	const dispatchFuel, jumpFuel = 2, 3
	require.EqualValues(t, initialFuel-2*dispatchFuel-jumpFuel, runRewritten(t, 3, instructions...).fuel)
	require.EqualValues(t, initialFuel-dispatchFuel-jumpFuel, runRewritten(t, 4, instructions...).fuel)
}
