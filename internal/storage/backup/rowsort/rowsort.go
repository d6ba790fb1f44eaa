// Package rowsort sorts more rows than fit into memory: it sorts runs of them, appends each to one file, and merges those.
package rowsort

import (
	"bufio"
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/klauspost/compress/s2"
)

// blockBytes is the unit of compression. A merge holds two blocks of each run.
const blockBytes = 32 << 10

// Row is a key and its value, with the line that they come from.
type Row struct {
	Key, Value []byte
	LineNumber uint64
}

// Rows with equal keys stay in the order of their lines.
func compareRows(left, right *Row) int {
	if order := bytes.Compare(left.Key, right.Key); order != 0 {
		return order
	}
	return cmp.Compare(left.LineNumber, right.LineNumber)
}

// EncodeRun returns rows in key order, as Spool.AddRun takes them. It is safe for concurrent use.
func EncodeRun(rows []Row) ([]byte, error) {
	sorted := make([]*Row, len(rows))
	for index := range rows {
		sorted[index] = &rows[index]
	}
	slices.SortFunc(sorted, compareRows)
	var run bytes.Buffer
	compressor := s2.NewWriter(&run, s2.WriterBlockSize(blockBytes), s2.WriterConcurrency(1))
	var record []byte
	for _, row := range sorted {
		record = binary.AppendUvarint(record[:0], row.LineNumber)
		record = append(binary.AppendUvarint(record, uint64(len(row.Key))), row.Key...)
		record = append(binary.AppendUvarint(record, uint64(len(row.Value))), row.Value...)
		if _, err := compressor.Write(record); err != nil {
			return nil, err
		}
	}
	err := compressor.Close()
	return run.Bytes(), err
}

// Spool holds sorted runs.
type Spool struct {
	file      *os.File
	sizeBytes int64
	runs      []*io.SectionReader
}

// NewSpool takes an empty file, which the caller closes.
func NewSpool(file *os.File) *Spool { return &Spool{file: file} }

// AddRun stores a result of EncodeRun.
func (s *Spool) AddRun(run []byte) error {
	if _, err := s.file.Write(run); err != nil {
		return err
	}
	s.runs = append(s.runs, io.NewSectionReader(s.file, s.sizeBytes, int64(len(run))))
	s.sizeBytes += int64(len(run))
	return nil
}

// MergeRuns calls visit for all rows in key order, once. A row is valid only during the call.
func (s *Spool) MergeRuns(visit func(Row) error) error {
	var cursors cursorHeap
	for _, run := range s.runs {
		opened := &cursor{input: bufio.NewReader(s2.NewReader(run, s2.ReaderMaxBlockSize(blockBytes)))}
		if hasRow, err := opened.readKey(); err != nil {
			return err
		} else if hasRow {
			cursors = append(cursors, opened)
		}
	}
	heap.Init(&cursors)
	var value []byte
	for len(cursors) > 0 {
		first := cursors[0]
		if err := first.readField(&value); err != nil {
			return err
		}
		if err := visit(Row{Key: first.row.Key, Value: value, LineNumber: first.row.LineNumber}); err != nil {
			return err
		}
		if hasRow, err := first.readKey(); err != nil {
			return err
		} else if hasRow {
			heap.Fix(&cursors, 0)
		} else {
			heap.Pop(&cursors)
		}
	}
	return nil
}

// cursor stands before the value of row, so that a merge holds only one value.
type cursor struct {
	input *bufio.Reader
	row   Row
}

func (c *cursor) readKey() (hasRow bool, err error) {
	if c.row.LineNumber, err = binary.ReadUvarint(c.input); errors.Is(err, io.EOF) {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("read a sorted run: %w", err)
	}
	return true, c.readField(&c.row.Key)
}

func (c *cursor) readField(field *[]byte) error {
	sizeBytes, err := binary.ReadUvarint(c.input)
	if err == nil {
		*field = slices.Grow((*field)[:0], int(sizeBytes))[:sizeBytes]
		_, err = io.ReadFull(c.input, *field)
	}
	if err != nil {
		return fmt.Errorf("read a sorted run: %w", err)
	}
	return nil
}

type cursorHeap []*cursor

func (h cursorHeap) Len() int           { return len(h) }
func (h cursorHeap) Less(i, j int) bool { return compareRows(&h[i].row, &h[j].row) < 0 }
func (h cursorHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(added any)    { *h = append(*h, added.(*cursor)) }

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
