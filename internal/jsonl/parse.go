package jsonl

import (
	"bytes"
	"errors"
	"io"
	"iter"
)

const (
	// batchBytes is the size of text at which a batch is handed to a goroutine. Parsing it takes
	// under a millisecond, so that it delays no timer of a load generator.
	batchBytes = 64 << 10
	// maxPendingBytes bounds the text that is parsed ahead of the consumer.
	maxPendingBytes = 16 * batchBytes
)

// batch holds consecutive lines. Its goroutine owns values and err until it closes done.
type batch[T any] struct {
	sizeBytes int
	values    []T
	// err follows the last value.
	err  error
	done chan struct{}
}

// ParseLines yields parse(line) for the remaining lines, in order, and ends after the first
// error. It calls parse ahead of the consumer and from several goroutines; parse may retain
// the line's text.
func ParseLines[T any](s *Scanner, parse func(Line) (T, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		var pending []*batch[T]
		for pendingBytes, more := 0, true; more || len(pending) > 0; {
			for more && pendingBytes < maxPendingBytes {
				var next *batch[T]
				next, more = startBatch(s, parse)
				pending, pendingBytes = append(pending, next), pendingBytes+next.sizeBytes
			}
			if !pending[0].yieldValues(yield) {
				return
			}
			pending, pendingBytes = pending[1:], pendingBytes-pending[0].sizeBytes
		}
	}
}

func startBatch[T any](s *Scanner, parse func(Line) (T, error)) (b *batch[T], more bool) {
	b, more = &batch[T]{done: make(chan struct{})}, true
	var lines []Line
	for more && b.sizeBytes < batchBytes {
		line, err := s.ReadLine()
		if more = err == nil; more {
			lines = append(lines, Line{line.Location, bytes.Clone(line.Text)})
			b.sizeBytes += line.Length
		} else if !errors.Is(err, io.EOF) {
			b.err = err
		}
	}
	go func() {
		defer close(b.done)
		b.values = make([]T, 0, len(lines))
		for _, line := range lines {
			value, err := parse(line)
			if err != nil {
				b.err = s.WrapError(line.Number, err)
				return
			}
			b.values = append(b.values, value)
		}
	}()
	return b, more
}

func (b *batch[T]) yieldValues(yield func(T, error) bool) bool {
	<-b.done
	for _, value := range b.values {
		if !yield(value, nil) {
			return false
		}
	}
	if b.err != nil {
		var zero T
		yield(zero, b.err)
	}
	return b.err == nil
}
