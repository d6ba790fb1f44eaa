package execution

import (
	"cmp"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/reuse"
	"github.com/maren-ledger/maren/internal/wire"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// The functions in this file decode the large messages of a pipe without an allocation for each field. They read a
// message's first fields in place, and leave the others to the general decoder. The numbers are those of the schema.

// receivedBatch is a batch and the memory to which it refers.
type receivedBatch struct {
	encoded      []byte
	batch        *pb.ExecutionBatch
	transactions []pb.ExecutionTransaction
	bodies       []pb.TransactionBody
	rows         []pb.Row
	keys         [][]byte
}

var receivedBatches reuse.Pool[receivedBatch]

func decodeRemaining(fields wire.Reader, message proto.Message) error {
	if fields.IsDone() {
		return nil
	}
	return proto.UnmarshalOptions{Merge: true}.Unmarshal(fields, message)
}

// decodeElements decodes the entries of a list into storage, whose memory it reuses.
func decodeElements[Message any](
	fields *wire.Reader, number protowire.Number, storage *[]Message, decode func(index int, fields wire.Reader, message *Message) error,
) (messages []*Message, err error) {
	*storage = reuse.ResizeZeroed(*storage, fields.CountElements(number))
	messages = make([]*Message, len(*storage))
	for index := 0; index < len(messages) && err == nil; index++ {
		element, _ := fields.ReadElement(number)
		messages[index] = &(*storage)[index]
		err = decode(index, element, messages[index])
	}
	return messages, err
}

// decode replaces the previous batch with the one in b.encoded.
func (b *receivedBatch) decode() error {
	fields := wire.Reader(b.encoded)
	batch := &pb.ExecutionBatch{TimeUnixMs: int64(fields.ReadVarint(1))}
	var preludeErr, transactionsErr, rowsErr error
	batch.Prelude, preludeErr = decodeElements(&fields, 2, new([]pb.Write), decodeWrite)
	b.bodies = reuse.ResizeZeroed(b.bodies, fields.CountElements(3))
	batch.Transactions, transactionsErr = decodeElements(&fields, 3, &b.transactions, b.decodeTransaction)
	b.keys = reuse.ResizeZeroed(b.keys, fields.CountElements(4))
	for index := range b.keys {
		b.keys[index] = fields.ReadBytes(4)
	}
	rows, hasRows := fields.ReadElement(5)
	if hasRows {
		batch.PredictedRows = &pb.GuestRows{}
		batch.PredictedRows.Rows, rowsErr = decodeElements(&rows, 1, &b.rows, decodeRow)
	}
	b.batch, batch.PredictedKeys = batch, b.keys
	return cmp.Or(preludeErr, transactionsErr, rowsErr, decodeRemaining(rows, batch.PredictedRows), decodeRemaining(fields, batch))
}

func (b *receivedBatch) decodeTransaction(index int, fields wire.Reader, transaction *pb.ExecutionTransaction) error {
	transaction.Id = fields.ReadBytes(1)
	if body, found := fields.ReadElement(2); found {
		transaction.Body = &b.bodies[index]
		if err := decodeBody(body, transaction.Body); err != nil {
			return err
		}
	}
	transaction.BatchCost = uint32(fields.ReadVarint(3))
	transaction.Salt = fields.ReadBytes(5)
	return decodeRemaining(fields, transaction)
}

func decodeBody(fields wire.Reader, body *pb.TransactionBody) error {
	viewString := func(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
	body.Runtime = viewString(fields.ReadBytes(1))
	body.Account = fields.ReadBytes(2)
	body.Nonce = fields.ReadBytes(3)
	body.ExpiryUnixMs = int64(fields.ReadVarint(4))
	body.Method = viewString(fields.ReadBytes(5))
	body.Args = fields.ReadBytes(6)
	return decodeRemaining(fields, body)
}

func decodeRow(_ int, fields wire.Reader, row *pb.Row) error {
	row.Key = fields.ReadBytes(1)
	row.Value = fields.ReadBytes(2)
	return decodeRemaining(fields, row)
}

func decodeWrite(_ int, fields wire.Reader, write *pb.Write) error {
	write.Key = fields.ReadBytes(1)
	write.Value = fields.ReadBytes(2)
	write.Deleted = fields.ReadVarint(3) != 0
	return decodeRemaining(fields, write)
}

// decodeGuestMessage returns a message whose writes refer to encoded.
func decodeGuestMessage(encoded wire.Reader) (*pb.GuestMessage, error) {
	message := &pb.GuestMessage{}
	fields, isResult := encoded.ReadElement(1)
	if !isResult {
		return message, decodeRemaining(encoded, message)
	}
	writes, err := decodeElements(&fields, 1, new([]pb.Write), decodeWrite)
	result := &pb.ExecutionResult{Writes: writes, Outcomes: make([][]byte, fields.CountElements(2))}
	// The outcomes outlive the writes.
	var outcomeSlab slab[byte]
	for index := range result.Outcomes {
		result.Outcomes[index] = outcomeSlab.cloneSlice(fields.ReadBytes(2))
	}
	message.Kind = &pb.GuestMessage_Result{Result: result}
	return message, cmp.Or(err, decodeRemaining(fields, result), decodeRemaining(encoded, message))
}
