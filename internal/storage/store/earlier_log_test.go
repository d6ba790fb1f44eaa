package store

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTrailerInTheStalePayloadOfAReusedLogIsNoDamage(t *testing.T) {
	stale := bytes.Repeat([]byte{0xAA}, 100)
	trailer := []byte{0, 0, 0, 0, 0, 0, trailerChunkType, 8, 0, 0, 0}
	require.False(t, hasDamagedTail("000007.log", slices.Concat(stale, trailer, stale)))
	require.False(t, hasDamagedTail("000007.log", slices.Concat(trailer, stale)))
	require.True(t, hasDamagedTail("000007.log", slices.Concat(stale, trailer)))
}
