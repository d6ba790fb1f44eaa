package round

import (
	"errors"
	"fmt"

	"github.com/klauspost/compress/s2"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// A proposer sends each batch to every called seat, so it compresses the batch once. See journal/busiest-runtime-in-a-peak.md.
const (
	// minCompressionEngineVersion is the first whose hosts all read PeerMessage.compressed_batch.
	minCompressionEngineVersion = 4
	// A batch below minCompressedBatchBytes fits into the initial congestion window of a connection.
	minCompressedBatchBytes = 8 << 10
	maxEncodedBatchBytes    = protocol.MaxBatchBytes + protocol.BatchEntropyBytes + protocol.MaxDeliveryBytes
)

// compressBatch returns nil if the batch is small, or would shrink by less than an eighth.
func compressBatch(encoded []byte) []byte {
	if len(encoded) < minCompressedBatchBytes {
		return nil
	}
	if compressed := s2.Encode(nil, encoded); len(compressed) <= len(encoded)*7/8 {
		return compressed
	}
	return nil
}

// buildCompressedMessage returns nil if compressedBatch is.
func buildCompressedMessage(proposal *pb.Proposal, compressedBatch []byte) *pb.PeerMessage {
	if compressedBatch == nil {
		return nil
	}
	withoutBatch := &pb.Proposal{Input: proposal.Input, Signature: proposal.Signature, CollectorSeat: proposal.CollectorSeat}
	return &pb.PeerMessage{Kind: &pb.PeerMessage_Proposal{Proposal: withoutBatch}, CompressedBatch: compressedBatch}
}

// GetDecompressedSize returns the most bytes that DecompressMessage allocates for a message.
func GetDecompressedSize(message *pb.PeerMessage) int {
	sizeBytes, _ := s2.DecodedLen(message.GetCompressedBatch()) // An invalid length is 0.
	return min(sizeBytes, maxEncodedBatchBytes)
}

// DecompressMessage restores a peer's Send.Compressed to its Send.Message, in place. It leaves any other message as
// it is. No honest node sends a message for which it fails.
func DecompressMessage(message *pb.PeerMessage) error {
	compressed, proposal := message.GetCompressedBatch(), message.GetProposal()
	if len(compressed) == 0 {
		return nil
	}
	if proposal == nil || len(proposal.Batch) > 0 {
		return errors.New("compressed_batch requires a proposal without a batch")
	}
	sizeBytes, err := s2.DecodedLen(compressed)
	if err == nil {
		err = protocol.CheckSize("batch", sizeBytes, maxEncodedBatchBytes)
	}
	if err == nil {
		proposal.Batch, err = s2.Decode(nil, compressed)
	}
	if err != nil {
		return fmt.Errorf("decode compressed_batch: %w", err)
	}
	message.CompressedBatch = nil
	return nil
}
