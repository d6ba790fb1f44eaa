package ledgerclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestFeedsComeFromTwoOperatorsOfTheNodesRegion(t *testing.T) {
	registry := &protocol.Registry{
		Operators: map[string]*pb.Operator{"a": {Name: "a", Region: "east"}, "b": {Name: "b", Region: "east"}, "c": {Name: "c", Region: "west"}},
		Nodes:     map[string]*pb.Node{"compute": {Registration: &pb.NodeRegistration{Name: "compute", Operator: "a"}}},
	}
	for _, name := range []string{"a1", "a2", "a3", "b1", "c1"} {
		registry.Nodes[name] = &pb.Node{Registration: &pb.NodeRegistration{Name: name, Operator: name[:1], Validator: &pb.ValidatorKeys{}}}
	}
	ranking := newValidatorRanking("compute")
	ranking.applyRegistry(registry)
	operators := ""
	for _, name := range ranking.listForFeed() {
		operators += name[:1]
	}
	require.Equal(t, "abaac", operators)
}
