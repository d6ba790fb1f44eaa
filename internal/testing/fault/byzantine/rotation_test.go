package byzantine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/fault"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestRotationKeepsOneFaultyPrimaryInFivePercentOfCommittees(t *testing.T) {
	const runtimeCount = 40
	committee := &pb.Committee{Quorum: 7}
	for seat := range 12 {
		committee.Members = append(committee.Members, &pb.Member{Node: fmt.Sprint(seat)})
	}
	firstRuntimeFaults := map[string]bool{}
	for committee.Epoch = 1; committee.Epoch <= 12; committee.Epoch++ {
		var faultyRuntimes []int
		for runtimeIndex := range runtimeCount {
			for seat, member := range committee.Members {
				kind := SelectRotatingKind(member.Node, committee, runtimeIndex, runtimeCount)
				if kind == fault.None {
					continue
				}
				require.Less(t, seat, int(committee.Quorum))
				faultyRuntimes = append(faultyRuntimes, runtimeIndex)
				if runtimeIndex == 0 {
					firstRuntimeFaults[fmt.Sprint(kind, seat == 0)] = true
				}
			}
		}
		require.Len(t, faultyRuntimes, 2)
		require.NotEqual(t, faultyRuntimes[0], faultyRuntimes[1])
	}
	require.Len(t, firstRuntimeFaults, len(rotatingFaults))
}
