package walfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/maren-ledger/maren/internal/storage/sector"
)

const (
	// CopyCount is the number of copies of each sector in the file.
	CopyCount = 2
	// stripeBytes is the distance between the copies of a sector. The file holds one stripe of each copy in turn.
	// No request to the disk covers both unless a sync covers as many bytes.
	stripeBytes = 2 * extentBytes
)

// getFileOffset takes an offset within one copy.
func getFileOffset(copyIndex int, offset int64) int64 {
	return (offset/stripeBytes*CopyCount+int64(copyIndex))*stripeBytes + offset%stripeBytes
}

// SplitCopies returns the copies in the content of a file.
func SplitCopies(content []byte) (copies [CopyCount][]byte) {
	for index, stripe := range slices.Collect(slices.Chunk(content, stripeBytes)) {
		copies[index%CopyCount] = append(copies[index%CopyCount], stripe...)
	}
	return copies
}

// JoinCopies is the inverse of SplitCopies. It pads a copy with zeros where the other is longer.
func JoinCopies(copies [CopyCount][]byte) (content []byte) {
	for copyIndex, copyContent := range copies {
		for offset := 0; offset < len(copyContent); offset += stripeBytes {
			stripe := copyContent[offset:min(offset+stripeBytes, len(copyContent))]
			fileOffset := int(getFileOffset(copyIndex, int64(offset)))
			content = append(content, make([]byte, max(0, fileOffset+len(stripe)-len(content)))...)
			copy(content[fileOffset:], stripe)
		}
	}
	return content
}

// writeCopies takes an offset within one copy. Either copy may be ahead after a power loss, since each suffices alone.
func writeCopies(file vfs.File, data []byte, offset int64) error {
	for len(data) > 0 {
		sizeBytes := min(int64(len(data)), stripeBytes-offset%stripeBytes)
		for copyIndex := range CopyCount {
			if _, err := file.WriteAt(data[:sizeBytes], getFileOffset(copyIndex, offset)); err != nil {
				return err
			}
		}
		data, offset = data[sizeBytes:], offset+sizeBytes
	}
	return nil
}

// mergeCopies returns the newest valid version of each sector, or nil if the file does not exist, and whether each
// copy has that content. It omits the bytes after the last extent, which an interrupted addExtents leaves.
func mergeCopies(fs vfs.FS, path string) (merged []byte, areEqual bool, _ error) {
	content, err := readFile(fs, path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, fmt.Errorf("read file=%s: %w", path, err)
	}
	copies := SplitCopies(content)
	for offset, endOffset := int64(0), int64(pageBytes); offset < endOffset; offset += sector.SizeBytes {
		var newest sector.Sector
		var encoded []byte
		for _, copyContent := range copies {
			// The ID of a log's sector and the tag of a header's sector only grow.
			s, isValid := sector.Decode(copyContent, offset)
			if isValid && (encoded == nil || s.ID > newest.ID || s.ID == newest.ID && s.Tag > newest.Tag) {
				newest, encoded = s, copyContent[offset:offset+sector.SizeBytes]
			}
		}
		if encoded == nil {
			return nil, false, fmt.Errorf("%w: file=%s has no valid copy of the sector at offset=%d", ErrDamaged, path, getFileOffset(0, offset))
		}
		if offset == 0 {
			endOffset = getExtentOffset(int(newest.Tag))
		}
		merged = append(merged, encoded...)
	}
	return merged, slices.Equal(content, mirrorContent(merged)), nil
}

func mirrorContent(copyContent []byte) []byte {
	return JoinCopies([CopyCount][]byte{copyContent, copyContent})
}

func readFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}

// replaceCopies replaces the file atomically. The caller must sync the directory.
func replaceCopies(fs vfs.FS, path string, copyContent []byte) error {
	temporaryPath := path + ".tmp"
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = writeCopies(file, copyContent, 0); err == nil {
		err = file.SyncData()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return fs.Rename(temporaryPath, path)
}
