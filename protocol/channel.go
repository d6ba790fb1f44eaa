package protocol

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// ChannelSpace holds the rows of messages between runtimes, from engine version 4 on. Each value has a salt, because
// proofs to a peer show the hashes of the other rows.
const ChannelSpace = 'y'

// The second byte of a key in ChannelSpace.
const (
	channelKind = 'c'
	requestKind = 'q'
	replyKind   = 'r'
)

const (
	sequenceBytes = 8
	// messageKeyBytes is the size of the key of a request or a reply, without the peer's name.
	messageKeyBytes = 3 + sequenceBytes
)

// Limits of messages between runtimes. docs/limits.md explains them.
const (
	// MaxPeers bounds the peers of a runtime that the members have not removed.
	MaxPeers = 16
	// MaxPastPeers also counts the removed ones, each of which costs every round a few reads.
	MaxPastPeers = 256
	// MaxCallBytes bounds the arguments of a call, and separately its result.
	MaxCallBytes = 16 << 10
	// MaxMessageRowBytes covers a call with two method names, and a result.
	MaxMessageRowBytes = MaxCallBytes + 2*MaxMethodBytes + 256
	// ChannelWindowBytes bounds the unanswered requests to one peer. Each counts as at least MinRequestBytes.
	ChannelWindowBytes = 64 << 20
	MinRequestBytes    = 2 << 10
	// MaxUnacknowledgedReplies exceeds the requests of a full window and of one more round.
	MaxUnacknowledgedReplies = 2 * ChannelWindowBytes / MinRequestBytes
	// MaxDeliveryBytes bounds the deliveries of a batch. They do not count against max_batch_bytes.
	MaxDeliveryBytes = 1 << 20
	// MaxBatchDeliveries bounds the blocks that a seat verifies for one vote.
	MaxBatchDeliveries = 4 * MaxPeers
	// MaxDeliveredRows and MaxDeliveredRowBytes bound the requests of one delivery, and separately its replies.
	MaxDeliveredRows     = 1024
	MaxDeliveredRowBytes = 128 << 10
	// MaxDeliveryAge bounds the time between a round and the block that proves one of its deliveries.
	MaxDeliveryAge = time.Minute
)

// ChannelsRange holds all Channel rows.
var ChannelsRange = NewPrefixRange([]byte{ChannelSpace, channelKind})

// EncodeChannelKey returns the store key of the Channel row about a peer.
func EncodeChannelKey(peer string) []byte { return append([]byte{ChannelSpace, channelKind}, peer...) }

// EncodeRequestKey returns the store key of a request to a peer.
func EncodeRequestKey(peer string, sequence uint64) []byte {
	return encodeMessageKey(requestKind, peer, sequence)
}

// EncodeReplyKey returns the store key of the reply to a peer's request.
func EncodeReplyKey(peer string, sequence uint64) []byte {
	return encodeMessageKey(replyKind, peer, sequence)
}

// DecodeRequestPeer returns the peer in a result of EncodeRequestKey.
func DecodeRequestPeer(key []byte) (peer string, isRequest bool) {
	if len(key) < messageKeyBytes || key[0] != ChannelSpace || key[1] != requestKind {
		return "", false
	}
	return string(key[3 : len(key)-sequenceBytes]), true
}

func encodeMessageKey(kind byte, peer string, sequence uint64) []byte {
	key := append(make([]byte, 0, messageKeyBytes+len(peer)), ChannelSpace, kind, byte(len(peer)))
	return binary.BigEndian.AppendUint64(append(key, peer...), sequence)
}

// DeriveRuntimeAccount returns the account with which a runtime calls its peers. Nobody has its private key.
func (c *Chain) DeriveRuntimeAccount(runtime string) PublicKey {
	return PublicKey(c.Hash(DomainRuntimeAccount, []byte(runtime)))
}

// DeriveMessageID returns the ID of a send. The destination derives it too, so that no source can choose the ID of a
// transaction or of another runtime's message.
func (c *Chain) DeriveMessageID(source string, originID []byte, sendIndex uint32) Hash {
	var paddedOriginID Hash
	copy(paddedOriginID[:], originID)
	return c.Hash(DomainMessageID, paddedOriginID[:], binary.BigEndian.AppendUint32(nil, sendIndex), []byte(source))
}

// Channels holds the Channel rows of one state by peer. It is immutable.
type Channels map[string]*pb.Channel

// ListChannelPeers returns the current and the removed peers of a runtime.
func ListChannelPeers(descriptor *pb.RuntimeDescriptor) []string {
	return slices.Concat(descriptor.GetPeers(), descriptor.GetRemovedPeers())
}

// IsChannelClosed reports whether the peer can execute no further call, as far as the runtime knows.
func IsChannelClosed(descriptor *pb.RuntimeDescriptor, peer string, channel *pb.Channel) bool {
	return channel != nil && channel.FinalExecutedCount != nil || slices.Contains(descriptor.GetRemovedPeers(), peer)
}

// HasLocalChannelWork reports whether a round without deliveries would advance a channel, which may be nil.
func HasLocalChannelWork(descriptor *pb.RuntimeDescriptor, peer string, channel *pb.Channel) bool {
	if !IsChannelClosed(descriptor, peer, channel) {
		return channel == nil
	}
	awaitsReplies := channel.GetAnsweredCount() < channel.GetFinalExecutedCount() && !slices.Contains(descriptor.RemovedPeers, peer)
	return channel.GetAcknowledgedCount() < channel.GetExecutedCount() || channel.GetAnsweredCount() < channel.GetSentCount() && !awaitsReplies
}

// MessageRange holds the rows of consecutive sequences.
type MessageRange struct {
	Start uint64
	Rows  []*pb.Row
}

// GetEnd returns the sequence after the last row.
func (r MessageRange) GetEnd() uint64 { return r.Start + uint64(len(r.Rows)) }

// Contains reports whether the range has the row of a sequence.
func (r MessageRange) Contains(sequence uint64) bool {
	return sequence >= r.Start && sequence < r.GetEnd()
}

// Delivery is a well-formed pb.Delivery, whose proofs may be invalid. It is immutable.
type Delivery struct {
	Message *pb.Delivery
	// Channel is the source's row about the destination.
	Channel           *pb.Channel
	Requests, Replies MessageRange
}

// DecodeDelivery checks the form of a delivery to the given runtime.
func DecodeDelivery(destination string, message *pb.Delivery) (_ *Delivery, err error) {
	rows := message.GetChannel().GetRows()
	if len(rows) != 1 || string(rows[0].Key) != string(EncodeChannelKey(destination)) {
		return nil, fmt.Errorf("delivery from source=%.80q lacks the channel row of destination=%s", message.GetSource(), destination)
	}
	delivery := &Delivery{Message: message, Channel: &pb.Channel{}}
	if err = Unmarshal(rows[0].Value, delivery.Channel); err == nil {
		delivery.Requests, err = decodeMessageRange(requestKind, destination, message.Requests.GetRows())
	}
	if err == nil {
		delivery.Replies, err = decodeMessageRange(replyKind, destination, message.Replies.GetRows())
	}
	if err != nil {
		return nil, fmt.Errorf("delivery from source=%.80q: %w", message.Source, err)
	}
	return delivery, nil
}

func decodeMessageRange(kind byte, destination string, rows []*pb.Row) (MessageRange, error) {
	const maxSequence = 1 << 62
	decoded := MessageRange{Rows: rows}
	if len(rows) > 0 && len(rows[0].Key) >= sequenceBytes {
		decoded.Start = min(binary.BigEndian.Uint64(rows[0].Key[len(rows[0].Key)-sequenceBytes:]), maxSequence)
	}
	for index, row := range rows {
		if sequence := decoded.Start + uint64(index); string(row.Key) != string(encodeMessageKey(kind, destination, sequence)) {
			return decoded, fmt.Errorf("row index=%d has key=%.100q, expected that of sequence=%d", index, row.Key, sequence)
		}
		if err := CheckSize("message row", len(row.Value), MaxMessageRowBytes); err != nil {
			return decoded, err
		}
	}
	return decoded, nil
}

// HasNextRequest reports whether the destination, whose row is own, can execute a request of the delivery.
func (d *Delivery) HasNextRequest(own *pb.Channel) bool {
	return d.Requests.Contains(own.GetExecutedCount()) && own.GetExecutedCount()-own.GetAcknowledgedCount() < MaxUnacknowledgedReplies
}

// Advances reports whether a round with the delivery would change the destination's row own, which may be nil.
func (d *Delivery) Advances(own *pb.Channel) bool {
	hasNextReply := d.Replies.Contains(own.GetAnsweredCount()) && own.GetAnsweredCount() < own.GetSentCount()
	acknowledgesReply := min(d.Channel.AnsweredCount, own.GetExecutedCount()) > own.GetAcknowledgedCount()
	showsRetirement := d.Message.IsLast && (own == nil || own.FinalExecutedCount == nil)
	return d.HasNextRequest(own) || hasNextReply || acknowledgesReply || showsRetirement
}
