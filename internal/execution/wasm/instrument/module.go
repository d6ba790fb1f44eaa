package instrument

import (
	"bytes"
	"fmt"
	"strconv"

	"github.com/maren-ledger/maren/protocol"
)

// Exported i64 globals of a rewritten module. The host sets the first two before every call.
const (
	// FuelGlobal holds the remaining fuel.
	FuelGlobal = "maren:fuel"
	// StackGlobal holds the remaining stack bytes.
	StackGlobal = "maren:stack"
	// PagesGlobal holds the memory size that the guest sees. It exceeds MaxPages after the trap of a
	// memory.grow.
	PagesGlobal = "maren:pages"
	// ValueBytesGlobal holds the result of GetValueBytes, so that one compiled module serves every engine
	// version. It is 0 at first.
	ValueBytesGlobal = "maren:value_bytes"
)

const (
	header = "\x00asm\x01\x00\x00\x00"

	sectionCustom, sectionType, sectionImport, sectionFunction, sectionTable = 0, 1, 2, 3, 4
	sectionMemory, sectionGlobal, sectionExport, sectionStart                = 5, 6, 7, 8
	sectionElement, sectionCode, sectionData, sectionDataCount               = 9, 10, 11, 12

	kindFunction, kindGlobal = 0, 3
)

// Module is a rewritten module.
type Module struct {
	Code []byte
	// StateGlobals names the exported globals that, with the memory, are all of the guest's state.
	StateGlobals []string
}

// signature holds value types.
type signature struct{ parameters, results []byte }

type moduleRewriter struct {
	// replacesFloatCode selects the code of float.go.
	replacesFloatCode bool
	types             []signature
	// functions holds the imported functions, and then the defined ones.
	functions                []signature
	importCount, globalCount uint32
	initialPages             uint32
	globalTypes              []byte
	mutableGlobals           []uint32
	// These are the indexes of the added globals.
	fuel, stack, pages, valueBytes uint32
	stateGlobals                   []string
	// location names the part being read, for errors.
	location string
}

// Rewrite instruments a module for an engine version. Its error gives the reason for refusing the module.
func Rewrite(code []byte, engineVersion uint32) (_ *Module, err error) {
	if err := protocol.CheckSize("module", len(code), protocol.MaxWasmBytes); err != nil {
		return nil, err
	}
	if !bytes.HasPrefix(code, []byte(header)) {
		return nil, fmt.Errorf("not a WebAssembly binary: header=%.8q, expected %q", code, header)
	}
	m := &moduleRewriter{location: "section list", replacesFloatCode: engineVersion >= firstEngineWithIntegerFloatCode}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case rejection:
			err = fmt.Errorf("%s: %w", m.location, cause.error)
		default:
			panic(cause)
		}
	}()
	sections, output := splitSections(code[len(header):]), writer(header)
	for _, step := range []struct {
		id      byte
		name    string
		rewrite func(*reader, *writer)
	}{
		{sectionType, "type", m.rewriteTypes},
		{sectionImport, "import", copyAfter(m.readImports)},
		{sectionFunction, "function", m.rewriteFunctions},
		{sectionTable, "table", copyAfter(checkTables)},
		{sectionMemory, "memory", m.rewriteMemory},
		{sectionGlobal, "global", m.rewriteGlobals},
		{sectionExport, "export", m.rewriteExports},
		{sectionElement, "element", copyAfter(m.checkElements)},
		{sectionCode, "code", m.rewriteCode},
		{sectionData, "data", m.rewriteData},
	} {
		m.location = step.name + " section"
		section, found := sections[step.id]
		if !found {
			section = reader{0} // An empty vector.
		}
		var rewritten writer
		if step.rewrite(&section, &rewritten); len(section) > 0 {
			rejectf("%d trailing bytes", len(section))
		}
		output.emit(step.id).emitSized(rewritten)
	}
	return &Module{Code: output, StateGlobals: m.stateGlobals}, nil
}

func splitSections(r reader) map[byte]reader {
	sections := map[byte]reader{}
	for len(r) > 0 {
		id := r.readByte()
		if id == sectionStart {
			rejectf("a start function is not supported; export it as _initialize")
		}
		if _, repeated := sections[id]; id > sectionDataCount || repeated && id != sectionCustom {
			rejectf("section_id=%d is repeated or not supported", id)
		}
		sections[id] = r.readSized()
	}
	return sections
}

func copyAfter(read func(*reader)) func(*reader, *writer) {
	return func(r *reader, w *writer) {
		w.emit(*r...)
		read(r)
	}
}

// extendVector copies a section's vector with room for addedCount more entries, and returns its
// original length. Added entries go last, so no index of the guest changes.
func extendVector(r *reader, w *writer, addedCount uint32) uint32 {
	count := r.readCount()
	w.emitUint32(count + addedCount).emit(*r...)
	return count
}

func (m *moduleRewriter) rewriteTypes(r *reader, w *writer) {
	for range extendVector(r, w, helperCount) {
		r.expectByte("type form", typeFunction)
		parameters := r.readValueTypes("parameter_count")
		m.types = append(m.types, signature{parameters, r.readValueTypes("result_count")})
	}
	w.emit(helperTypes...)
}

func (m *moduleRewriter) readImports(r *reader) {
	m.importCount = r.readCount()
	for range m.importCount {
		if module, name := r.readSized(), r.readSized(); r.readByte() != kindFunction {
			rejectf("import %.64q of module %.64q is not a function", name, module)
		}
		m.functions = append(m.functions, m.types[m.readTypeIndex(r)])
	}
}

func (m *moduleRewriter) rewriteFunctions(r *reader, w *writer) {
	for range extendVector(r, w, helperCount) {
		m.functions = append(m.functions, m.types[m.readTypeIndex(r)])
	}
	for helper := range helperCount {
		w.emitUint32(uint32(len(m.types)) + helper)
	}
}

func (m *moduleRewriter) countFunctions() uint32 { return uint32(len(m.functions)) }

func (m *moduleRewriter) readTypeIndex(r *reader) uint32 {
	return r.readBounded("type_index", len(m.types)-1)
}

func (m *moduleRewriter) readFunctionIndex(r *reader) uint32 {
	return r.readBounded("function_index", int(m.countFunctions())-1)
}

func checkTables(r *reader) {
	for range r.readBounded("table_count", 1) {
		r.expectByte("table type", typeFuncref)
		r.readMinimum("table_size", protocol.MaxWasmTableEntries)
	}
}

func (m *moduleRewriter) rewriteMemory(r *reader, w *writer) {
	for range r.readBounded("memory_count", 1) {
		m.initialPages = r.readMinimum("initial_pages", MaxPages)
	}
	w.emit(1, 1).emitUint32(MemoryBytes / PageBytes).emitUint32(MemoryBytes / PageBytes)
}

func (m *moduleRewriter) rewriteGlobals(r *reader, w *writer) {
	addedValues := []uint32{0, 0, m.initialPages, 0}
	if m.globalCount = extendVector(r, w, uint32(len(addedValues))); m.globalCount > protocol.MaxWasmGlobals {
		rejectf("global_count=%d exceeds the maximum of %d", m.globalCount, protocol.MaxWasmGlobals)
	}
	for index := range m.globalCount {
		m.globalTypes = append(m.globalTypes, r.readValueType())
		if isMutable := r.readByte() != 0; isMutable {
			m.mutableGlobals = append(m.mutableGlobals, index)
		}
		r.skipConstant(r.readByte())
		r.expectByte("initializer terminator", opEnd)
	}
	m.fuel, m.stack, m.pages, m.valueBytes = m.globalCount, m.globalCount+1, m.globalCount+2, m.globalCount+3
	for _, value := range addedValues {
		w.emit(typeI64, 1).emitConstant(opI64Const, value).emit(opEnd)
	}
}

// rewriteExports keeps the guest's functions and adds the globals that the host manages.
func (m *moduleRewriter) rewriteExports(r *reader, w *writer) {
	var entries writer
	var count uint32
	addExport := func(name string, kind byte, index uint32) {
		entries.emitSized([]byte(name)).emitIndexed(kind, index)
		count++
	}
	for range r.readCount() {
		if name := r.readSized(); r.readByte() == kindFunction {
			addExport(string(name), kindFunction, m.readFunctionIndex(r))
		} else {
			r.readUint32()
		}
	}
	addExport(FuelGlobal, kindGlobal, m.fuel)
	addExport(StackGlobal, kindGlobal, m.stack)
	addExport(PagesGlobal, kindGlobal, m.pages)
	addExport(ValueBytesGlobal, kindGlobal, m.valueBytes)
	m.stateGlobals = []string{PagesGlobal}
	for _, index := range m.mutableGlobals {
		name := "maren:global" + strconv.Itoa(int(index))
		addExport(name, kindGlobal, index)
		m.stateGlobals = append(m.stateGlobals, name)
	}
	w.emitUint32(count).emit(entries...)
}

func (m *moduleRewriter) checkElements(r *reader) {
	for range r.readCount() {
		r.expectByte("segment mode", 0)
		r.readOffset(protocol.MaxWasmTableEntries)
		for range r.readCount() {
			m.readFunctionIndex(r)
		}
	}
}

func (m *moduleRewriter) rewriteCode(r *reader, w *writer) {
	count := r.readCount()
	defined := m.functions[m.importCount:]
	if int(count) != len(defined) {
		rejectf("body_count=%d, expected %d", count, len(defined))
	}
	w.emitUint32(count + helperCount)
	for index, function := range defined {
		m.location = "function " + strconv.Itoa(int(m.importCount)+index)
		w.emitSized(m.rewriteBody(r.readSized(), function.parameters))
	}
	w.emitSized(m.buildGrowHelper()).emitSized(m.buildBulkHelper(opMemoryCopy)).emitSized(m.buildBulkHelper(opMemoryFill))
}

func (m *moduleRewriter) rewriteData(r *reader, w *writer) {
	count, memoryBytes := r.readCount(), int(m.initialPages)*PageBytes
	w.emitUint32(count)
	for range count {
		r.expectByte("segment mode", 0)
		offset := r.readOffset(memoryBytes)
		data := r.readBytes(r.readBounded("segment size_bytes", memoryBytes-int(offset)))
		w.emit(0).emitConstant(opI32Const, GuestBase+offset).emit(opEnd).emitSized(data)
	}
}
