package governance

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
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

func TestChoosingTheDefaultRetentionCutsTheNodesOwnArchives(t *testing.T) {
	current := &pb.RuntimeDescriptor{Name: "kv", EngineVersion: 4, PrimarySize: 1, Code: &pb.RuntimeDescriptor_Builtin{Builtin: "kv"}}
	protocol.SetDefaultRetention(current)
	proposed := proto.CloneOf(current)
	require.NoError(t, runtimeSettings{}.applyTo(proposed, 0))
	require.False(t, CutsHistory(current, proposed))
	require.NoError(t, runtimeSettings{Retention: &nodedir.Duration{Duration: protocol.DefaultRetention}}.applyTo(proposed, 0))
	require.True(t, CutsHistory(current, proposed))
}
