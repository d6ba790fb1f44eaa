package jsonl

import (
	"io"
	"os"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestFailedReadYieldsNoIncompleteLine(t *testing.T) {
	scanner := NewScanner("calls.jsonl", io.MultiReader(strings.NewReader("100\n20"), iotest.ErrReader(os.ErrClosed)))
	line, err := scanner.ReadLine()
	require.NoError(t, err)
	require.Equal(t, "100", string(line.Text))
	_, err = scanner.ReadLine()
	require.ErrorIs(t, err, os.ErrClosed)
	require.ErrorContains(t, err, "line 2")
}
