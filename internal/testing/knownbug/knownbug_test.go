package knownbug

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

type errorCounter struct {
	*testing.T
	errorCount int
}

func (c *errorCounter) Errorf(string, ...any) { c.errorCount++ }

func TestOnlyTheExpectedViolationPasses(t *testing.T) {
	countErrors := func(expectedMessage string, violation error) int {
		counter := &errorCounter{T: t}
		ExpectFailure(counter, "example", expectedMessage, violation)
		return counter.errorCount
	}
	require.Zero(t, countErrors("executed twice", errors.New("line=3 executed twice")))
	require.Equal(t, 1, countErrors("executed twice", nil))
	require.Equal(t, 1, countErrors("executed twice", errors.New("connection refused")))
	require.Equal(t, 1, countErrors("", errors.New("connection refused")))
}
