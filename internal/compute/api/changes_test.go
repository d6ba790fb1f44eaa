package api

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

func (r *testRuntime) requestChanges(key *protocol.PrivateKey, request *pb.ChangesRequest) *pb.Response {
	request.Credential = r.signCredential(key)
	return r.sendRequest("", &pb.Request{Kind: &pb.Request_Changes{Changes: request}})
}

func (r *testRuntime) verifyChanges(request *pb.ChangesRequest, response *pb.Response) *verify.ChangePage {
	lightClient, err := verify.NewLightClient(r.network.Genesis)
	require.NoError(r.t, err)
	round, err := lightClient.ResolveRound(response.RoundProof)
	require.NoError(r.t, err, response.GetRefusal())
	page, err := round.CheckChangePage(request, response.GetChanges().GetPage())
	require.NoError(r.t, err)
	return page
}

func TestChangesOutlastWriteLogsAndShowNoEngineRows(t *testing.T) {
	r := startRuntime(t, mocknet.Start(t))
	r.finalizeRound(r.network.SignCall("kv", "put", `{"key":"key","value":1}`))
	r.finalizeRound(r.network.SignCall("kv", "delete", `{"key":"key"}`))
	require.NoError(t, r.tip.WaitUntilLogged(t.Context()))
	require.NoError(t, r.log.PruneWriteLogs(r.tip.Round+1, 0))
	_, err := r.log.GetData(r.tip.Round)
	require.ErrorIs(t, err, roundlog.ErrNotFound)

	request := &pb.ChangesRequest{FirstRound: r.tip.Round - 2, RoundCount: protocol.MaxChangeRounds}
	response := r.requestChanges(r.network.AdminKey, request)
	page := r.verifyChanges(request, response)
	require.Len(t, page.Chunks, 3)
	require.Empty(t, page.Chunks[0].Data)
	require.Equal(t, protocol.Marshal(&pb.WriteLog{Writes: []*pb.Write{{Key: []byte("akey"), Value: []byte("1")}}}), page.Chunks[1].Data)
	require.Equal(t, protocol.Marshal(&pb.WriteLog{Writes: []*pb.Write{{Key: []byte("akey"), Deleted: true}}}), page.Chunks[2].Data)

	sent := protocol.Marshal(response.GetChanges())
	for _, round := range r.network.ListRounds("kv")[1:] {
		writeLog, err := store.DecodeWriteLog(round.Data.WriteLog)
		require.NoError(t, err)
		secrets := [][]byte{writeLog.Salt}
		for _, write := range writeLog.Writes {
			secrets = append(secrets, write.Key, write.Value)
		}
		for _, secret := range secrets {
			// Shorter keys and values occur by chance, and include those of the application.
			require.False(t, len(secret) >= protocol.SaltSize && bytes.Contains(sent, secret), "%x", secret)
		}
	}
}

// unprovingReplica cannot prove one round.
type unprovingReplica struct {
	Replica
	unprovable *pb.RoundProof
}

func (u unprovingReplica) CanProve(proof *pb.RoundProof) bool {
	return proof.Block.Header.Height != u.unprovable.Block.Header.Height
}

func TestLaterRoundProvesChangesWithoutTheirOwnProof(t *testing.T) {
	r := startRuntime(t, mocknet.Start(t))
	r.finalizeRound()
	r.replica = unprovingReplica{Replica: r.replica, unprovable: r.tip.Proof}
	r.finalizeRound()
	r.finalizeRound()
	request := &pb.ChangesRequest{FirstRound: r.tip.Round - 3, RoundCount: 2}
	response := r.requestChanges(r.network.AdminKey, request)
	require.Len(t, r.verifyChanges(request, response).Chunks, 2)
	require.Equal(t, r.tip.Round-1, response.Round)
}

func TestInvalidRequestsForChangesAreRefused(t *testing.T) {
	r := startRuntime(t, mocknet.Start(t))
	for _, request := range []*pb.ChangesRequest{
		{FirstRound: 1}, {FirstRound: 1, RoundCount: protocol.MaxChangeRounds + 1}, {RoundCount: 1}, {FirstRound: 1, FirstChunk: 1, RoundCount: 1},
	} {
		require.Equal(t, pb.RefusalCode_REFUSAL_CODE_MALFORMED, r.requestChanges(r.network.AdminKey, request).GetRefusal().GetCode(), request)
	}
	refusal := r.requestChanges(protocol.GeneratePrivateKey(), &pb.ChangesRequest{FirstRound: 1, RoundCount: 1}).GetRefusal()
	require.Equal(t, pb.RefusalCode_REFUSAL_CODE_FORBIDDEN, refusal.GetCode())
}
