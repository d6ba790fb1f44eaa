package protocol

import (
	"slices"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/wire"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// The functions in this file give the results of the general codec with few allocations. What they decode refers
// to the encoded bytes. The numbers are those of the fields in the schema.

// unmarshalBody shares the string expectedRuntime if the body names that runtime.
func unmarshalBody(encoded []byte, expectedRuntime string, body *pb.TransactionBody) error {
	fields := wire.Reader(encoded)
	hasExpectedRuntime := string(fields.ReadBytes(1)) == expectedRuntime
	body.Runtime = expectedRuntime
	body.Account = fields.ReadBytes(2)
	body.Nonce = fields.ReadBytes(3)
	body.ExpiryUnixMs = int64(fields.ReadVarint(4))
	body.Method = string(fields.ReadBytes(5))
	body.Args = fields.ReadBytes(6)
	body.Target = fields.ReadBytes(7)
	key, hasKey := fields.ReadElement(8)
	if hasKey {
		body.IdempotencyKey = &pb.IdempotencyKey{}
		body.IdempotencyKey.KeyHash = key.ReadBytes(1)
		body.IdempotencyKey.CallHash = key.ReadBytes(2)
		body.IdempotencyKey.FirstAttemptUnixMs = int64(key.ReadVarint(3))
		body.IdempotencyKey.IsTransient = key.ReadVarint(4) != 0
		body.IdempotencyKey.IsTimed = key.ReadVarint(5) != 0
		body.IdempotencyKey.CoversKeyRuntime = key.ReadVarint(6) != 0
	}
	predecessor, hasPredecessor := fields.ReadElement(9)
	if hasPredecessor {
		body.Predecessor = &pb.Predecessor{}
		body.Predecessor.TransactionId = predecessor.ReadBytes(1)
		body.Predecessor.ExpiryUnixMs = int64(predecessor.ReadVarint(2))
	}
	hasValidText := hasExpectedRuntime && utf8.ValidString(body.Runtime) && utf8.ValidString(body.Method)
	if hasValidText && fields.IsDone() && key.IsDone() && predecessor.IsDone() {
		return nil
	}
	return proto.Unmarshal(encoded, body)
}

func unmarshalBatch(encoded []byte) (*pb.Batch, error) {
	if batch, isOrdered := readOrderedBatch(encoded); isOrdered {
		return batch, nil
	}
	batch := &pb.Batch{}
	return batch, Unmarshal(encoded, batch)
}

func readOrderedBatch(fields wire.Reader) (_ *pb.Batch, isOrdered bool) {
	count := fields.CountElements(1)
	if count > MaxBatchTransactions {
		return nil, false
	}
	storage := make([]pb.Signed, count)
	batch := &pb.Batch{Transactions: make([]*pb.Signed, count)}
	for index := range storage {
		entry, _ := fields.ReadElement(1)
		signed := &storage[index]
		signed.Body = entry.ReadBytes(1)
		signed.Signature = entry.ReadBytes(2)
		if !entry.IsDone() {
			return nil, false
		}
		batch.Transactions[index] = signed
	}
	batch.Entropy = fields.ReadBytes(2)
	return batch, fields.IsDone()
}

// unmarshalOutcomeSummary sets at least the fields that SummarizeOutcomes promises.
func unmarshalOutcomeSummary(encoded []byte, outcome *pb.Outcome) error {
	fields := wire.Reader(encoded)
	outcome.TransactionId = fields.ReadBytes(1)
	outcome.Account = fields.ReadBytes(2)
	fields.SkipElements(3)
	fields.SkipElements(4)
	fields.SkipElements(5)
	fields.SkipElements(6)
	outcome.Cost = uint32(fields.ReadVarint(7))
	fields.SkipElements(8)
	fields.SkipElements(9)
	outcome.Peer = string(fields.ReadBytes(10))
	fields.SkipElements(11)
	if fields.IsDone() {
		return nil
	}
	return proto.Unmarshal(encoded, outcome)
}

// eventDecoder gives the events of many outcomes a few shared allocations.
type eventDecoder struct {
	events     []pb.Event
	references []*pb.Event
	latestName string
}

// unmarshalOutcome sets at least the fields that DecodeOutcomeEvents promises.
func (d *eventDecoder) unmarshalOutcome(encoded []byte, outcome *pb.Outcome) error {
	fields := wire.Reader(encoded)
	outcome.TransactionId = fields.ReadBytes(1)
	outcome.Account = fields.ReadBytes(2)
	outcome.Result = fields.ReadBytes(3)
	fields.SkipElements(4)
	firstIndex := len(d.references)
	for event, found := fields.ReadElement(5); found; event, found = fields.ReadElement(5) {
		if name := event.ReadBytes(1); string(name) != d.latestName {
			d.latestName = string(name)
		}
		if len(d.events) == cap(d.events) {
			d.events = make([]pb.Event, 0, cap(d.events)+1)
		}
		d.events = append(d.events, pb.Event{Name: d.latestName, Data: event.ReadBytes(2)})
		d.references = append(d.references, &d.events[len(d.events)-1])
		if !event.IsDone() || !utf8.ValidString(d.latestName) {
			return proto.Unmarshal(encoded, outcome)
		}
	}
	outcome.Events = slices.Clip(d.references[firstIndex:])
	fields.SkipElements(6)
	fields.ReadVarint(7)
	for _, number := range []protowire.Number{8, 9, 10, 11} {
		fields.SkipElements(number)
	}
	if fields.IsDone() {
		return nil
	}
	return proto.Unmarshal(encoded, outcome)
}

// EncodeBatch returns an encoded Batch. The entropy has BatchEntropySize bytes, or is nil under engine version 1.
func EncodeBatch(entropy []byte, transactions []*Transaction) []byte {
	sizeBytes := BatchEntropyBytes
	for _, transaction := range transactions {
		sizeBytes += transaction.BatchBytes()
	}
	encoded := make(wire.Writer, 0, sizeBytes)
	for _, transaction := range transactions {
		signed := transaction.Signed
		encoded.BeginElement(1, wire.MeasureBytes(signed.Body)+wire.MeasureBytes(signed.Signature))
		encoded.WriteBytes(1, signed.Body)
		encoded.WriteBytes(2, signed.Signature)
	}
	encoded.WriteBytes(2, entropy)
	return encoded
}
