package hashlanes

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHashEachMatchesStandardLibrary(t *testing.T) {
	tag, first := [sha256.Size]byte{1}, [sha256.Size]byte{2}
	getSecond := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, index%600) }
	for _, count := range []int{0, 1, 512, 1300} {
		hashes := make([][sha256.Size]byte, count)
		HashEach(hashes, func(index int) Message { return Message{&tag, &first, getSecond(index)} })
		for index, actual := range hashes {
			require.Equal(t, sha256.Sum256(slices.Concat(tag[:], first[:], getSecond(index))), actual, "index=%d", index)
		}
	}
}
