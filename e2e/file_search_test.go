package e2e

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/sector"
)

// searchFiles returns the files below root that hold one of texts, also in a compressed block. It reads the formats
// without their indexes, so it finds pruned and obsolete records too. isComplete is false if a file changed meanwhile.
func searchFiles(t *testing.T, root string, texts ...string) (paths []string, isComplete bool) {
	isComplete = true
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && entry.Type().IsRegular() {
			content, err = os.ReadFile(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			isComplete = false
			return nil
		} else if err != nil {
			return err
		}
		decoded, isDecoded := decodeFile(t, entry.Name(), content)
		isComplete = isComplete && isDecoded
		for _, text := range texts {
			if bytes.Contains(content, []byte(text)) || bytes.Contains(decoded, []byte(text)) {
				paths = append(paths, strings.TrimPrefix(path, root))
				break
			}
		}
		return nil
	})
	require.NoError(t, err)
	return paths, isComplete
}

func decodeFile(t *testing.T, name string, content []byte) (decoded []byte, isComplete bool) {
	switch {
	case strings.HasSuffix(name, ".open"), strings.HasSuffix(name, ".sealed"):
		return decodeSegment(content)
	case name == "write-ahead-0", name == "write-ahead-1":
		return decodeWriteAheadFile(content), true
	case strings.HasSuffix(name, ".sst"):
		return decodeTable(t, content)
	}
	return nil, true
}

// decodeSegment follows docs/round-log.md.
func decodeSegment(content []byte) (decoded []byte, isComplete bool) {
	const markerBytes, sizeOffset, headerBytes, checksumBytes = 8, 12, 36, 4
	for rest := content; len(rest) >= headerBytes && bytes.Equal(rest[:markerBytes], content[:markerBytes]); {
		end := headerBytes + int(binary.BigEndian.Uint32(rest[sizeOffset:]))
		if end+checksumBytes > len(rest) {
			return decoded, false
		}
		body, err := s2.Decode(nil, rest[headerBytes:end])
		if err != nil {
			return decoded, false
		}
		decoded, rest = append(decoded, body...), rest[end+checksumBytes:]
	}
	return decoded, true
}

// decodeWriteAheadFile reads the groups of every generation. Of a partly overwritten one, it returns the compressed rest.
func decodeWriteAheadFile(content []byte) (decoded []byte) {
	var group []byte
	finishGroup := func() {
		if sizeBytes, err := s2.DecodedLen(group); err == nil && sizeBytes < 1<<28 {
			if body, err := s2.Decode(nil, group); err == nil {
				group = body
			}
		}
		decoded, group = append(decoded, group...), nil
	}
	var generation uint64
	for offset := 0; offset < len(content); offset += sector.SizeBytes {
		read, _ := sector.Decode(content, int64(offset))
		if read.Tag > 0 || read.ID != generation {
			finishGroup()
		}
		generation, group = read.ID, append(group, read.Payload...)
	}
	finishGroup()
	return decoded
}

// decodeTable returns every version of every value in a table of Pebble. One that is being written has no footer yet.
func decodeTable(t *testing.T, content []byte) (decoded []byte, isComplete bool) {
	reader, err := sstable.NewMemReader(content, sstable.ReaderOptions{})
	if err != nil {
		return nil, false
	}
	defer func() { require.NoError(t, reader.Close()) }()
	rows, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.DebugHandlesBlobContext)
	require.NoError(t, err)
	defer func() { require.NoError(t, rows.Close()) }()
	for row := rows.First(); row != nil; row = rows.Next() {
		value, _, err := row.Value(nil)
		require.NoError(t, err)
		decoded = append(append(decoded, row.K.UserKey...), value...)
	}
	return decoded, true
}
