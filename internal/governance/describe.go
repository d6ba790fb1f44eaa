package governance

import (
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/maren-ledger/maren/internal/ledger"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// The functions in this file show a member what it signs. They decode nested bodies, show every
// field that has an effect, and quote all text, which another organization may have written.

// DescribeGenesis returns one line for each part of a genesis.
func DescribeGenesis(genesis *pb.Genesis) []string {
	lines := []string{
		fmt.Sprintf("genesis hash=%s chain_id=%q start_time=%s protocol_version=%d",
			protocol.HashGenesis(genesis), genesis.ChainId, formatTime(genesis.TimeUnixMs), protocol.DecodeVersion(genesis.ProtocolVersion)),
		describeParameters(genesis.Parameters),
	}
	for _, operator := range genesis.Operators {
		lines = append(lines, describeOperator(operator))
	}
	for _, node := range genesis.Nodes {
		lines = append(lines, DescribeRegistration(node))
	}
	for _, descriptor := range genesis.Runtimes {
		lines = append(lines, describeRuntime(descriptor))
		lines = append(lines, describeFirstElection(descriptor, "  ")...)
	}
	return append(lines, DescribeUnsignedFields(genesis)...)
}

// DescribeUnsignedFields returns one line for each part of a genesis that the founders' signatures omit.
func DescribeUnsignedFields(genesis *pb.Genesis) (lines []string) {
	for _, node := range genesis.EntryPoints {
		lines = append(lines, "unsigned entry point: "+describeNode(node))
	}
	for _, change := range genesis.TrustedChanges {
		lines = append(lines, fmt.Sprintf("trusted validator-set change: height=%d validator_count=%d",
			change.GetBlock().GetHeader().GetHeight(), len(change.ConsensusKeys)))
	}
	return lines
}

// DescribeProposal returns a heading, and one indented line for each action or contributed node.
func DescribeProposal(chain *protocol.Chain, proposal *pb.GovernanceProposal) []string {
	lines := []string{fmt.Sprintf("proposal id=%s expiry=%s description=%q", ledger.ComputeProposalID(chain, proposal), formatTime(proposal.GetExpiryUnixMs()), proposal.GetDescription())}
	if proposal != nil && proposal.BaseRegistryVersion != nil {
		lines[0] += fmt.Sprintf(" base_registry_version=%d", proposal.GetBaseRegistryVersion())
	}
	for _, action := range proposal.GetActions() {
		switch kind := action.Kind.(type) {
		case *pb.GovernanceAction_AdmitMember:
			lines = append(lines, describeContribution(chain, "admit", kind.AdmitMember)...)
		case *pb.GovernanceAction_UpdateMember:
			lines = append(lines, describeContribution(chain, "update", kind.UpdateMember)...)
		case *pb.GovernanceAction_CreateRuntime:
			lines = append(lines, "  "+describeAction(action))
			lines = append(lines, describeFirstElection(kind.CreateRuntime, "    ")...)
		default:
			lines = append(lines, "  "+describeAction(action))
		}
	}
	return lines
}

func describeAction(action *pb.GovernanceAction) string {
	switch kind := action.Kind.(type) {
	case *pb.GovernanceAction_RemoveMember:
		return fmt.Sprintf("remove member %q", kind.RemoveMember)
	case *pb.GovernanceAction_AddValidator:
		return "add " + DescribeRegistration(kind.AddValidator)
	case *pb.GovernanceAction_RemoveNode:
		return fmt.Sprintf("remove node %q", kind.RemoveNode)
	case *pb.GovernanceAction_SuspendNode:
		return fmt.Sprintf("suspend node %q", kind.SuspendNode)
	case *pb.GovernanceAction_ReinstateNode:
		return fmt.Sprintf("reinstate node %q", kind.ReinstateNode)
	case *pb.GovernanceAction_CreateRuntime:
		return "create " + describeRuntime(kind.CreateRuntime)
	case *pb.GovernanceAction_UpgradeRuntime:
		return "upgrade " + describeRuntime(kind.UpgradeRuntime)
	case *pb.GovernanceAction_SetHosts:
		if len(kind.SetHosts.Hosts) == 0 {
			return fmt.Sprintf("remove all hosts of the retired runtime %q, whose data nobody will serve again", kind.SetHosts.Runtime)
		}
		return fmt.Sprintf("set hosts of runtime %q to %q", kind.SetHosts.Runtime, kind.SetHosts.Hosts)
	case *pb.GovernanceAction_RetireRuntime:
		return fmt.Sprintf("retire runtime %q", kind.RetireRuntime)
	case *pb.GovernanceAction_ReplaceAdmins:
		return fmt.Sprintf("replace all admins of runtime %q with %x revokes_all_roles=%t",
			kind.ReplaceAdmins.GetRuntime(), kind.ReplaceAdmins.GetAdmins(), kind.ReplaceAdmins.GetRevokesAllRoles())
	case *pb.GovernanceAction_ConnectRuntimes:
		return fmt.Sprintf("connect runtimes %q and %q, whose hosts will see each other's calls and replies",
			kind.ConnectRuntimes.GetRuntime(), kind.ConnectRuntimes.GetPeer())
	case *pb.GovernanceAction_RemovePeer:
		return fmt.Sprintf("remove the retired peer %q from runtime %q, whose pending calls to it get outcome_unknown",
			kind.RemovePeer.GetPeer(), kind.RemovePeer.GetRuntime())
	case *pb.GovernanceAction_SetParameters:
		return "set " + describeParameters(kind.SetParameters)
	case *pb.GovernanceAction_SetHaltHeight:
		return fmt.Sprintf("set halt_height=%d", kind.SetHaltHeight)
	case *pb.GovernanceAction_SetProtocolVersion:
		return fmt.Sprintf("approve protocol_version=%d", kind.SetProtocolVersion)
	default:
		return "invalid action without a kind"
	}
}

func describeContribution(chain *protocol.Chain, verb string, signed *pb.Signed) []string {
	contribution, err := ledger.DecodeContribution(chain, signed)
	if err != nil {
		return []string{"  invalid action: " + err.Error()}
	}
	lines := []string{"  " + verb + " " + describeOperator(contribution.Operator)}
	for _, node := range contribution.Nodes {
		lines = append(lines, "    with "+DescribeRegistration(node))
	}
	return lines
}

// DescribeRegistration returns one line.
func DescribeRegistration(signed *pb.SignedRegistration) string {
	node, err := DecodeRegistration(signed)
	if err != nil {
		return "invalid node: " + err.Error()
	}
	return describeNode(node)
}

func describeNode(node *pb.NodeRegistration) string {
	common := fmt.Sprintf("%q operator=%q address=%q node_key=%x sequence=%d", node.Name, node.Operator, node.Address, node.NodeKey, node.Sequence)
	if keys := node.Validator; keys != nil {
		return fmt.Sprintf("validator %s consensus_address=%q consensus_key=%x beacon_key=%x", common, keys.ConsensusAddress, keys.ConsensusKey, keys.BeaconKey)
	}
	return fmt.Sprintf("compute node %s runtimes=%q", common, node.Runtimes)
}

func describeOperator(operator *pb.Operator) string {
	return fmt.Sprintf("member %q region=%q operator_key=%x", operator.Name, operator.Region, operator.PublicKey)
}

func describeRuntime(descriptor *pb.RuntimeDescriptor) string {
	text := fmt.Sprintf("runtime %q %s committee=%d+%d max_batch_transactions=%d max_batch_bytes=%d hosts=%q admins=%x",
		descriptor.Name, DescribeCode(descriptor), descriptor.PrimarySize, descriptor.BackupSize,
		descriptor.MaxBatchTransactions, descriptor.MaxBatchBytes, descriptor.Hosts, descriptor.Admins)
	parts := []string{text}
	// Reflection shows a voter every later field that is set.
	message := descriptor.ProtoReflect()
	fields := message.Descriptor().Fields()
	for index := fields.ByName("admins").Index() + 1; index < fields.Len(); index++ {
		if field := fields.Get(index); message.Has(field) {
			parts = append(parts, fmt.Sprintf("%s=%s", field.Name(), formatField(field, message.Get(field))))
		}
	}
	return strings.Join(parts, " ")
}

func formatField(field protoreflect.FieldDescriptor, value protoreflect.Value) string {
	switch {
	case field.IsList():
		var elements []string
		for index := range value.List().Len() {
			elements = append(elements, value.List().Get(index).String())
		}
		return fmt.Sprintf("%q", elements)
	case field.Name() == "replaced_runtime":
		return describeReplacement(value.Message().Interface().(*pb.ReplacedRuntime))
	case field.Kind() == protoreflect.BytesKind:
		return fmt.Sprintf("%x", value.Bytes())
	case field.Kind() == protoreflect.StringKind:
		return fmt.Sprintf("%q", value.String())
	default:
		return value.String()
	}
}

func describeReplacement(replaced *pb.ReplacedRuntime) string {
	return fmt.Sprintf("%q restored_round=%d last_round=%d key_runtime=%q ignored_hosts=%q, WHICH RETIRES THAT RUNTIME: %s", replaced.Name,
		replaced.RestoredRound, replaced.LastRound, replaced.KeyRuntime, replaced.IgnoredHosts, protocol.DescribeLostRounds(replaced.RestoredRound, replaced.LastRound))
}

// DescribeCode names the application or the module of a runtime.
func DescribeCode(descriptor *pb.RuntimeDescriptor) string {
	if hash := descriptor.GetWasmHash(); hash != nil {
		return fmt.Sprintf("wasm_hash=%x", hash)
	}
	return fmt.Sprintf("builtin=%q", descriptor.GetBuiltin())
}

func describeParameters(parameters *pb.Parameters) string {
	return fmt.Sprintf("parameters epoch_duration_ms=%d seal_lead_ms=%d min_blocks_before_seal=%d activation_delay_blocks=%d",
		parameters.GetEpochDurationMs(), parameters.GetSealLeadMs(), parameters.GetMinBlocksBeforeSeal(), parameters.GetActivationDelayBlocks())
}

func formatTime(unixMs int64) string { return time.UnixMilli(unixMs).UTC().Format(time.RFC3339) }
