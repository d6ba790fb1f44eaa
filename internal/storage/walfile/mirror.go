package walfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/internal/storage/sector"
)

// MirrorSuffix turns the path of a File into that of its second copy.
const MirrorSuffix = ".mirror"

func listCopyPaths(path string) []string { return []string{path, path + MirrorSuffix} }

// mirroredFile holds the open copies.
type mirroredFile []vfs.File

func openMirroredFile(fs vfs.FS, path string) (copies mirroredFile, _ error) {
	for _, copyPath := range listCopyPaths(path) {
		file, err := fs.OpenReadWrite(copyPath, vfs.WriteCategoryUnspecified)
		if err != nil {
			return nil, errors.Join(err, copies.close())
		}
		copies = append(copies, file)
	}
	return copies, nil
}

func (m mirroredFile) writeAt(data []byte, offset int64) error {
	for _, file := range m {
		if _, err := file.WriteAt(data, offset); err != nil {
			return err
		}
	}
	return nil
}

// syncData syncs the copies concurrently. Either may be ahead after a power loss, since each suffices alone.
func (m mirroredFile) syncData() error {
	var syncs errgroup.Group
	for _, file := range m[1:] {
		syncs.Go(file.SyncData)
	}
	err := m[0].SyncData()
	return errors.Join(err, syncs.Wait())
}

func (m mirroredFile) close() (err error) {
	for _, file := range m {
		err = errors.Join(err, file.Close())
	}
	return err
}

// mergeCopies returns the newest valid version of each sector, or nil if no copy exists, and whether each copy
// has that content. It omits the bytes after the last extent, which an interrupted addExtents leaves.
func mergeCopies(fs vfs.FS, path string) (merged []byte, areEqual bool, _ error) {
	var contents [][]byte
	for _, copyPath := range listCopyPaths(path) {
		if content, err := readFile(fs, copyPath); err == nil {
			contents = append(contents, content)
		} else if !errors.Is(err, os.ErrNotExist) {
			return nil, false, fmt.Errorf("read file=%s: %w", copyPath, err)
		}
	}
	if len(contents) == 0 {
		return nil, false, nil
	}
	for offset, endOffset := int64(0), int64(pageBytes); offset < endOffset; offset += sector.SizeBytes {
		var newest sector.Sector
		var encoded []byte
		for _, content := range contents {
			// The ID of a log's sector and the tag of a header's sector only grow.
			s, isValid := sector.Decode(content, offset)
			if isValid && (encoded == nil || s.ID > newest.ID || s.ID == newest.ID && s.Tag > newest.Tag) {
				newest, encoded = s, content[offset:offset+sector.SizeBytes]
			}
		}
		if encoded == nil {
			return nil, false, fmt.Errorf("%w: neither file=%s nor its mirror has a valid sector at offset=%d", ErrDamaged, path, offset)
		}
		if offset == 0 {
			endOffset = getExtentOffset(int(newest.Tag))
		}
		merged = append(merged, encoded...)
	}
	differs := func(content []byte) bool { return !slices.Equal(content, merged) }
	return merged, len(contents) == len(listCopyPaths(path)) && !slices.ContainsFunc(contents, differs), nil
}

func readFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}

// replaceCopies replaces each copy atomically. The caller must sync the directory.
func replaceCopies(fs vfs.FS, path string, content []byte) error {
	for _, copyPath := range listCopyPaths(path) {
		temporaryPath := copyPath + ".tmp"
		file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if _, err = file.WriteAt(content, 0); err == nil {
			err = file.SyncData()
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
		if err := fs.Rename(temporaryPath, copyPath); err != nil {
			return err
		}
	}
	return nil
}
