package channels

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/compute/state"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// readChannel returns the row about a peer. A proof that it is absent would show the keys of other rows.
func readChannel(tip *state.Snapshot, peer string) (*pb.Channel, error) {
	value, found, err := tip.Version.Get(protocol.EncodeChannelKey(peer))
	if err == nil && !found {
		err = protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_NOT_FOUND, "round=%d has no channel with peer=%s", tip.Round, peer)
	}
	channel := &pb.Channel{}
	return channel, cmp.Or(err, proto.Unmarshal(value, channel))
}

func getRowLimit(request *pb.FollowChannelRequest) int {
	if request.IsProbe {
		return 1
	}
	return protocol.MaxDeliveredRows
}

// buildDelivery proves the rows from the cursor of request on, and advances that cursor past them. Each range starts and
// ends at an existing key, so that its proof opens no other row.
func buildDelivery(tip *state.Snapshot, channel *pb.Channel, request *pb.FollowChannelRequest) (_ *pb.Delivery, err error) {
	delivery := &pb.Delivery{Source: request.Runtime}
	freshness := tip.Freshness.Load()
	switch {
	case freshness.GetBlock().GetHeader().GetHeight() > tip.Proof.GetBlock().GetHeader().GetHeight():
		delivery.Finality = &pb.Delivery_Tip{Tip: freshness}
	case !roundlog.IsPlaceholder(tip.Proof):
		delivery.Finality = &pb.Delivery_Round{Round: tip.Proof}
	default:
		return nil, protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_BEHIND, "the node holds no proof of round=%d", tip.Round)
	}
	if delivery.Channel, err = tip.Version.Prove(protocol.NewPointRange(protocol.EncodeChannelKey(request.Peer)), 1, 0); err != nil {
		return nil, err
	}
	proveRows := func(encodeKey func(string, uint64) []byte, next *uint64, start, end uint64) (*pb.RangeProof, error) {
		if *next = max(*next, start); *next >= end {
			return nil, nil
		}
		keys := protocol.KeyRange{Start: encodeKey(request.Peer, *next), End: protocol.NewPointRange(encodeKey(request.Peer, end-1)).End}
		proof, err := tip.Version.Prove(keys, getRowLimit(request), protocol.MaxDeliveredRowBytes)
		*next += uint64(len(proof.GetRows()))
		return proof, err
	}
	if delivery.Requests, err = proveRows(protocol.EncodeRequestKey, &request.NextRequest, channel.AnsweredCount, channel.SentCount); err != nil {
		return nil, err
	}
	delivery.Replies, err = proveRows(protocol.EncodeReplyKey, &request.NextReply, channel.AcknowledgedCount, channel.ExecutedCount)
	return delivery, err
}

// checkService returns an error unless an honest host could have answered request with a valid delivery. It advances the
// cursor of request, and gives a range without rows that start.
func checkService(delivery *protocol.Delivery, request *pb.FollowChannelRequest) error {
	checkRange := func(kind string, rows *protocol.MessageRange, next *uint64, start, end uint64) error {
		if *next = max(*next, start); len(rows.Rows) == 0 {
			rows.Start = *next
		}
		sizeBytes := 0
		for _, row := range rows.Rows {
			sizeBytes += len(row.Key) + len(row.Value)
		}
		isFull := len(rows.Rows) >= getRowLimit(request) || sizeBytes+protocol.MaxKeyBytes+protocol.MaxMessageRowBytes > protocol.MaxDeliveredRowBytes
		if rows.Start != *next || rows.GetEnd() < end && !isFull || sizeBytes > protocol.MaxDeliveredRowBytes {
			return fmt.Errorf("got the %s [%d, %d) with size_bytes=%d, expected the first of [%d, %d)", kind, rows.Start, rows.GetEnd(), sizeBytes, *next, end)
		}
		*next = rows.GetEnd()
		return nil
	}
	channel := delivery.Channel
	return cmp.Or(
		checkRange("requests", &delivery.Requests, &request.NextRequest, channel.AnsweredCount, channel.SentCount),
		checkRange("replies", &delivery.Replies, &request.NextReply, channel.AcknowledgedCount, channel.ExecutedCount),
	)
}

// replaceBlock gives a valid delivery the verified copy of its block. A light client that knows a header ignores the
// precommits of other copies, and one that does not would refuse wrong ones.
func replaceBlock(lightClient *verify.LightClient, delivery *pb.Delivery) error {
	block, err := lightClient.ResolveBlock(verify.GetDeliveryBlock(delivery))
	if tip := delivery.GetTip(); tip != nil {
		tip.Block = block
	} else {
		delivery.GetRound().Block = block
	}
	return err
}
