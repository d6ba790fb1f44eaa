package compute

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestOnlyALeftRuntimeWithARetentionIsDelisted(t *testing.T) {
	type rows struct {
		node       *pb.Node
		descriptor *pb.RuntimeDescriptor
	}
	removeHost := func(r rows) { r.descriptor.Hosts = nil }
	for name, test := range map[string]struct {
		edit     func(rows)
		expected bool
	}{
		"host":              {func(rows) {}, false},
		"removed by a vote": {removeHost, true},
		"no longer offered": {func(r rows) { r.node.Registration.Runtimes = nil }, true},
		"suspended":         {func(r rows) { r.node.Suspended = true }, false},
		"retired":           {func(r rows) { r.descriptor.Retired = true }, false},
		"not registered":    {func(r rows) { r.node.Reset() }, false},
		"no retention":      {func(r rows) { removeHost(r); r.descriptor.RetentionMs = 0 }, false},
		"archive host":      {func(r rows) { removeHost(r); r.descriptor.ArchiveHosts = []string{"east"} }, false},
		"own archive":       {func(r rows) { removeHost(r); r.descriptor.AllowsLongerRetention = true }, false},
		"replaced":          {func(r rows) { removeHost(r); r.descriptor.Successor = &pb.Successor{} }, false},
	} {
		r := rows{
			&pb.Node{Registration: &pb.NodeRegistration{Operator: "east", Runtimes: []string{"kv"}}},
			&pb.RuntimeDescriptor{Name: "kv", Hosts: []string{"east"}, RetentionMs: 1000},
		}
		test.edit(r)
		_, isDelisted := findDelistedRetention(r.node, r.descriptor, nodedir.ComputeConfig{Archive: true})
		require.Equal(t, test.expected, isDelisted, name)
	}
}

func TestDelistedCopyWaitsForALaterCommitteeAndBothClocks(t *testing.T) {
	recorded := delisting{Epoch: 5, BlockTime: time.Unix(1000, 0)}
	early, due := time.Unix(1059, 0), time.Unix(1060, 0)
	buildTip := func(epoch uint64) *pb.RoundHeader { return &pb.RoundHeader{Input: &pb.RoundInput{Epoch: epoch}} }
	require.True(t, recorded.allowsDeletion(time.Minute, buildTip(6), due, due))
	require.False(t, recorded.allowsDeletion(time.Minute, buildTip(5), due, due))
	require.False(t, recorded.allowsDeletion(time.Minute, nil, due, due))
	require.False(t, recorded.allowsDeletion(time.Minute, buildTip(6), early, due))
	require.False(t, recorded.allowsDeletion(time.Minute, buildTip(6), due, early))
}

func TestCopyOfAHaltedRuntimeOutlastsItsDelisting(t *testing.T) {
	for _, isHalted := range []bool{false, true} {
		n := &node{}
		n.Directory = &nodedir.Directory{DataPath: t.TempDir()}
		directory := n.Directory.GetRuntimeDirectory("kv")
		require.NoError(t, os.MkdirAll(directory.Path, 0o700))
		if isHalted {
			require.NoError(t, os.WriteFile(directory.GetHaltRecordPath(), nil, 0o600))
		}
		for range 2 {
			_, err := n.retireCopy("kv", delisting{BlockTime: time.Now()}, func(delisting) bool { return true })
			require.NoError(t, err)
		}
		_, err := os.Stat(directory.Path)
		require.Equal(t, isHalted, err == nil)
	}
}
