package verify

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// GetDeliveryBlock returns the block that proves a delivery, or nil.
func GetDeliveryBlock(delivery *pb.Delivery) *pb.SignedBlock {
	return cmp.Or(delivery.GetRound().GetBlock(), delivery.GetTip().GetBlock())
}

// CheckDelivery verifies that a finalized round of the source holds the delivery's rows, by a block within
// protocol.MaxDeliveryAge of now. Retired consensus keys cannot sign such a block. retiredHeight is the field of the
// source's RuntimeCommittees, and matters only for a delivery with is_last.
func (l *LightClient) CheckDelivery(delivery *protocol.Delivery, now time.Time, retiredHeight uint64) error {
	message := delivery.Message
	header, err := l.checkDeliveryRound(message, now, retiredHeight)
	if err == nil {
		root := header.Output.StateRoot
		err = cmp.Or(l.checkRows(root, message.Channel), l.checkRows(root, message.Requests), l.checkRows(root, message.Replies))
	}
	if err != nil {
		return fmt.Errorf("delivery from source=%.80q: %w", message.Source, err)
	}
	return nil
}

func (l *LightClient) checkDeliveryRound(delivery *pb.Delivery, now time.Time, retiredHeight uint64) (header *pb.RoundHeader, _ error) {
	if err := CheckBlockAge(GetDeliveryBlock(delivery), now, protocol.MaxDeliveryAge); err != nil {
		return nil, err
	}
	block, err := l.ResolveBlock(GetDeliveryBlock(delivery))
	if err != nil {
		return nil, err
	}
	if delivery.GetTip() == nil {
		header, err = CheckIncludedCommitment(block, delivery.GetRound().GetCommitment())
	} else {
		tip := &pb.RuntimeTip{}
		_, err = checkLedgerRow(l.chain, block.Header, protocol.TableTips.Key(delivery.Source), delivery.GetTip().Proof, tip)
		header = tip.Header
	}
	switch {
	case err != nil:
		return nil, err
	case header.GetInput().GetRuntime() != delivery.Source:
		return nil, fmt.Errorf("the proof names runtime=%q", header.GetInput().GetRuntime())
	case delivery.IsLast && !ProvesLastRound(delivery, retiredHeight):
		return nil, fmt.Errorf("is_last needs a tip proof above retired_height=%d", retiredHeight)
	}
	return header, protocol.ValidateHeader(header)
}

// ProvesLastRound reports whether a valid delivery shows the last round of a source with the given retired_height.
// A block's app_hash covers the blocks below it.
func ProvesLastRound(delivery *pb.Delivery, retiredHeight uint64) bool {
	return retiredHeight != 0 && delivery.GetTip().GetBlock().GetHeader().GetHeight() > retiredHeight
}

// checkRows verifies that the state holds the rows of a proof, which may be nil.
func (l *LightClient) checkRows(root []byte, proof *pb.RangeProof) error {
	rows := proof.GetRows()
	if proof == nil {
		return nil
	}
	if len(rows) == 0 {
		return errors.New("a range proof has row_count=0")
	}
	keys := protocol.KeyRange{Start: rows[0].Key, End: protocol.NewPointRange(rows[len(rows)-1].Key).End}
	_, err := CheckRange(l.chain, root, keys, proof)
	return err
}
