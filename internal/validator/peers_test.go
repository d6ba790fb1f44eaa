package validator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestEachValidatorHasItsSuccessorAndUpToEightDistinctLinks(t *testing.T) {
	var validators []*pb.NodeRegistration
	for count := 1; count <= 150; count++ {
		validators = append(validators, &pb.NodeRegistration{Name: fmt.Sprintf("%03d", count)})
		links := map[string][]string{}
		for index, node := range validators {
			for rank, neighbor := range selectNeighbors(validators, node.Name) {
				require.Equal(t, rank == 0, neighbor == validators[(index+1)%count])
				require.NotContains(t, links[node.Name], neighbor.Name, "validator_count=%d", count)
				links[node.Name], links[neighbor.Name] = append(links[node.Name], neighbor.Name), append(links[neighbor.Name], node.Name)
			}
		}
		for _, node := range validators {
			require.Len(t, links[node.Name], min(count-1, 2*outboundPeerCount), "validator_count=%d", count)
		}
	}
}
