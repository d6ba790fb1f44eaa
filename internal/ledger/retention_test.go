package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func setRetention(retentionMs int64, archiveHosts ...string) func(*pb.RuntimeDescriptor) {
	return func(descriptor *pb.RuntimeDescriptor) {
		descriptor.RetentionMs, descriptor.ArchiveHosts = retentionMs, archiveHosts
	}
}

func TestRetentionNeedsProtocolAndEngine4(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 3, EditDescriptor: protocol.SetLatestVersions})
	f.requireInvalidBlock("needs protocol_version=4", f.SignBallot("operator-0", f.buildProposal(f.buildUpgrade(setRetention(1000)))))
	f = newFixture(t, ledgertest.Config{})
	f.requireInvalidBlock("needs engine_version=4", f.SignBallot("operator-0", f.buildProposal(f.buildUpgrade(setRetention(1000)))))
}

func TestRetentionIsSetByAVoteAndNeverRemoved(t *testing.T) {
	f := newFixture(t, ledgertest.Config{EditDescriptor: protocol.SetLatestVersions})
	f.enactProposal(f.buildUpgrade(setRetention(60_000, "operator-1")))
	descriptor := f.readRegistry().Runtimes["kv"]
	require.EqualValues(t, 60_000, descriptor.RetentionMs)
	require.Equal(t, []string{"operator-1"}, descriptor.ArchiveHosts)
	for expectedCause, edit := range map[string]func(*pb.RuntimeDescriptor){
		"retention_ms is missing":    setRetention(0),
		"retention_ms=-1 is outside": setRetention(-1),
		"is not registered":          setRetention(60_000, "unknown"),
		"duplicate name":             setRetention(60_000, "operator-2", "operator-2"),
	} {
		f.requireInvalidBlock(expectedCause, f.SignBallot("operator-0", f.buildProposal(f.buildUpgrade(edit))))
	}
}
