package walfile

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestEveryPrefixOfACompressedLogHoldsItsSyncedBytes(t *testing.T) {
	file, source := openFile(t, vfs.NewMem()), rand.NewChaCha8([32]byte{})
	plain, err := file.CreateLog(1)
	require.NoError(t, err)
	writer, err := NewCompressingWriter(plain)
	require.NoError(t, err)
	var written []byte
	// syncedBytes maps the compressed size at each sync to the plain one.
	syncedBytes := map[int]int{}
	for _, sizeBytes := range []int{0, 1, 40, 0, 20} {
		data := make([]byte, sizeBytes)
		_, _ = source.Read(data)
		data = bytes.Repeat(data, 2000)
		require.NoError(t, writer.Append(data))
		require.NoError(t, writer.Sync())
		written = append(written, data...)
		syncedBytes[len(readLog(t, file, 1))] = len(written)
	}
	compressed, minSizeBytes := readLog(t, file, 1), 0
	for length := range len(compressed) + 1 {
		minSizeBytes = max(minSizeBytes, syncedBytes[length])
		torn := openFile(t, vfs.NewMem())
		writeLog(t, torn, 1, compressed[:length])
		content, err := torn.ReadCompressedLog(1)
		require.NoError(t, err, "length=%d", length)
		require.True(t, bytes.HasPrefix(written, content), "length=%d", length)
		require.GreaterOrEqual(t, len(content), minSizeBytes, "length=%d", length)
	}
	require.Equal(t, len(written), minSizeBytes)
}

func TestLogThatIsNotCompressedIsReportedAsDamaged(t *testing.T) {
	file := openFile(t, vfs.NewMem())
	writeLog(t, file, 1, []byte("no Zstandard frame"))
	_, err := file.ReadCompressedLog(1)
	require.ErrorIs(t, err, ErrDamaged)
}
