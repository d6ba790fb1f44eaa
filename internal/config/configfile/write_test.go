package configfile

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func requireOnlyFile(t *testing.T, path, expected string) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(content))
	require.NoFileExists(t, path+TemporarySuffix)
}

func TestOverlappingWriterIsRefusedAndDamagesNothing(t *testing.T) {
	path := filepath.Join(t.TempDir(), "claims.backup")
	var overlappingErr error
	require.NoError(t, WriteStream(path, SecretMode, func(output io.Writer) error {
		_, firstErr := io.WriteString(output, "first half, ")
		overlappingErr = WriteStream(path, SecretMode, func(io.Writer) error { return errors.New("interrupted") })
		_, secondErr := io.WriteString(output, "second half")
		return errors.Join(firstErr, secondErr)
	}))
	require.ErrorContains(t, overlappingErr, "another command is writing")
	requireOnlyFile(t, path, "first half, second half")
}

func TestConcurrentWritesEachLeaveAWholeFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "genesis.json")
	var writers errgroup.Group
	for index := range 16 {
		writers.Go(func() error {
			if err := Write(path, bytes.Repeat([]byte{byte(index)}, 1000+index), PublicMode); err != nil {
				return err
			}
			content, err := os.ReadFile(path)
			if err == nil && (len(content) == 0 || !bytes.Equal(content, bytes.Repeat(content[:1], 1000+int(content[0])))) {
				return errors.New("the file mixes several writes")
			}
			return err
		})
	}
	require.NoError(t, writers.Wait())
	require.NoFileExists(t, path+TemporarySuffix)
}

func TestAbandonedTemporaryFilePassesOnNeitherModeNorReaders(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.key")
	require.NoError(t, os.WriteFile(path+TemporarySuffix, []byte("abandoned"), PublicMode))
	reader, err := os.Open(path + TemporarySuffix)
	require.NoError(t, err)
	defer func() { require.NoError(t, reader.Close()) }()

	require.NoError(t, Write(path, []byte("secret"), SecretMode))
	requireOnlyFile(t, path, "secret")
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, SecretMode, info.Mode())
	content, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, "abandoned", string(content))
}

func TestWriteStreamReplacesNoLink(t *testing.T) {
	path := filepath.Join(t.TempDir(), "latest.backup")
	require.NoError(t, os.Symlink("monday.backup", path))
	require.ErrorContains(t, WriteStream(path, SecretMode, func(io.Writer) error { return nil }), "not a regular file")
}
