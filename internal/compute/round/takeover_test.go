package round

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestOnlyTheProposerPutsABacklogIntoAFullBatch(t *testing.T) {
	const backlogCount = 100
	for node, expectedCount := range map[string]int{"p1": backlogCount, "p2": maxChallengeTransactions} {
		_, options, err := datadriven.ParseLine("start primary=(p1,p2,p3) backup=(b1,b2) node=" + node)
		require.NoError(t, err)
		args := arguments{&datadriven.TestData{CmdArgs: options}}
		current := newScenario(args)
		current.t = t
		current.view.Descriptor = &pb.RuntimeDescriptor{Name: "kv", MaxBatchTransactions: backlogCount, MaxBatchBytes: protocol.MaxBatchBytes}
		require.NoError(t, current.runCommand("start", args))
		for index := range backlogCount {
			admission := Admission{Transaction: newTransaction(t, fmt.Sprint("a", index)), HasRole: true, FromClient: true}
			require.NoError(t, current.machine.AddTransaction(current.now, admission))
		}

		var batchSizes []int
		for end := current.now.Add(time.Second); current.now.Before(end); current.now = current.now.Add(10 * time.Millisecond) {
			actions, _ := current.machine.Advance(current.now)
			for _, action := range actions {
				if execution, isExecution := action.(Execute); isExecution {
					batchSizes = append(batchSizes, len(execution.Transactions))
				}
			}
		}
		require.Equal(t, []int{expectedCount}, batchSizes, "node=%s", node)
	}
}
