package protocol

import (
	"fmt"
	"slices"

	"github.com/maren-ledger/maren/internal/wire"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// deliveriesField is not part of pb.Batch, so that a runtime without peers ignores it as earlier engine versions do.
const deliveriesField = 3

// EncodeBatchDelivery returns the bytes with which a batch holds a delivery. They precede the result of EncodeBatch.
func EncodeBatchDelivery(delivery *pb.Delivery) []byte {
	var encoded wire.Writer
	encoded.WriteBytes(deliveriesField, Marshal(delivery))
	return encoded
}

// MayHaveDeliveries is false if DecodeDeliveries returns none under any descriptor.
func MayHaveDeliveries(encodedBatch []byte) bool {
	fields := wire.Reader(encodedBatch)
	_, found := fields.ReadElement(deliveriesField)
	return found
}

// splitBatch returns the deliveries with which an encoded batch starts, and the remaining pb.Batch.
func splitBatch(descriptor *pb.RuntimeDescriptor, encoded []byte) (deliveries wire.Reader, remainder []byte) {
	fields := wire.Reader(encoded)
	if len(descriptor.Peers) > 0 {
		fields.SkipElements(deliveriesField)
	}
	return encoded[:len(encoded)-len(fields)], fields
}

// DecodeDeliveries checks the limits and the form of a batch's deliveries. It checks no proof.
func DecodeDeliveries(descriptor *pb.RuntimeDescriptor, encodedBatch []byte) (deliveries []*Delivery, _ error) {
	fields, _ := splitBatch(descriptor, encodedBatch)
	if err := CheckSize("deliveries", len(fields), MaxDeliveryBytes); err != nil {
		return nil, err
	}
	for element, found := fields.ReadElement(deliveriesField); found; element, found = fields.ReadElement(deliveriesField) {
		if len(deliveries) == MaxBatchDeliveries {
			return nil, fmt.Errorf("batch exceeds max_batch_deliveries=%d", MaxBatchDeliveries)
		}
		message := &pb.Delivery{}
		if err := Unmarshal(element, message); err != nil {
			return nil, fmt.Errorf("decode delivery index=%d: %w", len(deliveries), err)
		}
		if !slices.Contains(descriptor.Peers, message.Source) {
			return nil, fmt.Errorf("delivery has source=%.80q, which is not a peer of runtime=%s", message.Source, descriptor.Name)
		}
		delivery, err := DecodeDelivery(descriptor.Name, message)
		if err != nil {
			return nil, err
		}
		deliveries = append(deliveries, delivery)
	}
	return deliveries, nil
}

// OmitMessages returns the outcomes of a round's signed transactions, which follow those of its messages.
func OmitMessages(outcomes []*pb.Outcome) []*pb.Outcome {
	for len(outcomes) > 0 && outcomes[0].Peer != "" {
		outcomes = outcomes[1:]
	}
	return outcomes
}
