package broadcast

import (
	"bytes"
	"context"
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestBlocksCommitWithoutGossip(t *testing.T) {
	validators := createValidators(t, 4)
	// No validator has the others' transactions, and each block has several parts.
	for index, v := range validators {
		v.proposed.Store(&[][]byte{bytes.Repeat([]byte{byte(index)}, 100<<10), {byte(index)}})
		v.path.collectTimeout = testTimeout
	}
	startValidators(t, validators...)
	waitForHeight(t, 5, validators...)
	require.Len(t, validators[0].path.blocks.LoadBlock(5).Txs, 2)
}

// pausingSigner stands for a slow disk or a pause between signing a proposal and storing it.
type pausingSigner struct{ types.PrivValidator }

func (s pausingSigner) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	defer time.Sleep(2 * proposalSpinDuration)
	return s.PrivValidator.SignProposal(chainID, proposal)
}

func TestProposalIsPushedAfterAPauseOfItsProposer(t *testing.T) {
	validators := createValidators(t, 4)
	for _, v := range validators {
		v.path.consensus.SetPrivValidator(pausingSigner{pushingSigner{v.signer, v.path}})
	}
	startValidators(t, validators...)
	waitForHeight(t, 1, validators...)
}

func TestRelayReachesEveryOtherValidator(t *testing.T) {
	validators := createValidators(t, 4)
	startValidators(t, validators...)
	validators[0].path.RelayTransaction([]byte("transaction"))
	for _, v := range validators[1:] {
		require.Equal(t, []byte("transaction"), <-v.relayed)
	}
}

func TestGossipCommitsBlocksWithoutDirectLinks(t *testing.T) {
	validators := createValidators(t, 4)
	for _, v := range validators {
		require.NoError(t, v.listener.Close())
	}
	startValidators(t, validators...)
	for index := range validators[1:] {
		connectGossip(validators[index], validators[index+1])
	}
	// At the last height every proposer counts as silent.
	waitForHeight(t, silentHeightCount+1, validators...)
}

func TestVotesWithOutOfRangeIndexesDoNotStopConsensus(t *testing.T) {
	const heightCount = 4
	validators := createValidators(t, 4)
	// The backlog of a registered sender hands each vote to consensus in its own height.
	for _, v := range validators[1:] {
		sender := v.path.peers.getIndex().byName[validators[0].path.Name]
		for height := int64(1); height <= heightCount; height++ {
			for _, index := range []int32{-1, 0, 4, 1 << 30} {
				vote := cmtproto.Vote{Type: cmtproto.PrecommitType, Height: height, ValidatorIndex: index, ValidatorAddress: make([]byte, 20), Signature: make([]byte, 64)}
				encoded, err := vote.Marshal()
				require.NoError(t, err)
				batch := &pb.ConsensusBatch{Messages: []*pb.ConsensusMessage{{Kind: &pb.ConsensusMessage_Vote{Vote: encoded}}}}
				heldCount := len(sender.backlog.messages)
				(&inboundLink{Path: v.path}).receiveBatch(t.Context(), sender, batch)
				require.Equal(t, index < 0, len(sender.backlog.messages) == heldCount, "index=%d", index)
			}
		}
	}
	startValidators(t, validators...)
	waitForHeight(t, heightCount, validators...)
}

// TestBlocksCommitWithoutGossip replaces this timeout, because a paused process would exceed it.
func TestProposalWaitsOneSecondForItsTransactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, fetchDelays := time.Now(), make(chan time.Duration, 16)
		// Only the fetch from the proposer reads the registry.
		path := New(Options{GetRegistry: func() *protocol.Registry { fetchDelays <- time.Since(start); return &protocol.Registry{} }})
		late := [][]byte{[]byte("late")}
		time.AfterFunc(990*time.Millisecond, func() { path.transactions.add(late) })
		collected, err := path.collectTransactions(t.Context(), "proposer", new(transactionCache).add(late))
		require.NoError(t, err)
		require.Equal(t, late, collected)
		require.Less(t, <-fetchDelays, 10*time.Millisecond)

		collectedAt := time.Now()
		_, err = path.collectTransactions(t.Context(), "proposer", new(transactionCache).add([][]byte{[]byte("missing")}))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.InDelta(t, time.Second, time.Since(collectedAt), float64(transactionPollInterval))
	})
}

func TestDroppedProposalDoesNotCancelTheOtherHubsCopy(t *testing.T) {
	block, err := (&cmtproto.Block{}).Marshal()
	require.NoError(t, err)
	blockID := types.BlockID{Hash: make([]byte, 32), PartSetHeader: types.NewPartSetFromData(block, types.BlockPartSizeBytes).Header()}
	proposal, err := (&cmtproto.Proposal{Type: cmtproto.ProposalType, Height: 1, BlockID: blockID.ToProto(), Signature: []byte{1}}).Marshal()
	require.NoError(t, err)
	message := &pb.ConsensusMessage{Kind: &pb.ConsensusMessage_Proposal{Proposal: &pb.CompactProposal{Proposal: proposal, Block: block}}}
	path := createValidators(t, 4)[0].path
	// The first hub has used up its link's tasks.
	for freeTaskCount := range 2 {
		link, hub := &inboundLink{Path: path}, &peer{}
		link.tasks.SetLimit(freeTaskCount)
		link.receiveBatch(t.Context(), hub, &pb.ConsensusBatch{Messages: []*pb.ConsensusMessage{message}})
		require.NoError(t, link.tasks.Wait())
		require.Len(t, hub.backlog.messages, freeTaskCount)
	}
}

func TestServiceRefusesOtherKeys(t *testing.T) {
	v := createValidators(t, 4)[0]
	startValidators(t, v)
	for _, key := range []*protocol.PrivateKey{nil, protocol.GeneratePrivateKey()} {
		connection, err := transport.Dial(v.path.GetRegistry().Nodes[v.path.Name].Registration, key)
		require.NoError(t, err)
		client := pb.NewConsensusServiceClient(connection)
		_, err = client.FetchTransactions(t.Context(), &pb.FetchTransactionsRequest{})
		require.Equal(t, codes.PermissionDenied, status.Code(err))
		blocks, err := client.FetchBlocks(t.Context(), &pb.FetchBlocksRequest{FirstHeight: 1})
		require.NoError(t, err)
		_, err = blocks.Recv()
		require.Equal(t, codes.PermissionDenied, status.Code(err))
		messages, err := client.Push(t.Context())
		require.NoError(t, err)
		require.NoError(t, messages.Send(&pb.ConsensusBatch{}))
		_, err = messages.CloseAndRecv()
		require.Equal(t, codes.PermissionDenied, status.Code(err))
		require.NoError(t, connection.Close())
	}
}

func TestHeightWaitsForWorkOrTheIdleInterval(t *testing.T) {
	hasWork := false
	path := New(Options{HasWork: func() bool { return hasWork }})
	previousStart, commitTime, pending := time.Unix(100, 0), time.Unix(100, 5e6), timeout{Step: cstypes.RoundStepNewHeight}
	require.Equal(t, commitTime.Add(protocol.IdleBlockInterval), path.pacer.computeDeadline(pending, commitTime, previousStart))
	hasWork = true
	require.Equal(t, previousStart.Add(minBlockInterval), path.pacer.computeDeadline(pending, commitTime, previousStart))
	path.BlockInterval = 4 * minBlockInterval
	require.Equal(t, previousStart.Add(path.BlockInterval), path.pacer.computeDeadline(pending, commitTime, previousStart))
}

func TestBacklogKeepsTheNewestMessagesUntilTheyAreDue(t *testing.T) {
	path, sender := New(Options{}), &peer{}
	var delivered []int32
	for round := range int32(maxBacklogMessages + 2) {
		path.deliverAt(sender, position{7, round}, 1, func() { delivered = append(delivered, round) })
	}
	sender.backlog.deliverDue(position{6, 100})
	require.Empty(t, delivered)
	sender.backlog.deliverDue(position{7, 3})
	sender.backlog.deliverDue(position{8, 0})
	require.Equal(t, []int32{2, 3}, delivered)
	require.Empty(t, sender.backlog.messages)
}

func TestTransactionCacheIsBounded(t *testing.T) {
	var cache transactionCache
	oldest := cache.add([][]byte{[]byte("oldest")})
	var newest []byte
	for index := range uint64(2*generationBytes/protocol.MaxLedgerTransactionBytes + 1) {
		newest = cache.add([][]byte{binary.BigEndian.AppendUint64(make([]byte, protocol.MaxLedgerTransactionBytes-8), index)})
	}
	_, missing := cache.find(oldest)
	require.Equal(t, oldest, missing)
	found, _ := cache.find(bytes.Repeat(newest, 100))
	require.Len(t, found, protocol.MaxBlockBytes/protocol.MaxLedgerTransactionBytes)
}
