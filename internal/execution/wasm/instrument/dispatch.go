package instrument

import "slices"

// Go's compiler turns each function into a dispatch loop, which every jump passes:
//
//	loop (block ... (block (local.get $next) (br_table ...)) ... (i32.const 7) (local.set $next) (br $loop) ...)
//
// That costs an indirect branch, and makes all locals meet in the loop's header. From this engine version on, a jump
// to a later block branches there directly. The result is metered like any other branch.
const firstEngineWithDirectJumps = 4

// dispatchLoop is a loop that starts with a br_table of a local. It and its blocks have the empty type.
type dispatchLoop struct {
	// depth is the loop's index in functionRewriter.blocks.
	depth int
	local uint32
	// labels are those of the br_table, with the default last. blockCount blocks lie between it and the loop.
	labels     []uint32
	blockCount int
	// openCount of these blocks have not ended yet.
	openCount int
}

// detectDispatchLoop precedes the body of a loop with the empty type, which is the innermost block.
func (f *functionRewriter) detectDispatchLoop() {
	rest, loop := f.input, dispatchLoop{depth: len(f.blocks) - 1}
	for rest.skipPrefix(opBlock, typeEmpty) {
		loop.blockCount++
	}
	if f.dispatch.openCount > 0 || !rest.skipPrefix(opLocalGet) {
		return
	}
	if loop.local = rest.readUint32(); !rest.skipPrefix(opBrTable) {
		return
	}
	for range rest.readCount() + 1 {
		loop.labels = append(loop.labels, rest.readUint32())
	}
	loop.openCount = loop.blockCount
	f.dispatch = loop
}

// recordEnd takes the number of blocks that remain open.
func (d *dispatchLoop) recordEnd(blockCount int) {
	d.openCount = max(0, min(d.openCount, blockCount-d.depth-1))
}

// selectLabel returns the label that replaces that of the current br.
func (f *functionRewriter) selectLabel(label uint32) uint32 {
	d, constant, assignment := &f.dispatch, f.previous[0], f.previous[1]
	if d.openCount == 0 || int64(label) != int64(len(f.blocks)-1-d.depth) ||
		!constant.skipPrefix(opI32Const) || !assignment.skipPrefix(opLocalSet) || assignment.readUint32() != d.local {
		return label
	}
	index, isSmall := constant.readSmallConstant()
	// The outermost block has the ordinal 1.
	ordinal := int64(d.blockCount) - int64(d.labels[min(int(index), len(d.labels)-1)])
	if !isSmall || ordinal < 1 || ordinal > int64(d.openCount) {
		return label
	}
	return label - uint32(ordinal)
}

// skipPrefix consumes the bytes if the input starts with them.
func (r *reader) skipPrefix(prefix ...byte) (found bool) {
	if found = len(*r) >= len(prefix) && slices.Equal((*r)[:len(prefix)], prefix); found {
		*r = (*r)[len(prefix):]
	}
	return found
}

// readSmallConstant reads a well-formed signed integer, and reports whether it is non-negative with at most 3 bytes.
func (r reader) readSmallConstant() (value uint32, isSmall bool) {
	const maxBytes, moreBit, signBit = 3, 0x80, 0x40
	for index, encoded := range r[:min(len(r), maxBytes)] {
		value |= uint32(encoded&^moreBit) << (7 * index)
		if encoded&moreBit == 0 {
			return value, encoded&signBit == 0
		}
	}
	return 0, false
}
