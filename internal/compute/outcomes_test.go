package compute

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestPrunedOutcomesNameTheNextProvedRound(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 20)
	c.discardValidatorProofs()
	host := c.hosts[0]
	host.storeLog(storedLog{rounds: slices.Concat(listRange(3, 8), listRange(15, 20)), placeholders: []uint64{3, 4}})
	host.start()
	host.waitUntilReady()
	for number, expected := range map[uint64]uint64{1: 5, 3: 5, 9: 15} {
		outcomes := &pb.OutcomesRequest{Credential: host.signCredential(), Round: number}
		request := &pb.Request{Runtime: "kv", Kind: &pb.Request_Outcomes{Outcomes: outcomes}}
		response, err := pb.NewRuntimeServiceClient(host.dial()).Call(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, pb.RefusalCode_REFUSAL_CODE_PRUNED, response.GetRefusal().GetCode(), "round=%d", number)
		require.Equal(t, expected, response.GetRefusal().NextRound, "round=%d", number)
	}
}
