package governance

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestProposalListsTheArchiveHostsThatItCuts(t *testing.T) {
	upgraded := &pb.RuntimeDescriptor{Name: "kv"}
	agreed := &pb.RuntimeDescriptor{Name: "kv", RetentionMs: 3_600_000, ArchiveHosts: []string{"east"}}
	require.True(t, CutsHistory(upgraded, agreed))
	require.Equal(t, "Erases the history of kv beyond 1h0m0s, also on the archive hosts [north]; [west] did not say whether they are archive hosts.",
		DescribeHistoryCut(upgraded, agreed, []HostHistory{
			{Operator: "east", HasAnswered: true, IsArchive: true}, {Operator: "north", HasAnswered: true, IsArchive: true},
			{Operator: "south", HasAnswered: true}, {Operator: "west"},
		}))

	longer := &pb.RuntimeDescriptor{Name: "kv", RetentionMs: 7_200_000, ArchiveHosts: agreed.ArchiveHosts}
	require.False(t, CutsHistory(agreed, longer))
	longer.ArchiveHosts = nil
	require.True(t, CutsHistory(agreed, longer))
	require.Contains(t, DescribeHistoryCut(agreed, longer, []HostHistory{{Operator: "east"}}), "archive hosts [east].")
}
