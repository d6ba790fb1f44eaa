package roundlog

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/maren-ledger/maren/internal/storage/sector"
	"github.com/maren-ledger/maren/internal/storage/store"
)

const (
	// pageBytes aligns the header and each group for direct I/O. No write then touches an earlier group.
	pageBytes      = 4 << 10
	sectorsPerPage = pageBytes / sector.SizeBytes
)

// writeAheadFile holds only valid sectors and never changes its size. A sync therefore needs no commit of
// the file system's journal, and an invalid sector is damage, not a torn write.
//
// The ID of the first sector is the file's generation, and its tag is the file's sector count. Groups
// follow from the second page on. Each of their sectors has the generation as its ID, and the tag of a
// group's first one is its sector count. A writeAheadFile is not safe for concurrent use.
type writeAheadFile struct {
	file       vfs.File
	number     uint64
	isDirect   bool
	sizeBytes  int
	generation uint64
	// endOffset follows the last group, and usedBytes is its highest value since erasureTime.
	endOffset, usedBytes int
	erasureTime          time.Time
	// isTooSmall is set once the file has been half full, or has refused a group.
	isTooSmall bool
}

func getWriteAheadName(number uint64) string { return fmt.Sprintf("write-ahead-%d", number) }

// createWriteAheadFile takes a multiple of pageBytes. The name is durable when it returns.
func createWriteAheadFile(d *directory, number uint64, sizeBytes int) (_ *writeAheadFile, err error) {
	f := &writeAheadFile{number: number, sizeBytes: sizeBytes, generation: 1, endOffset: pageBytes, usedBytes: pageBytes, erasureTime: time.Now()}
	name := getWriteAheadName(number)
	if err := d.replaceFile(name, f.appendEmptyPrefix(make([]byte, 0, sizeBytes), sizeBytes)); err != nil {
		return nil, err
	}
	if f.file, err = d.fs.OpenReadWrite(d.getPath(name), vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	evictCachedPages(f.file.Fd(), int64(sizeBytes))
	f.isDirect = store.SetDirectIO(f.file.Fd(), true) == nil
	return f, nil
}

// appendEmptyPrefix appends the first prefixBytes of a file without groups to an empty buffer.
func (f *writeAheadFile) appendEmptyPrefix(buffer []byte, prefixBytes int) []byte {
	buffer = sector.Append(buffer, 0, sector.Sector{ID: f.generation, Tag: uint32(f.sizeBytes / sector.SizeBytes)})
	for len(buffer) < prefixBytes {
		buffer = sector.Append(buffer, int64(len(buffer)), sector.Sector{})
	}
	return buffer
}

// appendGroup returns once content is durable. It writes nothing if the file lacks the space.
func (f *writeAheadFile) appendGroup(content []byte) (hasSpace bool, _ error) {
	const payloadBytesPerPage = sectorsPerPage * sector.MaxPayloadBytes
	groupBytes := (len(content)/payloadBytesPerPage + 1) * pageBytes
	if f.endOffset+groupBytes > f.sizeBytes {
		return false, nil
	}
	buffer := getWriteBuffer(groupBytes)
	defer writeBuffers.Put(buffer)
	for tag := uint32(groupBytes / sector.SizeBytes); len(*buffer) < groupBytes; tag = 0 {
		payload := content[:min(len(content), sector.MaxPayloadBytes)]
		content = content[len(payload):]
		*buffer = sector.Append(*buffer, int64(f.endOffset+len(*buffer)), sector.Sector{ID: f.generation, Tag: tag, Payload: payload})
	}
	offset := f.endOffset
	f.endOffset += groupBytes
	f.usedBytes = max(f.usedBytes, f.endOffset)
	return true, f.writeDurably(*buffer, offset)
}

// discardGroups durably starts the next generation. Once per erasureInterval it overwrites the obsolete groups, whose
// rounds may be pruned.
func (f *writeAheadFile) discardGroups(erasureInterval time.Duration) error {
	prefixBytes := pageBytes
	if f.usedBytes > pageBytes && time.Since(f.erasureTime) >= erasureInterval {
		prefixBytes, f.usedBytes, f.erasureTime = f.usedBytes, pageBytes, time.Now()
	} else if f.endOffset == pageBytes {
		return nil
	}
	f.generation++
	f.endOffset = pageBytes
	buffer := getWriteBuffer(prefixBytes)
	defer writeBuffers.Put(buffer)
	return f.writeDurably(f.appendEmptyPrefix(*buffer, prefixBytes), 0)
}

func (f *writeAheadFile) writeDurably(data []byte, offset int) error {
	_, err := f.file.WriteAt(data, int64(offset))
	// The file system needs a larger alignment.
	if f.isDirect && errors.Is(err, syscall.EINVAL) {
		f.isDirect = false
		if err = store.SetDirectIO(f.file.Fd(), false); err == nil {
			_, err = f.file.WriteAt(data, int64(offset))
		}
	}
	if err != nil {
		return err
	}
	return f.file.SyncData()
}

// writeAheadReader parses the content of a writeAheadFile.
type writeAheadReader struct {
	content []byte
	// correctsBits lets the reader invert one bit in each sector of content.
	correctsBits bool
	// isDamaged is set once a group may have been lost.
	isDamaged bool
}

// listGroups returns the content of each complete group of the file's generation.
func (r *writeAheadReader) listGroups() (groups [][]byte) {
	header, isValid := r.decodeSector(0)
	if !isValid {
		header, _ = r.decodeSector(pageBytes)
	}
	r.isDamaged = r.isDamaged || int(header.Tag)*sector.SizeBytes != len(r.content)
	for offset := pageBytes; offset < len(r.content); {
		first, isValid := r.decodeSector(offset)
		if isValid && first.ID != header.ID {
			break
		}
		if group, isComplete := r.readGroup(offset, first); isComplete {
			groups = append(groups, group)
		}
		// Only damage to its first sector leaves a group without a sector count.
		offset += max(pageBytes, int(first.Tag)*sector.SizeBytes)
	}
	return groups
}

func (r *writeAheadReader) readGroup(offset int, first sector.Sector) (group []byte, isComplete bool) {
	group, isComplete = slices.Clone(first.Payload), first.Tag > 0
	for index := 1; index < int(first.Tag); index++ {
		next, isValid := r.decodeSector(offset + index*sector.SizeBytes)
		group, isComplete = append(group, next.Payload...), isComplete && isValid && next.ID == first.ID
	}
	return group, isComplete
}

func (r *writeAheadReader) decodeSector(offset int) (decoded sector.Sector, isValid bool) {
	decoded, isValid = sector.Decode(r.content, int64(offset))
	if r.correctsBits && offset+sector.SizeBytes <= len(r.content) {
		for position := 0; position < 8*sector.SizeBytes && !isValid; position++ {
			r.content[offset+position/8] ^= 1 << (position % 8)
			if decoded, isValid = sector.Decode(r.content, int64(offset)); !isValid {
				r.content[offset+position/8] ^= 1 << (position % 8)
			}
		}
	}
	r.isDamaged = r.isDamaged || !isValid
	return decoded, isValid
}
