package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStatusNamesClockSkew(t *testing.T) {
	require.Equal(t, "300ms ago", formatBlockAge(310*time.Millisecond))
	require.Equal(t, "1m0s ahead of the local clock (clock skew)", formatBlockAge(-time.Minute))
	require.Regexp(t, "^1m0s ago: .*clock skew", formatBlockAge(time.Minute))
}
