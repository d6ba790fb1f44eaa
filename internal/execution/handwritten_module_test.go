package execution

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/maren-ledger/maren/protocol"
)

const moduleHeader = "\x00asm\x01\x00\x00\x00"

const sectionType, sectionImport, sectionFunction, sectionMemory, sectionExport, sectionCode, sectionData = 1, 2, 3, 5, 7, 10, 11

func encodeSized(content string) string { return string(protowire.AppendString(nil, content)) }

func encodeSection(id byte, entries ...string) string {
	return string([]byte{id}) + encodeSized(string([]byte{byte(len(entries))})+strings.Join(entries, ""))
}

func TestDamagedCompilationCacheChangesNoOutcome(t *testing.T) {
	runForEachEngine(t, checkDamagedCompilationCache)
}

func checkDamagedCompilationCache(t *testing.T, engineVersion uint32) {
	// Each function calls set_result with 7 bytes at another address.
	code := []byte(moduleHeader +
		encodeSection(sectionType, "\x60\x00\x00", "\x60\x02\x7f\x7f\x00") +
		encodeSection(sectionImport, encodeSized("maren_v1")+encodeSized("set_result")+"\x00\x01") +
		encodeSection(sectionFunction, "\x00", "\x00") +
		encodeSection(sectionMemory, "\x00\x01") +
		encodeSection(sectionExport, encodeSized("maren_execute")+"\x00\x01") +
		encodeSection(sectionCode, encodeSized("\x00\x41\x00\x41\x07\x10\x00\x0b"), encodeSized("\x00\x41\x07\x41\x07\x10\x00\x0b")) +
		encodeSection(sectionData, "\x00\x41\x00\x0b"+encodeSized(`{"n":1}{"n":2}`)))
	directory := t.TempDir()
	executeCall := func() (entryPath string, entry os.FileInfo) {
		require.JSONEq(t, `{"n":1}`, startModule(t, code, engineVersion, directory).executeCall("call", "{}"))
		paths, err := filepath.Glob(filepath.Join(directory, "*", "*"))
		require.NoError(t, err)
		entry, err = os.Stat(paths[0])
		require.NoError(t, err)
		return paths[0], entry
	}
	path, compiled := executeCall()
	_, reused := executeCall()
	require.Equal(t, compiled.ModTime(), reused.ModTime(), "an intact entry is compiled again")

	// An entry starts with a magic number, wazero's version, the function count and the functions' offsets.
	const magicBytes, countBytes, offsetBytes = 6, 4, 8
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	offsets := content[magicBytes+1+int(content[magicBytes])+countBytes:]
	require.Empty(t, bytes.Trim(offsets[:offsetBytes], "\x00"))
	copy(offsets, offsets[offsetBytes:2*offsetBytes])
	require.NoError(t, os.WriteFile(path, content, 0o600))
	executeCall()
}

// The recursive function keeps the 128 results of each of eight calls, which is 8 KiB of native stack.
func TestMeteredStackLimitPrecedesThatOfTheCompiler(t *testing.T) {
	const callCount, callSelf, callProducer, callConsumer = 8, "\x10\x00", "\x10\x01", "\x10\x02"
	values := encodeSized(strings.Repeat("\x7e", protocol.MaxWasmParameters))
	code := moduleHeader +
		encodeSection(sectionType, "\x60\x00\x00", "\x60\x00"+values, "\x60"+values+"\x00") +
		encodeSection(sectionFunction, "\x00", "\x01", "\x02") +
		encodeSection(sectionExport, encodeSized("maren_execute")+"\x00\x00") +
		encodeSection(sectionCode,
			encodeSized("\x00"+strings.Repeat(callProducer, callCount)+callSelf+strings.Repeat(callConsumer, callCount)+"\x0b"),
			encodeSized("\x00"+strings.Repeat("\x42\x00", protocol.MaxWasmParameters)+"\x0b"),
			encodeSized("\x00\x0b"))
	runForEachEngine(t, func(t *testing.T, engineVersion uint32) {
		require.Equal(t, "stack_overflow", startModule(t, []byte(code), engineVersion, t.TempDir()).executeCall("call", "{}"))
	})
}
