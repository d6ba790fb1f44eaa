package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/storage/store/storetest"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// writeAnsweredRounds leaves a state that is behind the log, and rounds in sealed segments, in open ones, and only in
// the write-ahead log. It returns the last round, for whose successor it has saved a proposal.
func writeAnsweredRounds(t *testing.T, config Config, chain *mocknet.Chain) (*Storage, uint64) {
	require.NoError(t, storeRounds(t, config, chain).Close())
	s, tip, err := Open(config)
	require.NoError(t, err)
	for index := range 6 {
		chain.FinalizeRound("kv", chain.SignCall("kv", "put", fmt.Sprintf(`{"key":"key","value":%d}`, index)))
		tip = queueRounds(t, s, tip, chain)
		require.NoError(t, s.WaitUntilDurable(tip.Round))
		switch index {
		case 1:
			require.NoError(t, s.commitLoggedRounds())
		case 3:
			require.NoError(t, s.Log.Sync())
		}
	}
	require.NoError(t, s.Log.SaveProposal(&pb.Proposal{Input: &pb.RoundInput{Round: tip.Round + 1}}))
	return s, tip.Round
}

func TestPowerLossAndOneDamagedFileOfTheLogLoseNoAnswerOrVoteUnnoticed(t *testing.T) {
	disk, chain := storetest.NewDisk(), mocknet.NewChain(t, ledgertest.Config{}, time.Now)
	config := newTestConfig(t, chain)
	config.Directory, config.WriteAheadBytes = nodedir.RuntimeDirectory{FS: disk}, 32<<10
	s, lastRound := writeAnsweredRounds(t, config, chain)
	var images []*vfs.MemFS
	for _, percent := range []int{0, 100} {
		images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(1, 1))}))
	}
	require.NoError(t, s.Close())

	for _, image := range images {
		names, err := image.List("rounds")
		require.NoError(t, err)
		for _, name := range names {
			intact := storetest.ReadFile(t, image, "rounds/"+name)
			contents := storetest.ListDamagedContents(intact, 12)
			contents["erased"] = make([]byte, len(intact))
			for kind, content := range contents {
				var isReported atomic.Bool
				config.ReportDamage = func() { isReported.Store(true) }
				config.Directory.FS = storetest.ReplaceFile(t, image, "rounds/"+name, slices.Clone(content))
				recovered, tip, err := Open(config)
				require.NoError(t, err, "file=%s %s", name, kind)
				proposals, err := recovered.Log.ListProposals(lastRound + 1)
				require.NoError(t, err, "file=%s %s", name, kind)
				require.NoError(t, recovered.Close())
				if strings.HasPrefix(kind, "flipped") || !isReported.Load() {
					require.Equal(t, lastRound, tip.Round, "file=%s %s", name, kind)
					require.Len(t, proposals, 1, "file=%s %s", name, kind)
				}
			}
		}
	}
}
