// Package markfile keeps one small record, such as a high-water mark, durable at the cost of one
// fdatasync that needs no commit of the file system's journal.
//
// The file has two slots of equal size, and a write overwrites the one that lacks the durable record.
// Each sector holds the generation of its record as its ID, and the sector count of a slot as its tag. A
// record ends with its first sector that is not full. Package sector tells a torn write from damage.
package markfile

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/maren-ledger/maren/internal/storage/sector"
)

// slotAlignmentSectors keeps the slots in different pages of 4 KiB.
const slotAlignmentSectors = 8

// Content is what a file holds. It is zero for a missing file.
type Content struct {
	// Record is the newest complete record, or nil. After a power loss it is that of the last
	// successful Store or Sync, or a later one.
	Record []byte
	// IsDamaged reports that a newer record than Record may have been durable. A power loss never sets it.
	IsDamaged bool
}

// File is not safe for concurrent use. After an error, the next write replaces the whole file.
type File struct {
	fs   vfs.FS
	path string
	// file is nil while the file is missing or damaged.
	file vfs.File
	layout
	hasUnsyncedRecord bool
	buffer            []byte
}

type layout struct {
	slotSectorCount int
	// freeSlotIndex is that of the slot without the durable record.
	freeSlotIndex int
	// generation is the highest of any sector, so that the sectors of two torn writes form no record.
	generation uint64
}

// Read changes no file.
func Read(fs vfs.FS, path string) (Content, error) {
	content, _, err := readFile(fs, path)
	return content, err
}

// Open makes the returned record durable. The first write creates a missing file, or replaces a damaged one.
func Open(fs vfs.FS, path string) (*File, Content, error) {
	content, stored, err := readFile(fs, path)
	if err != nil {
		return nil, Content{}, err
	}
	f := &File{fs: fs, path: path, layout: stored}
	if content.Record != nil && !content.IsDamaged {
		if err := f.openDurably(); err != nil {
			return nil, Content{}, f.handleError(err)
		}
	}
	return f, content, nil
}

func readFile(fs vfs.FS, path string) (content Content, stored layout, err error) {
	file, err := fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return Content{}, layout{}, nil
	} else if err != nil {
		return Content{}, layout{}, err
	}
	encoded, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return Content{}, layout{}, fmt.Errorf("read file=%s: %w", path, err)
	}
	content, stored = decodeFile(encoded)
	return content, stored, nil
}

func decodeFile(encoded []byte) (content Content, stored layout) {
	for offset := 0; offset < len(encoded); offset += sector.SizeBytes {
		if s, isValid := sector.Decode(encoded, int64(offset)); isValid {
			stored.slotSectorCount, stored.generation = int(s.Tag), max(stored.generation, s.ID)
		} else {
			content.IsDamaged = true
		}
	}
	var newestGeneration uint64
	for slotIndex := range 2 {
		if record, generation := decodeRecord(encoded, stored.getSlotOffset(slotIndex)); generation > newestGeneration {
			content.Record, newestGeneration, stored.freeSlotIndex = record, generation, 1-slotIndex
		}
	}
	content.IsDamaged = content.IsDamaged || content.Record == nil || int64(len(encoded)) != stored.getSlotOffset(2)
	return content, stored
}

// decodeRecord returns generation 0 for an empty slot or an incomplete record.
func decodeRecord(encoded []byte, offset int64) (record []byte, generation uint64) {
	first, _ := sector.Decode(encoded, offset)
	for record = []byte{}; ; offset += sector.SizeBytes {
		s, isValid := sector.Decode(encoded, offset)
		if !isValid || s.ID != first.ID {
			return nil, 0
		}
		if record = append(record, s.Payload...); len(s.Payload) < sector.MaxPayloadBytes {
			return record, s.ID
		}
	}
}

func (l layout) getSlotOffset(slotIndex int) int64 {
	return int64(slotIndex) * int64(l.slotSectorCount) * sector.SizeBytes
}

// Store returns once record is durable.
func (f *File) Store(record []byte) error {
	if err := f.Write(record); err != nil {
		return err
	}
	return f.Sync()
}

// Write stores a record that survives the end of the process, and a power loss only after Sync. It
// syncs only if it must create the file or enlarge the slots.
func (f *File) Write(record []byte) error {
	f.generation++
	sectorCount := len(record)/sector.MaxPayloadBytes + 1
	if f.file == nil || sectorCount > f.slotSectorCount {
		return f.handleError(f.replaceFile(record, sectorCount))
	}
	offset := f.getSlotOffset(f.freeSlotIndex)
	f.hasUnsyncedRecord = true
	_, err := f.file.WriteAt(f.encodeRecord(record, offset), offset)
	return f.handleError(err)
}

// Sync makes the record of the last successful Write durable.
func (f *File) Sync() error {
	if !f.hasUnsyncedRecord {
		return nil
	}
	if f.file == nil {
		return fmt.Errorf("sync file=%s: %w", f.path, os.ErrClosed)
	}
	if err := f.file.SyncData(); err != nil {
		return f.handleError(err)
	}
	f.hasUnsyncedRecord, f.freeSlotIndex = false, 1-f.freeSlotIndex
	return nil
}

func (f *File) encodeRecord(record []byte, offset int64) []byte {
	f.buffer = f.buffer[:0]
	for start := 0; start <= len(record); start += sector.MaxPayloadBytes {
		payload := record[start:min(len(record), start+sector.MaxPayloadBytes)]
		f.buffer = sector.Append(f.buffer, offset+int64(len(f.buffer)), sector.Sector{ID: f.generation, Tag: uint32(f.slotSectorCount), Payload: payload})
	}
	return f.buffer
}

// replaceFile leaves space for a record of twice the size.
func (f *File) replaceFile(record []byte, sectorCount int) error {
	if err := f.Close(); err != nil {
		return err
	}
	f.slotSectorCount, f.freeSlotIndex = (2*sectorCount/slotAlignmentSectors+1)*slotAlignmentSectors, 1
	encoded := f.encodeRecord(record, 0)
	for int64(len(encoded)) < f.getSlotOffset(2) {
		encoded = sector.Append(encoded, int64(len(encoded)), sector.Sector{Tag: uint32(f.slotSectorCount)})
	}
	temporaryPath := f.path + ".tmp"
	file, err := f.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(encoded)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := f.fs.Rename(temporaryPath, f.path); err != nil {
		return err
	}
	f.hasUnsyncedRecord = false
	return f.openDurably()
}

// openDurably syncs what a killed process may have left in the page cache.
func (f *File) openDurably() error {
	file, err := f.fs.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	f.file = file
	directory, err := f.fs.OpenDir(f.fs.PathDir(f.path))
	if err != nil {
		return err
	}
	return errors.Join(file.SyncData(), directory.Sync(), directory.Close())
}

func (f *File) handleError(err error) error {
	if err == nil {
		return nil
	}
	return errors.Join(fmt.Errorf("write file=%s: %w", f.path, err), f.Close())
}

// Close does not sync.
func (f *File) Close() error {
	file := f.file
	if file == nil {
		return nil
	}
	f.file = nil
	return file.Close()
}
