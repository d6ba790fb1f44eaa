package comet

import (
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/store"
)

// flipBit returns a copy of disk with one other bit in the newest file whose path has the prefix.
func flipBit(t *testing.T, disk *vfs.MemFS, directory, prefix string, offsetShare float64) *vfs.MemFS {
	damaged := vfs.NewMem()
	must(vfs.Clone(disk, damaged, "", ""))
	names := slices.DeleteFunc(must(damaged.List(directory)), func(name string) bool {
		return !strings.HasPrefix(name, prefix) || strings.HasSuffix(name, ".sst")
	})
	file := must(damaged.OpenReadWrite(damaged.PathJoin(directory, slices.Max(names)), vfs.WriteCategoryUnspecified))
	content := must(io.ReadAll(file))
	offset := int(offsetShare * float64(len(content)))
	must(file.WriteAt([]byte{content[offset] ^ 1}, int64(offset)))
	require.NoError(t, file.Close())
	return damaged
}

func TestFlippedBitAllowsNoConflictingSignature(t *testing.T) {
	const lastHeight, trialCount = 20, 40
	for name, file := range map[string]struct{ directory, prefix string }{
		"log": {"archive", "0"}, "manifest": {"archive", "MANIFEST-"}, "position": {"", "position"},
	} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewMem()
			t.Run("sign and shut down", func(t *testing.T) {
				// An earlier release has written the files.
				s := openSignerWithOptions(t, store.Options{FS: disk}, true)
				for height := int64(1); height <= lastHeight; height++ {
					require.NoError(t, s.SignVote(testChainID, buildVote(height, 0, cometpb.PrecommitType, 1)))
					if name == "manifest" && (height == 5 || height == lastHeight) {
						require.NoError(t, s.database.pebble.Flush())
					}
				}
			})
			openedCount := 0
			for trial := range trialCount {
				damaged := flipBit(t, disk, file.directory, file.prefix, float64(trial)/trialCount)
				// Pebble on the bare file system, as in an earlier release, drops the damaged records unnoticed.
				settings := store.NewPebbleOptions(store.Options{})
				settings.FS = damaged
				archive, err := pebble.Open("archive", settings)
				if err != nil {
					continue
				}
				require.NoError(t, archive.Close())
				openedCount++
				s := openTestSigner(t, damaged)
				require.Error(t, s.SignVote(testChainID, buildVote(lastHeight, 0, cometpb.PrecommitType, 2)), "trial=%d", trial)
				require.True(t, s.HasState() || name != "position", "the archive alone is enough")
			}
			require.Positive(t, openedCount)
		})
	}
}
