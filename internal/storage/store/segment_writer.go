package store

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// diskBlockBytes is the unit in which a power loss may damage a write.
	diskBlockBytes   = 4096
	writeBufferBytes = 512 << 10
)

var writeBuffers = sync.Pool{New: func() any { return new([writeBufferBytes]byte) }}

// segmentWriter appends records to the newest segment. It keeps the first error, and is not safe for concurrent use.
type segmentWriter struct {
	set *segmentSet
	// segments lists those that the next head will, oldest first.
	segments []segmentInfo
	// activeNumber is the segment of the next record, unless that is full. Any goroutine may read it.
	activeNumber    atomic.Uint32
	maxSegmentBytes uint32
	// file is nil until the active segment has a record. It is then the last of segments.
	file vfs.File
	// buffer is nil between flushes, so that an idle store holds none.
	buffer        []byte
	hasNewFile    bool
	isFileChanged bool
	err           error
}

// appendRecord returns the record's location. It is readable after writeBuffer.
func (w *segmentWriter) appendRecord(record []byte) location {
	if w.file != nil && w.segments[len(w.segments)-1].SizeBytes >= w.maxSegmentBytes {
		w.closeSegment()
	}
	if w.file == nil && w.err == nil {
		w.createSegment()
	}
	if w.err != nil {
		return location{}
	}
	active := &w.segments[len(w.segments)-1]
	at := location{segment: active.Number, offset: active.SizeBytes, sizeBytes: uint32(len(record)), checksum: computeChecksum(record)}
	w.appendBytes(record)
	return at
}

func (w *segmentWriter) appendBytes(data []byte) {
	w.segments[len(w.segments)-1].SizeBytes += uint32(len(data))
	w.isFileChanged = true
	for len(data) > 0 {
		if w.buffer == nil {
			w.buffer = writeBuffers.Get().(*[writeBufferBytes]byte)[:0]
		}
		count := min(len(data), writeBufferBytes-len(w.buffer))
		if w.buffer, data = append(w.buffer, data[:count]...), data[count:]; len(w.buffer) == writeBufferBytes {
			w.writeBuffer()
			w.startWriteback()
		}
	}
}

func (w *segmentWriter) createSegment() {
	created := segmentInfo{Number: w.activeNumber.Load(), CreationUnixNs: time.Now().UnixNano()}
	file, err := w.set.fs.Create(w.set.getPath(created.Number), vfs.WriteCategoryUnspecified)
	if w.err = err; err == nil {
		w.file, w.segments, w.hasNewFile = file, append(w.segments, created), true
		w.err = w.set.addSegments(created)
	}
}

func (w *segmentWriter) writeBuffer() {
	if w.buffer == nil {
		return
	}
	if w.err == nil {
		_, w.err = w.file.Write(w.buffer)
	}
	writeBuffers.Put((*[writeBufferBytes]byte)(w.buffer[:writeBufferBytes]))
	w.buffer = nil
}

// startWriteback also waits for the previous one, so that a vote's fsync never queues behind a whole flush.
func (w *segmentWriter) startWriteback() {
	if w.err == nil {
		_, w.err = w.file.SyncTo(int64(w.segments[len(w.segments)-1].SizeBytes))
	}
}

// syncFile pads the file to a whole block, so that a later torn write cannot damage what is synced.
func (w *segmentWriter) syncFile() {
	if !w.isFileChanged {
		return
	}
	w.appendBytes(make([]byte, -w.segments[len(w.segments)-1].SizeBytes%diskBlockBytes))
	if w.writeBuffer(); w.err == nil {
		w.err = w.file.SyncData()
	}
	w.isFileChanged = false
}

// sync makes all records durable.
func (w *segmentWriter) sync() error {
	if w.syncFile(); w.hasNewFile && w.err == nil {
		w.err, w.hasNewFile = w.set.syncDirectory(), false
	}
	return w.err
}

// closeSegment makes the next record start a segment.
func (w *segmentWriter) closeSegment() {
	if w.file != nil {
		w.syncFile()
		w.file, w.err = nil, errors.Join(w.err, w.file.Close())
		w.activeNumber.Add(1)
	}
}
