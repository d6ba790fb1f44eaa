package execution

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// buildNestedModule returns a module that reads every local inside depth loops. The compiler gives
// each loop a parameter for each local.
func buildNestedModule(depth int) []byte {
	const prefix = "\x00asm\x01\x00\x00\x00" + "\x01\x04\x01\x60\x00\x00" + "\x03\x02\x01\x00" + "\x07\x11\x01\x0dmaren_execute\x00\x00"
	const codeSection, i64, localGet, drop, end, loop = 10, 0x7e, 0x20, 0x1a, 0x0b, "\x03\x40"
	body := slices.Concat(binary.AppendUvarint([]byte{1}, protocol.MaxWasmLocals), []byte{i64}, bytes.Repeat([]byte(loop), depth))
	for index := range uint64(protocol.MaxWasmLocals) {
		body = append(binary.AppendUvarint(append(body, localGet), index), drop)
	}
	body = append(body, bytes.Repeat([]byte{end}, depth+1)...)
	return protowire.AppendBytes(append([]byte(prefix), codeSection), protowire.AppendBytes([]byte{1}, body))
}

func TestModuleThatNeedsTooMuchMemoryToCompileIsRefused(t *testing.T) {
	t.Parallel()
	module := &pb.GuestModule{Code: buildNestedModule(2), CacheDirectory: t.TempDir(), MaxCompilationBytes: 128 << 20}
	process, err := startProcess(t.Context(), module)
	require.NoError(t, err)
	process.stop()

	module.Code = buildNestedModule(1000)
	_, err = startProcess(t.Context(), module)
	require.ErrorContains(t, err, "compilation exceeds max_memory_bytes=134217728")
}
