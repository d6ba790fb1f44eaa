package verify

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// ReceiptFormatVersion is the version of the receipts that this release reads and writes.
const ReceiptFormatVersion = 1

// Execution is what a receipt proves.
type Execution struct {
	TransactionID protocol.Hash
	Runtime       string
	Round         uint64
	// Index is the transaction's position in the round, from 0.
	Index     uint32
	RoundTime time.Time
	// StateRoot is the runtime's root after the whole round.
	StateRoot protocol.Hash
	// Height is that of the block that finalized the round.
	Height uint64
	// DescriptorHash identifies the descriptor under which the round has executed.
	DescriptorHash protocol.Hash
	Outcome        *pb.Outcome
	// Call is nil unless the receipt includes the transaction's body.
	Call *pb.TransactionBody
}

// DecodeReceipt reads a receipt file, which protocol.EncodeJSON writes. It verifies nothing.
func DecodeReceipt(encoded []byte) (*pb.Receipt, error) {
	receipt := &pb.Receipt{}
	if err := protocol.DecodeJSON(encoded, receipt); err != nil {
		return nil, fmt.Errorf("decode receipt: %w", err)
	}
	return receipt, nil
}

// CheckReceipt verifies a receipt. The verdict depends only on the genesis and the receipt, not on
// what the LightClient has seen. A caller that expects a certain transaction compares its ID.
func (l *LightClient) CheckReceipt(receipt *pb.Receipt) (*Execution, error) {
	if version := receipt.GetFormatVersion(); version != ReceiptFormatVersion {
		return nil, fmt.Errorf("receipt has format_version=%d, expected %d", version, ReceiptFormatVersion)
	}
	if receipt.ChainId != l.chain.ID() {
		return nil, fmt.Errorf("receipt has chain_id=%.64q, expected %q", receipt.ChainId, l.chain.ID())
	}
	height := receipt.Round.GetBlock().GetHeader().GetHeight()
	for _, change := range receipt.ValidatorSetChanges {
		if changeHeight := change.GetBlock().GetHeader().GetHeight(); changeHeight >= height {
			return nil, fmt.Errorf("block height=%d is below its validator set's first_height=%d", height, changeHeight+1)
		}
	}
	history, err := l.mergeChanges(l.anchor, receipt.ValidatorSetChanges)
	if err != nil {
		return nil, err
	}
	round, err := l.checkRound(history.findSet(height), receipt.Round)
	if err != nil {
		return nil, err
	}
	execution, err := round.CheckOutcome(&pb.ProvenOutcome{Outcome: receipt.Outcome, Path: receipt.OutcomePath})
	if err != nil || len(receipt.TransactionBody) == 0 {
		return execution, err
	}
	if execution.Call, err = l.checkCall(receipt.TransactionBody, execution.TransactionID); err != nil {
		return nil, err
	}
	return execution, nil
}

// checkCall tries both domains, because engine version 1 ignores the fields that select the extended one.
func (l *LightClient) checkCall(encodedBody []byte, transactionID protocol.Hash) (*pb.TransactionBody, error) {
	if l.chain.Hash(protocol.DomainTransaction, encodedBody) != transactionID && l.chain.Hash(protocol.DomainExtendedTransaction, encodedBody) != transactionID {
		return nil, fmt.Errorf("transaction_body is not that of transaction_id=%s", transactionID)
	}
	body := &pb.TransactionBody{}
	if err := proto.Unmarshal(encodedBody, body); err != nil {
		return nil, fmt.Errorf("decode transaction_body: %w", err)
	}
	return body, nil
}

// CheckOutcome verifies that an outcome belongs to the round.
func (r *Round) CheckOutcome(proven *pb.ProvenOutcome) (*Execution, error) {
	input, output := r.Header.Input, r.Header.Output
	if err := r.lightClient.chain.CheckOutcomePath(output, proven.GetOutcome(), proven.GetPath()); err != nil {
		return nil, fmt.Errorf("runtime=%s round=%d: %w", input.Runtime, input.Round, err)
	}
	outcome := &pb.Outcome{}
	if err := proto.Unmarshal(proven.Outcome, outcome); err != nil {
		return nil, fmt.Errorf("runtime=%s round=%d: decode outcome: %w", input.Runtime, input.Round, err)
	}
	if size := len(outcome.TransactionId); size != protocol.HashSize {
		return nil, fmt.Errorf("runtime=%s round=%d: transaction_id has size_bytes=%d, expected %d", input.Runtime, input.Round, size, protocol.HashSize)
	}
	var descriptorHash protocol.Hash
	copy(descriptorHash[:], input.DescriptorHash)
	return &Execution{
		TransactionID:  protocol.Hash(outcome.TransactionId),
		Runtime:        input.Runtime,
		Round:          input.Round,
		Index:          proven.Path.Index,
		RoundTime:      time.UnixMilli(input.TimeUnixMs),
		DescriptorHash: descriptorHash,
		StateRoot:      protocol.Hash(output.StateRoot),
		Height:         r.Proof.Block.Header.Height,
		Outcome:        outcome,
	}, nil
}

// BuildReceipt returns a receipt that passes CheckReceipt if proven passes CheckOutcome. It shares
// the round's proof with other receipts, so it must be cloned before it is modified.
func (r *Round) BuildReceipt(proven *pb.ProvenOutcome) *pb.Receipt {
	return &pb.Receipt{
		FormatVersion:       ReceiptFormatVersion,
		ChainId:             r.lightClient.chain.ID(),
		Outcome:             proven.GetOutcome(),
		OutcomePath:         proven.GetPath(),
		Round:               r.Proof,
		ValidatorSetChanges: r.lightClient.history.Load().listChangesBelow(r.Proof.Block.Header.Height),
	}
}
