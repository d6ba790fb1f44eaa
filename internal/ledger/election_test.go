package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func buildSealedOperator(index, region, readyCount, unreadyCount int) *pb.SealedOperator {
	operator := &pb.SealedOperator{Name: fmt.Sprint("operator-", index), Region: fmt.Sprint("region-", region)}
	for nodeIndex := range readyCount + unreadyCount {
		node := &pb.SealedNode{Name: fmt.Sprintf("node-%d-%d", index, nodeIndex), UnreadyRuntimes: []uint32{0}}
		if nodeIndex < readyCount {
			node.ReadyRuntimes, node.UnreadyRuntimes = node.UnreadyRuntimes, nil
		}
		operator.Nodes = append(operator.Nodes, node)
	}
	return operator
}

func TestElectionFollowsItsRulesForAnyPool(t *testing.T) {
	chain := protocol.NewChain("test")
	rapid.Check(t, func(t *rapid.T) {
		drawCount := func(label string, maximum int) int { return rapid.IntRange(0, maximum).Draw(t, label) }
		primarySize, backupSize := 1+drawCount("primary_size", 6), drawCount("backup_size", 5)
		draw := election{chain: chain, output: protocol.Hash{rapid.Byte().Draw(t, "output")}}
		eligibleCount, readyByRegion, readyNodeRegions := 0, map[string]int{}, map[string]string{}
		for index := range drawCount("operator_count", 25) {
			readyCount := drawCount("ready_count", 2)
			operator := buildSealedOperator(index, drawCount("region", 3), readyCount, drawCount("unready_count", 2))
			draw.operators = append(draw.operators, operator)
			eligibleCount += min(len(operator.Nodes), 1)
			readyByRegion[operator.Region] += min(readyCount, 1)
			for _, node := range operator.Nodes[:readyCount] {
				readyNodeRegions[node.Name] = operator.Region
			}
		}
		runtime := &pb.SealedRuntime{Name: "kv", PrimarySize: uint32(primarySize), BackupSize: uint32(backupSize)}
		committee := draw.electCommittee(0, runtime)
		require.EqualValues(t, primarySize, committee.Quorum)
		if eligibleCount < primarySize {
			require.Empty(t, committee.Members)
			return
		}
		require.Len(t, committee.Members, min(eligibleCount, primarySize+backupSize))

		readyCount, spreadCount := 0, 0
		for _, count := range readyByRegion {
			readyCount, spreadCount = readyCount+count, spreadCount+min(count, backupSize)
		}
		seated, seatsByRegion := map[string]bool{}, map[string]int{}
		for seat, member := range committee.Members {
			require.NotContains(t, seated, member.Operator)
			seated[member.Operator] = true
			region, isReady := readyNodeRegions[member.Node]
			require.Equal(t, seat < readyCount, isReady, "seat=%d", seat)
			if seatsByRegion[region]++; seat < spreadCount {
				require.LessOrEqual(t, seatsByRegion[region], backupSize)
			}
		}
		slices.Reverse(draw.operators)
		for _, operator := range draw.operators {
			slices.Reverse(operator.Nodes)
		}
		require.True(t, proto.Equal(committee, draw.electCommittee(0, runtime)))
	})
}

func TestMoreNodesGainNoSeats(t *testing.T) {
	draw := election{chain: protocol.NewChain("test"), operators: []*pb.SealedOperator{buildSealedOperator(0, 0, 100, 0)}}
	for index := 1; index < 24; index++ {
		draw.operators = append(draw.operators, buildSealedOperator(index, index%4, 1, 0))
	}
	seatCounts := map[string]int{}
	for index := range 2000 {
		for _, member := range draw.electCommittee(0, &pb.SealedRuntime{Name: fmt.Sprint(index), PrimarySize: 7, BackupSize: 5}).Members {
			seatCounts[member.Operator]++
		}
	}
	for _, operator := range draw.operators {
		// Four standard deviations; the draws are the same in every run.
		require.InDelta(t, 1000, seatCounts[operator.Name], 90, operator.Name)
	}
}

func TestOnlyProtocol2ElectsReserveSeatsUpToTheSeatLimit(t *testing.T) {
	draw := election{chain: protocol.NewChain("test")}
	for index := range protocol.MaxCommitteeSeats + 1 {
		draw.operators = append(draw.operators, buildSealedOperator(index, index%4, 1, 0))
	}
	runtime := &pb.SealedRuntime{Name: "kv", PrimarySize: 7, BackupSize: 5}
	require.Empty(t, draw.electCommittee(0, runtime).ReserveMembers)
	draw.protocolVersion = 2
	require.Len(t, draw.electCommittee(0, runtime).ReserveMembers, protocol.MaxCommitteeSeats-12)
}
