package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/term"
)

const progressBarWidth = 30

// progressBar redraws one line on a terminal. Elsewhere it writes a line every few seconds.
type progressBar struct {
	output     io.Writer
	isTerminal bool
	unit       string
	// total is 0 if it is unknown.
	count, total        int
	startTime, drawTime time.Time
}

func newProgressBar(output io.Writer, unit string, total int) *progressBar {
	return &progressBar{output: output, isTerminal: isTerminal(output), unit: unit, total: total, startTime: time.Now(), drawTime: time.Now()}
}

func isTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

func (b *progressBar) setCount(count int) {
	b.count = count
	// The carriage return comes last, so that other output overwrites the bar instead of following it.
	interval, format := 5*time.Second, "%s\n"
	if b.isTerminal {
		interval, format = 100*time.Millisecond, "\x1b[K%s\r"
	}
	if time.Since(b.drawTime) >= interval {
		b.drawTime = time.Now()
		fmt.Fprintf(b.output, format, b)
	}
}

func (b *progressBar) drawFinalLine() {
	if b.isTerminal {
		fmt.Fprint(b.output, "\x1b[K")
	}
	fmt.Fprintln(b.output, b)
}

func (b *progressBar) String() string {
	elapsed := time.Since(b.startTime)
	rate := fmt.Sprintf("%s in %v (%.0f/s)", b.unit, elapsed.Round(100*time.Millisecond), float64(b.count)/elapsed.Seconds())
	if b.total == 0 {
		return fmt.Sprintf("%d %s", b.count, rate)
	}
	filled := strings.Repeat("#", progressBarWidth*min(b.count, b.total)/b.total)
	return fmt.Sprintf("[%-*s] %d/%d %s", progressBarWidth, filled, b.count, b.total, rate)
}
