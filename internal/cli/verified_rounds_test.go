package cli

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

// Two mock networks have the same keys, so each is a second chain of the other.
func TestHomeRefusesASecondChain(t *testing.T) {
	for name, roundCount := range map[string]int{"below the round": 0, "at the round": 2, "at its child": 3, "far above": 8} {
		t.Run(name, func(t *testing.T) {
			first, second := startMockHome(t, mocknet.Options{}), startMockHome(t, mocknet.Options{})
			first.finalizeDeposit(0)
			first.finalizeDeposit(1)
			first.runCommand(0, []string{"list", "claims"})
			first.runCommand(0, []string{"list", "claims"})

			second.ClockOffset.Store(int64(6 * time.Second))
			for index := range roundCount {
				second.finalizeDeposit(10 + index)
			}
			for range 8 {
				second.CommitBlock()
			}
			require.NoError(t, os.CopyFS(filepath.Join(second.path, "headers-v1"), os.DirFS(filepath.Join(first.path, "headers-v1"))))
			output, message := second.runCommand(1, []string{"list", "claims", "--timeout", "10s"})
			require.Empty(t, output)
			require.Contains(t, message, "two proofs belong to different chains")
		})
	}
}
