package cli

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProgressBarIsRedrawnOnlyOnATerminal(t *testing.T) {
	const finalLine = "[###############               ] 5/10 lines in 1s (5/s)"
	for isTerminal, expected := range map[bool]string{false: finalLine + "\n", true: "\x1b[K" + finalLine + "\r\x1b[K" + finalLine + "\n"} {
		synctest.Test(t, func(t *testing.T) {
			var output strings.Builder
			bar := newProgressBar(&output, "lines", 10)
			bar.isTerminal = isTerminal
			bar.setCount(1)
			time.Sleep(time.Second)
			bar.setCount(5)
			bar.drawFinalLine()
			require.Equal(t, expected, output.String())
		})
	}
}
