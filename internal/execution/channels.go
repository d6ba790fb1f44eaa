package execution

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// windowUsagePrefix starts the counters of a channel's window.
	windowUsagePrefix = string(protocol.UsageSpace) + string(protocol.ChannelSpace)
	// maxDeletedReplies bounds the acknowledged replies that one round deletes, which count toward no other limit.
	maxDeletedReplies = 8192
)

// ReadChannels returns the Channel rows of a state, or nil if it has none.
func ReadChannels(state store.Reader) (channels protocol.Channels, err error) {
	scanErr := state.Scan(protocol.ChannelsRange, func(key, value []byte) bool {
		if channels == nil {
			channels = protocol.Channels{}
		}
		row := &pb.Channel{}
		channels[string(key[len(protocol.ChannelsRange.Start):])], err = row, proto.Unmarshal(value, row)
		return err == nil
	})
	return channels, cmp.Or(scanErr, err)
}

// ReadRequest returns the row of a request to a peer that has no result yet.
func ReadRequest(state store.Reader, peer string, sequence uint64) (_ *pb.ChannelRequest, encoded []byte, _ error) {
	encoded, found, err := state.Get(protocol.EncodeRequestKey(peer, sequence))
	if err != nil {
		return nil, nil, err
	}
	if !found {
		return nil, nil, fmt.Errorf("the state lacks the request to peer=%s with sequence=%d", peer, sequence)
	}
	request := &pb.ChannelRequest{}
	return request, encoded, proto.Unmarshal(encoded, request)
}

// channel is one peer's part of a round.
type channel struct {
	peer string
	// stored is the row in the parent state, or nil. row becomes that after the round.
	stored, row *pb.Channel
	isRemoved   bool
	deliveries  []*protocol.Delivery
	// window bounds the unanswered requests. Accounts share it as they share the state quota.
	window quota
}

// channelRound turns a round's deliveries into messages, which execute like transactions, and afterwards turns the
// outcomes and sends into rows. No execution reads or writes those rows, so messages cause no conflict between partitions.
//
// It trusts the deliveries' rows to be the source's, which is a condition for voting. It does not trust their content.
type channelRound struct {
	chain  *protocol.Chain
	parent store.Reader
	input  *pb.RoundInput
	secret roundSecret
	// channels is in the order in which the peers get their turns, which rotates with the round.
	channels []*channel
	// settings is for the backend.
	settings *pb.ExecutionChannels
	// messages is in the order of execution. byID holds the same.
	messages []*message
	byID     map[protocol.Hash]*message
	// hasRole caches the parent state's answers.
	hasRole map[protocol.PublicKey]bool
	// fullPeers holds ExecutionTransaction.full_peers by account.
	fullPeers map[protocol.PublicKey][]string
	writes    []*pb.Write
}

// openChannels returns nil for a runtime that has never had a peer.
func (r roundExecution) openChannels(encodedBatch []byte) (*channelRound, error) {
	if r.getVersion() < 4 || len(r.descriptor.Peers)+len(r.descriptor.RemovedPeers) == 0 {
		return nil, nil
	}
	deliveries, err := protocol.DecodeDeliveries(r.descriptor, encodedBatch)
	if err != nil {
		return nil, err
	}
	c := &channelRound{
		chain: r.chain, parent: r.state, input: r.input, secret: r.secret,
		settings: &pb.ExecutionChannels{ChainId: r.chain.ID(), Runtime: r.descriptor.Name},
		byID:     map[protocol.Hash]*message{}, hasRole: map[protocol.PublicKey]bool{}, fullPeers: map[protocol.PublicKey][]string{},
	}
	peers := protocol.ListChannelPeers(r.descriptor)
	first := r.input.Round % uint64(len(peers))
	for _, peer := range slices.Concat(peers[first:], peers[:first]) {
		opened, err := loadChannel(r.state, peer, deliveries)
		if err != nil {
			return nil, fmt.Errorf("channel of peer=%s: %w", peer, err)
		}
		opened.isRemoved = slices.Contains(r.descriptor.RemovedPeers, peer)
		c.channels = append(c.channels, opened)
		isClosed := protocol.IsChannelClosed(r.descriptor, peer, opened.row)
		if isClosed {
			c.settings.ClosedPeers = append(c.settings.ClosedPeers, peer)
		} else {
			c.settings.OpenPeers = append(c.settings.OpenPeers, peer)
		}
		c.deleteAcknowledgedReplies(opened, isClosed)
	}
	return c, c.selectMessages(max(1, int(r.descriptor.MaxBatchTransactions)/2))
}

func loadChannel(state store.Reader, peer string, deliveries []*protocol.Delivery) (*channel, error) {
	loaded := &channel{peer: peer, row: &pb.Channel{}, window: quota{
		parent: state, prefix: windowUsagePrefix + string([]byte{byte(len(peer))}) + peer,
		limitBytes: protocol.ChannelWindowBytes, shares: map[string]*quotaShare{},
	}}
	value, found, err := state.Get(protocol.EncodeChannelKey(peer))
	if err := cmp.Or(err, proto.Unmarshal(value, loaded.row)); err != nil {
		return nil, err
	}
	if found {
		loaded.stored = proto.CloneOf(loaded.row)
	}
	for _, delivery := range deliveries {
		if delivery.Message.Source != peer {
			continue
		}
		loaded.deliveries = append(loaded.deliveries, delivery)
		if delivery.Message.IsLast {
			loaded.row.FinalExecutedCount = new(delivery.Channel.ExecutedCount)
		}
	}
	loaded.window.totalBytes, err = loaded.window.readCounter("")
	return loaded, err
}

// deleteAcknowledgedReplies deletes those that the peer has applied, or will never apply. It precedes all other writes.
func (c *channelRound) deleteAcknowledgedReplies(opened *channel, isClosed bool) {
	row := opened.row
	var answeredCount uint64
	for _, delivery := range opened.deliveries {
		answeredCount = max(answeredCount, delivery.Channel.AnsweredCount)
	}
	if isClosed {
		answeredCount = row.ExecutedCount
	}
	for row.AcknowledgedCount < min(answeredCount, row.ExecutedCount) && len(c.writes) < maxDeletedReplies {
		c.writes = append(c.writes, &pb.Write{Key: protocol.EncodeReplyKey(opened.peer, row.AcknowledgedCount), Deleted: true})
		row.AcknowledgedCount++
	}
}

// prependMessages returns what the round executes: the messages, and as many of the due transactions as a round can hold.
func (c *channelRound) prependMessages(due []*protocol.Transaction) ([]*protocol.Transaction, error) {
	transactions := make([]*protocol.Transaction, 0, len(c.messages)+len(due))
	for _, selected := range c.messages {
		transactions = append(transactions, &selected.transaction)
	}
	transactions = append(transactions, due[:min(len(due), protocol.MaxBatchTransactions-len(c.messages))]...)
	for _, opened := range c.channels {
		if err := c.findFullAccounts(opened, transactions); err != nil {
			return nil, err
		}
	}
	return transactions, nil
}

func (c *channelRound) findFullAccounts(opened *channel, transactions []*protocol.Transaction) error {
	if !opened.window.isHalfUsed() {
		return nil
	}
	isChecked := map[protocol.PublicKey]bool{}
	for _, transaction := range transactions {
		account := transaction.Account
		if isChecked[account] {
			continue
		}
		isChecked[account] = true
		hasRole, err := c.checkRole(account)
		if err != nil {
			return err
		}
		isExceeded, err := opened.window.isExceeded(selectOwner(account[:], hasRole))
		if err != nil {
			return err
		}
		if isExceeded {
			c.fullPeers[account] = append(c.fullPeers[account], opened.peer)
		}
	}
	return nil
}

func (c *channelRound) checkRole(account protocol.PublicKey) (hasRole bool, err error) {
	hasRole, isKnown := c.hasRole[account]
	if !isKnown {
		hasRole, err = HasAnyRole(c.parent, account)
		c.hasRole[account] = hasRole
	}
	return hasRole, err
}

func selectOwner(account []byte, hasRole bool) string {
	if hasRole {
		return string(account)
	}
	return sharedOwner
}

func (c *channelRound) getMessageCount() int {
	if c == nil {
		return 0
	}
	return len(c.messages)
}

// completeEntry sets the fields that concern messages. No quota refuses a reply handler, which would lose the reply.
func (c *channelRound) completeEntry(entry *pb.ExecutionTransaction, transaction *protocol.Transaction) {
	entry.FullPeers = c.fullPeers[transaction.Account]
	if selected := c.byID[transaction.ID]; selected != nil {
		entry.Message = selected.settings
		entry.IsOverQuota = entry.IsOverQuota && selected.settings.Reply == nil
	}
}
