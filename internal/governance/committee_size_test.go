package governance

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func newDraftWithRuntime(protocolVersion uint32, sizes CommitteeSize, hostCount int) *Draft {
	return &Draft{FetchState: func(bool) (*State, error) {
		registry, err := protocol.DecodeRegistry(nil)
		registry.Runtimes["kv"] = &pb.RuntimeDescriptor{
			Name: "kv", Code: &pb.RuntimeDescriptor_Builtin{Builtin: "kv"}, EngineVersion: 2,
			PrimarySize: uint32(sizes.Primary), BackupSize: uint32(sizes.Backup), Hosts: ledgertest.GenerateNames("operator", hostCount),
		}
		return &State{Summary: &pb.LedgerSummary{ProtocolVersion: protocolVersion}, Registry: registry}, err
	}}
}

func writeRuntimeSettings(t *testing.T, hostCount int, settings string) string {
	hosts := strings.Join(ledgertest.GenerateNames("operator", hostCount), "', '")
	return writeText(t, fmt.Sprintf("format_version = 1\nname = 'kv'\nhosts = ['%s']\n%s", hosts, settings))
}

func TestRaisedSizesHaveAThirdAsPrimariesAndTolerateAThirdOfFailures(t *testing.T) {
	for hostCount := 12; hostCount <= 3*maxDefaultPrimarySize; hostCount++ {
		sizes := CommitteeSize{7, 5}.RaiseForHosts(hostCount)
		seatCount := min(hostCount, protocol.MaxCommitteeSeats)
		require.GreaterOrEqual(t, 3*sizes.Primary, hostCount)
		committee := &pb.Committee{
			Quorum: uint32(sizes.Primary), QuorumRule: pb.QuorumRule_QUORUM_RULE_MARGIN,
			Members: make([]*pb.Member, sizes.CountSeats()), ReserveMembers: make([]*pb.Member, seatCount-sizes.CountSeats()),
		}
		require.GreaterOrEqual(t, 3*protocol.CountSpareSeats(committee, 1<<seatCount-1), seatCount, "host_count=%d", hostCount)
	}
	require.Equal(t, CommitteeSize{38, 26}, CommitteeSize{7, 5}.RaiseForHosts(protocol.MaxOperators))
}

func TestNewRuntimeGetsAThirdOfItsHostsAsPrimariesUnlessItNamesThem(t *testing.T) {
	required := "builtin = 'kv'\nadmins = ['" + strings.Repeat("ab", protocol.PublicKeySize) + "']\n"
	for _, test := range []struct {
		hostCount          int
		settings, expected string
	}{{21, "", "7+5"}, {25, "", "9+6"}, {25, "backup_size = 2", "9+2"}, {25, "primary_size = 7", "7+5"}} {
		descriptor, err := newDraftWithRuntime(4, CommitteeSize{}, 0).CreateRuntime(writeRuntimeSettings(t, test.hostCount, required+test.settings))
		require.NoError(t, err)
		require.Equal(t, test.expected, GetCommitteeSize(descriptor).String())
	}
}

func TestSettingsNameAnInitialState(t *testing.T) {
	value := strings.Repeat("ab", protocol.HashSize)
	settings := fmt.Sprintf("builtin = 'kv'\nadmins = ['%s']\ninitial_state_root = '%[1]s'", value)
	descriptor, err := newDraftWithRuntime(4, CommitteeSize{}, 0).CreateRuntime(writeRuntimeSettings(t, 12, settings))
	require.NoError(t, err)
	require.Equal(t, value, fmt.Sprintf("%x", descriptor.InitialStateRoot))
}

func TestUpgradesRaiseTheSizes(t *testing.T) {
	requireSizes := func(expected string) func(*pb.RuntimeDescriptor, error) {
		return func(descriptor *pb.RuntimeDescriptor, err error) {
			t.Helper()
			require.NoError(t, err)
			require.Equal(t, expected, GetCommitteeSize(descriptor).String())
		}
	}
	requireSizes("7+5")(newDraftWithRuntime(3, CommitteeSize{7, 5}, 25).UpgradeVersions("kv"))
	requireSizes("15+10")(newDraftWithRuntime(4, CommitteeSize{15, 10}, 25).UpgradeVersions("kv"))
	requireSizes("9+6")(newDraftWithRuntime(4, CommitteeSize{7, 5}, 21).UpgradeRuntime(writeRuntimeSettings(t, 25, "")))

	draft := newDraftWithRuntime(4, CommitteeSize{7, 5}, 25)
	requireSizes("7+5")(draft.UpgradeRuntime(writeText(t, "format_version = 1\nname = 'kv'\nkey_window = '2h'")))
	requireSizes("9+6")(draft.UpgradeVersions("kv"))
	// Smaller sizes that the members have chosen stay.
	requireSizes("7+6")(draft.UpgradeRuntime(writeRuntimeSettings(t, 25, "primary_size = 7")))
	requireSizes("7+6")(draft.UpgradeRuntime(writeRuntimeSettings(t, 26, "")))
	requireSizes("7+6")(draft.UpgradeVersions("kv"))

	draft = newDraftWithRuntime(4, CommitteeSize{7, 5}, 25)
	draft.SetHosts("kv", ledgertest.GenerateNames("operator", 30))
	requireSizes("10+7")(draft.UpgradeVersions("kv"))
}

func TestVotersSeeTheOddsOfTheMarginQuorum(t *testing.T) {
	descriptor := &pb.RuntimeDescriptor{
		EngineVersion: 4, PrimarySize: 9, BackupSize: 6, MinReadyHosts: 25, Hosts: ledgertest.GenerateNames("operator", 25),
	}
	require.Contains(t, describeFirstElection(descriptor, "")[1], "4.89e-05% for 9, 0.000765% for 10, 0.00673% for 11")
	descriptor.MinReadyHosts = 11
	require.Contains(t, describeFirstElection(descriptor, "")[1], "1.82% for 9, 100% for 10")
}
