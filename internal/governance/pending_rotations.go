package governance

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// FetchAffectedRegistrations returns the pending registrations of the members that proposal updates. Its enactment
// can cancel them.
func FetchAffectedRegistrations(ctx context.Context, client *ledgerclient.Client, proposal *pb.GovernanceProposal) ([]*pb.NodeRegistration, error) {
	var operators []string
	for _, action := range proposal.GetActions() {
		if signed := action.GetUpdateMember(); signed != nil {
			// The ledger reports an invalid contribution.
			contribution, _ := ledger.DecodeContribution(client.LightClient().Chain(), signed)
			operators = append(operators, contribution.GetOperator().GetName())
		}
	}
	if len(operators) == 0 {
		return nil, nil
	}
	rows, _, err := client.ReadRanges(ctx, protocol.TablePendingNodes.Range())
	isUnaffected := func(node *pb.NodeRegistration) bool { return !slices.Contains(operators, node.Operator) }
	return slices.DeleteFunc(decodeRegistrationRows(rows), isUnaffected), err
}

// IsPublished reports whether registration is in force or pending.
func IsPublished(ctx context.Context, client *ledgerclient.Client, registration *pb.NodeRegistration) (bool, error) {
	rows, _, err := client.ReadRanges(ctx,
		protocol.NewPointRange(protocol.TableNodes.Key(registration.Name)), protocol.NewPointRange(protocol.TablePendingNodes.Key(registration.Name)))
	return slices.ContainsFunc(decodeRegistrationRows(rows), func(node *pb.NodeRegistration) bool { return proto.Equal(node, registration) }), err
}

func decodeRegistrationRows(rows []*pb.Row) (registrations []*pb.NodeRegistration) {
	for _, row := range rows {
		if node := (&pb.Node{}); proto.Unmarshal(row.Value, node) == nil && node.Registration != nil {
			registrations = append(registrations, node.Registration)
		}
	}
	return registrations
}
