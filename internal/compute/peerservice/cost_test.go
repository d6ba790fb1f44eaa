package peerservice

import (
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestCompressedBatchCostsAtLeastAsMuchAsThePlainOne(t *testing.T) {
	batch := make([]byte, protocol.MaxBatchBytes)
	plainCost, _ := estimateMessageCost(nil, &pb.PeerMessage{Kind: &pb.PeerMessage_Proposal{Proposal: &pb.Proposal{Batch: batch}}})
	compressedCost, _ := estimateMessageCost(nil, &pb.PeerMessage{Kind: &pb.PeerMessage_Proposal{}, CompressedBatch: s2.Encode(nil, batch)})
	require.GreaterOrEqual(t, compressedCost, plainCost)
}
