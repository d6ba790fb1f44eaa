package instrument

import (
	"math"
	"slices"
)

const (
	// maxTrackedValues keeps the rewrite linear in the code size.
	maxTrackedValues = 16
	// unknownOperand stands for a value that is not known to equal a local.
	unknownOperand = math.MaxUint32
)

// accessTracker finds the accesses of straight-line code that share a base local, and so can share
// one bounds check and one mark: mostly those of a stack frame. Forgetting a fact is always safe.
type accessTracker struct {
	// operands holds the top of the operand stack: for each value, the local that it equals.
	operands       trackedValues
	probed, marked trackedValues
}

// trackedValues keeps its latest maxTrackedValues entries.
type trackedValues []uint32

func (v *trackedValues) push(value uint32) {
	if len(*v) == maxTrackedValues {
		*v = slices.Delete(*v, 0, 1)
	}
	*v = append(*v, value)
}

func (v *trackedValues) pop() (value uint32) {
	if len(*v) == 0 {
		return unknownOperand
	}
	value, *v = (*v)[len(*v)-1], (*v)[:len(*v)-1]
	return value
}

// insert reports whether the value was absent.
func (v *trackedValues) insert(value uint32) (isNew bool) {
	if isNew = !slices.Contains(*v, value); isNew {
		v.push(value)
	}
	return isNew
}

func (t *accessTracker) forgetOperands() { t.operands = t.operands[:0] }

// forgetAll applies at a label, where other paths join.
func (t *accessTracker) forgetAll() {
	t.operands, t.probed, t.marked = t.operands[:0], t.probed[:0], t.marked[:0]
}

// trackOperation applies an instruction with one result.
func (t *accessTracker) trackOperation(operandCount int) {
	for range operandCount {
		t.operands.pop()
	}
	t.operands.push(unknownOperand)
}

func (t *accessTracker) trackLocal(opcode byte, local uint32) {
	if opcode != opLocalGet {
		if t.operands.pop(); slices.Contains(t.operands, local) {
			t.forgetOperands()
		}
		isLocal := func(base uint32) bool { return base == local }
		t.probed, t.marked = slices.DeleteFunc(t.probed, isLocal), slices.DeleteFunc(t.marked, isLocal)
	}
	if opcode != opLocalSet {
		t.operands.push(local)
	}
}

// trackAccess applies a load or store, and returns the local that holds its address.
func (t *accessTracker) trackAccess(isStore bool) (base uint32) {
	if isStore {
		t.operands.pop()
		return t.operands.pop()
	}
	defer t.operands.push(unknownOperand)
	return t.operands.pop()
}
