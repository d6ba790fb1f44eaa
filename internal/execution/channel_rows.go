package execution

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// buildWrites returns the changes to the channels' rows and counters, in any order. outcomes is parallel to the result
// of prependMessages, and empty for whatever has not executed.
func (c *channelRound) buildWrites(partitions []*partition, outcomes [][]byte) (_ []*pb.Write, err error) {
	for index, executed := range c.messages {
		if len(outcomes[index]) == 0 {
			break
		}
		if err := c.recordMessage(executed, outcomes[index]); err != nil {
			return nil, err
		}
	}
	for _, send := range listSends(partitions) {
		if err := c.recordSend(send); err != nil {
			return nil, err
		}
	}
	for _, opened := range c.channels {
		if opened.stored == nil || !proto.Equal(opened.row, opened.stored) {
			key := protocol.EncodeChannelKey(opened.peer)
			opened.row.Salt = c.deriveSalt(key)
			c.writes = append(c.writes, &pb.Write{Key: key, Value: protocol.Marshal(opened.row)})
		}
		if c.writes, err = opened.window.appendWrites(c.writes); err != nil {
			return nil, err
		}
	}
	return c.writes, nil
}

// listSends returns the partitions' sends in the order of their outcomes.
func listSends(partitions []*partition) (sends []*pb.SentRequest) {
	for _, p := range partitions {
		for _, send := range p.result.Messages.GetSends() {
			send.TransactionIndex = uint32(p.indexes[send.TransactionIndex])
			sends = append(sends, send)
		}
	}
	slices.SortStableFunc(sends, func(left, right *pb.SentRequest) int {
		return cmp.Compare(left.TransactionIndex, right.TransactionIndex)
	})
	return sends
}

func (c *channelRound) deriveSalt(key []byte) []byte {
	salt := c.secret.deriveSalt(key)
	return salt[:]
}

// recordMessage advances the cursor of the message's queue.
func (c *channelRound) recordMessage(executed *message, encodedOutcome []byte) error {
	outcome := &pb.Outcome{}
	if err := proto.Unmarshal(encodedOutcome, outcome); err != nil {
		return err
	}
	opened, row := executed.channel, executed.channel.row
	row.ServedCost += uint64(outcome.Cost)
	if executed.request != nil {
		c.writes = append(c.writes, &pb.Write{Key: protocol.EncodeRequestKey(opened.peer, row.AnsweredCount), Deleted: true})
		opened.chargeWindow(executed.request, -measureRequest(executed.requestBytes))
		row.AnsweredCount++
		return nil
	}
	key := protocol.EncodeReplyKey(opened.peer, row.ExecutedCount)
	reply := &pb.ChannelReply{Result: &pb.CallResult{Result: outcome.Result, Error: outcome.Error}, Salt: c.deriveSalt(key)}
	c.writes = append(c.writes, &pb.Write{Key: key, Value: protocol.Marshal(reply)})
	row.ExecutedCount++
	return nil
}

func (c *channelRound) recordSend(send *pb.SentRequest) (err error) {
	opened := c.channels[slices.IndexFunc(c.channels, func(candidate *channel) bool { return candidate.peer == send.Peer })]
	key, request := protocol.EncodeRequestKey(send.Peer, opened.row.SentCount), send.Request
	request.Salt = c.deriveSalt(key)
	request.HasRole, err = c.checkRole(protocol.PublicKey(request.Account))
	value := protocol.Marshal(request)
	c.writes = append(c.writes, &pb.Write{Key: key, Value: value})
	opened.chargeWindow(request, measureRequest(len(value)))
	opened.row.SentCount++
	return err
}

func measureRequest(rowBytes int) int64 { return int64(max(rowBytes, protocol.MinRequestBytes)) }

func (c *channel) chargeWindow(request *pb.ChannelRequest, sizeBytes int64) {
	owner := selectOwner(request.Account, request.HasRole)
	if c.window.shares[owner] == nil {
		c.window.shares[owner] = &quotaShare{}
	}
	c.window.shares[owner].growthBytes += sizeBytes
}
