package bulk

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
)

// blockBytes is the unit in which later reads are compared with the first.
const blockBytes = 64 << 10

// ErrFileChanged reports a file that was written or replaced after it was opened.
var ErrFileChanged = errors.New("the file was written during its submission")

// fileVersion changes whenever a file is written or replaced, also with the same content.
type fileVersion struct {
	Inode              uint64 `json:"inode"`
	SizeBytes          int64  `json:"size_bytes"`
	ModificationUnixNs int64  `json:"modification_unix_ns"`
}

func getFileVersion(info os.FileInfo) fileVersion {
	return fileVersion{Inode: info.Sys().(*syscall.Stat_t).Ino, SizeBytes: info.Size(), ModificationUnixNs: info.ModTime().UnixNano()}
}

// checkedSource is a file whose readers all return the same bytes, or ErrFileChanged. It supports one
// reader at a time.
type checkedSource struct {
	file    *os.File
	version fileVersion
	// blockHashes holds the hash of each block at its first read.
	blockHashes [][sha256.Size]byte
}

func openCheckedSource(path string) (*checkedSource, error) {
	// Without O_NONBLOCK, opening a named pipe waits for a writer.
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = fmt.Errorf("%s is not a regular file, and so cannot be read again", path)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &checkedSource{file: file, version: getFileVersion(info)}, nil
}

// checkVersion accepts a file that has been moved or deleted, because it is still open.
func (s *checkedSource) checkVersion() error {
	if info, err := os.Stat(s.file.Name()); err == nil && getFileVersion(info) != s.version {
		return fmt.Errorf("%s: %w", s.file.Name(), ErrFileChanged)
	}
	return nil
}

// readBlock fills buffer, which has blockBytes, and returns the part of it that the block occupies.
func (s *checkedSource) readBlock(index int, buffer []byte) ([]byte, error) {
	offset := int64(index) * blockBytes
	if offset >= s.version.SizeBytes {
		return nil, io.EOF
	}
	block := buffer[:min(blockBytes, s.version.SizeBytes-offset)]
	if _, err := s.file.ReadAt(block, offset); errors.Is(err, io.EOF) {
		return nil, ErrFileChanged
	} else if err != nil {
		return nil, err
	}
	hash := sha256.Sum256(block)
	if index == len(s.blockHashes) {
		s.blockHashes = append(s.blockHashes, hash)
	}
	if hash != s.blockHashes[index] {
		return nil, ErrFileChanged
	}
	return block, nil
}

func (s *checkedSource) newReader() io.Reader {
	return &blockReader{source: s, buffer: make([]byte, blockBytes)}
}

type blockReader struct {
	source    *checkedSource
	buffer    []byte
	nextIndex int
	unread    bytes.Reader
}

func (r *blockReader) Read(output []byte) (int, error) {
	if r.unread.Len() == 0 {
		block, err := r.source.readBlock(r.nextIndex, r.buffer)
		if err != nil {
			return 0, err
		}
		r.nextIndex++
		r.unread.Reset(block)
	}
	return r.unread.Read(output)
}
