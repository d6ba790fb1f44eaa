package sdk

import (
	"bytes"
	"math"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each length has its own pattern of loads, so every byte value is tried at every position of each.
func TestWordLoopsSeeEveryByte(t *testing.T) {
	for length := 1; length <= 3*wordBytes+1; length++ {
		for position := range length {
			for value := range 256 {
				text := bytes.Repeat([]byte{'.'}, length)
				text[position] = byte(value)
				require.Equal(t, bytes.Count(text, []byte("/")), countSlashes(text))
				buffer := make([]byte, 1, 1+length+2)
				isStored := storePlainString(buffer, string(text))
				require.Equal(t, isPlainByte(byte(value)) && length >= wordBytes/2, isStored, "text=%q", text)
				if isStored {
					require.Equal(t, "\x00\""+string(text)+`"`, string(buffer[:cap(buffer)]))
				}
				require.False(t, storePlainString(buffer[:1:cap(buffer)-1], string(text)))
			}
		}
	}
}

func TestAppendIntAtEachPowerOfTen(t *testing.T) {
	values := []int64{math.MinInt64, math.MaxInt64}
	for power := int64(1); power <= math.MaxInt64/10; power *= 10 {
		values = append(values, power-1, power, 10*power, -power)
	}
	for _, value := range values {
		require.Equal(t, "x"+strconv.FormatInt(value, 10), string(appendInt([]byte("x"), value)))
	}
}
