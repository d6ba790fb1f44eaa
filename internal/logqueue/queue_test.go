package logqueue

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(line []byte) (int, error) { return f(line) }

func newReportingQueue(output io.Writer) *Queue {
	queue := New(output)
	queue.ReportDropsTo(slog.New(slog.NewTextHandler(queue, nil)))
	return queue
}

func TestBlockedOutputKeepsTheNewestLinesAndReportsTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes, keptCount, droppedCount = 1024, maxQueuedBytes / 1024, 500
		formatLine := func(index int) string { return fmt.Sprintf("%0*d\n", lineBytes-1, index) }
		var written bytes.Buffer
		unblocked := make(chan struct{})
		queue := newReportingQueue(writerFunc(func(line []byte) (int, error) {
			<-unblocked
			return written.Write(line)
		}))
		var expected strings.Builder
		for index := range 1 + droppedCount + keptCount {
			fmt.Fprint(queue, formatLine(index))
			synctest.Wait()
			if index == 0 || index > droppedCount {
				expected.WriteString(formatLine(index))
			}
		}
		require.EqualValues(t, droppedCount, queue.GetDroppedCount())
		startTime := time.Now()
		queue.Flush()
		require.Equal(t, flushTimeout, time.Since(startTime))

		close(unblocked)
		queue.Flush()
		require.Equal(t, flushTimeout, time.Since(startTime))
		report, hasLines := strings.CutPrefix(written.String(), expected.String())
		require.True(t, hasLines)
		require.Regexp(t, `^time=\S+ level=WARN msg="log lines dropped.*" line_count=500\n$`, report)
	})
}

func TestFailedWritesAreReportedOnceOutputWorksAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var written bytes.Buffer
		isFull := true
		queue := newReportingQueue(writerFunc(func(line []byte) (int, error) {
			if isFull {
				return 0, syscall.ENOSPC
			}
			return written.Write(line)
		}))
		fmt.Fprintln(queue, "lost")
		fmt.Fprintln(queue, strings.Repeat("x", 2*maxQueuedBytes))
		queue.Flush()
		isFull = false
		fmt.Fprintln(queue, "kept")
		queue.Flush()
		require.Regexp(t, `^kept\n.* line_count=2\n$`, written.String())
	})
}
