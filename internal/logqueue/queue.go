// Package logqueue decouples a process from the reader of its log, so that a full pipe or a stalled disk blocks no caller.
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"
)

const (
	// maxQueuedBytes holds about 5,000 typical lines.
	maxQueuedBytes = 1 << 20
	// flushTimeout bounds the delay of an exit.
	flushTimeout = 2 * time.Second
)

// Stderr queues lines for standard error. Flush it before the process exits.
var Stderr = New(os.Stderr)

// Queue is an io.Writer that never waits for its output. It treats each write as a line, keeps their order, and drops
// the oldest ones when it is full, because the last ones name the cause of an exit. It is safe for concurrent use.
type Queue struct {
	output io.Writer

	mutex       sync.Mutex
	lines       [][]byte
	queuedBytes int
	// drained is nil unless a goroutine is writing to output. That closes it when it has written all lines.
	drained                     chan struct{}
	droppedCount, reportedCount uint64
	dropLogger                  *slog.Logger
}

// New returns an empty Queue.
func New(output io.Writer) *Queue { return &Queue{output: output} }

// ReportDropsTo makes the queue log the number of dropped lines each time that output has caught up.
func (q *Queue) ReportDropsTo(logger *slog.Logger) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.dropLogger = logger
}

// GetDroppedCount returns the number of lines that did not fit the queue, or that output refused.
func (q *Queue) GetDroppedCount() uint64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.droppedCount
}

// Write never fails. It queues only the first maxQueuedBytes of line.
func (q *Queue) Write(line []byte) (int, error) {
	queued := bytes.Clone(line[:min(len(line), maxQueuedBytes)])
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.queuedBytes+len(queued) > maxQueuedBytes {
		q.removeOldestLine()
		q.droppedCount++
	}
	q.lines, q.queuedBytes = append(q.lines, queued), q.queuedBytes+len(queued)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.writeLines()
	}
	return len(line), nil
}

// Flush waits until the queue is empty, for at most flushTimeout.
func (q *Queue) Flush() {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(flushTimeout):
	}
}

func (q *Queue) removeOldestLine() []byte {
	line := q.lines[0]
	q.lines[0], q.lines, q.queuedBytes = nil, q.lines[1:], q.queuedBytes-len(line)
	return line
}

// writeLines writes each line by itself, so that it stays whole in a pipe that several processes share.
func (q *Queue) writeLines() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.lines) > 0 {
		line := q.removeOldestLine()
		q.mutex.Unlock()
		_, err := q.output.Write(line)
		q.mutex.Lock()
		if err != nil {
			q.droppedCount++
		} else if len(q.lines) == 0 {
			q.reportDrops()
		}
	}
	close(q.drained)
	q.drained = nil
}

// reportDrops releases the mutex while it logs, because dropLogger writes to the queue.
func (q *Queue) reportDrops() {
	logger, lineCount := q.dropLogger, q.droppedCount-q.reportedCount
	if logger == nil || lineCount == 0 {
		return
	}
	q.reportedCount = q.droppedCount
	q.mutex.Unlock()
	defer q.mutex.Lock()
	logger.Warn("log lines dropped, because standard error was blocked or failing", "line_count", lineCount)
}
