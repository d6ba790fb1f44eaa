package round

import (
	"iter"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/txpool"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// ChannelProbeInterval is how often a seat asks each peer for pending messages.
	ChannelProbeInterval = time.Second
	// channelAlertDelay is the time after which a pending message counts as an alert.
	channelAlertDelay = 1500 * time.Millisecond
	// channelDebtLifetime ends a debt that no probe confirms, since the proposer may not reach the peer either.
	channelDebtLifetime = 3 * ChannelProbeInterval
	// channelServiceCost, divided by the number of peers, is the progress that settles a debt under a backlog. An honest
	// proposer's full round serves at least twice as much.
	channelServiceCost = protocol.RoundCost / 8
)

// channelMonitor holds the proposer to account for the messages that peers have for the runtime.
//
// A debt needs a proved delivery that would advance its channel, so no host of a peer can frame the proposer.
type channelMonitor struct {
	*sharedState

	debts map[string]*channelDebt
	// localWorkSince is since when work that needs no delivery has waited for a round, or zero.
	localWorkSince time.Time
	// alertedAt is the time of the oldest alert as of the last updateDebts, or zero.
	alertedAt time.Time
}

// channelDebt is what a peer had for the runtime at one time.
type channelDebt struct {
	startedAt, confirmedAt time.Time
	// peerRow is the peer's, and servedCost that of the runtime's own row, at startedAt.
	peerRow    *pb.Channel
	servedCost uint64
	isLast     bool
}

func (c *channelMonitor) recordPendingDelivery(delivery *protocol.Delivery) {
	peer := delivery.Message.Source
	if c.debts[peer] == nil {
		c.debts[peer] = &channelDebt{
			startedAt: c.now, peerRow: delivery.Channel, servedCost: c.window.applied.channels[peer].GetServedCost(), isLast: delivery.Message.IsLast,
		}
	}
	c.debts[peer].confirmedAt = c.now
}

func (d *channelDebt) isSettled(own *pb.Channel, peerCount int) bool {
	hasCaughtUp := own.GetExecutedCount() >= d.peerRow.SentCount &&
		own.GetAnsweredCount() >= min(d.peerRow.ExecutedCount, own.GetSentCount()) &&
		own.GetAcknowledgedCount() >= min(d.peerRow.AnsweredCount, own.GetExecutedCount()) &&
		(!d.isLast || own != nil && own.FinalExecutedCount != nil)
	return hasCaughtUp || own.GetServedCost()-d.servedCost >= channelServiceCost/uint64(max(peerCount, 1))
}

// updateDebts takes the applied round, or the next one just before it is judged.
func (c *channelMonitor) updateDebts(applied *result) {
	descriptor, channels := c.membership.view.Descriptor, applied.channels
	if !hasLocalChannelWork(descriptor, channels) {
		c.localWorkSince = time.Time{}
	} else if c.localWorkSince.IsZero() || applied != c.window.applied {
		// No round can omit this work.
		c.localWorkSince = c.now
	}
	oldest := c.localWorkSince
	for peer, debt := range c.debts {
		endsAt := debt.confirmedAt.Add(channelDebtLifetime)
		if c.hasPassed(endsAt) || debt.isSettled(channels[peer], len(descriptor.GetPeers())) {
			delete(c.debts, peer)
			continue
		}
		c.scheduleWakeup(endsAt)
		if oldest.IsZero() || debt.startedAt.Before(oldest) {
			oldest = debt.startedAt
		}
	}
	c.alertedAt = time.Time{}
	if alertAt := oldest.Add(channelAlertDelay); !oldest.IsZero() {
		if c.scheduleWakeup(alertAt); c.hasPassed(alertAt) {
			c.alertedAt = alertAt
		}
	}
}

// getAlertTime returns since when the channels have had an alert, or zero.
func (c *channelMonitor) getAlertTime() time.Time { return c.alertedAt }

// mergeAlert adds the channels' alert to those of transactions, which are oldest first. Its account gets no outcomes,
// so full rounds excuse it only for a time.
func (c *channelMonitor) mergeAlert(alerts iter.Seq2[txpool.AccountID, time.Time]) iter.Seq2[txpool.AccountID, time.Time] {
	if c.alertedAt.IsZero() {
		return alerts
	}
	channelAccount := txpool.NewAccountID(c.Chain.DeriveRuntimeAccount(c.Runtime), true)
	return func(yield func(txpool.AccountID, time.Time) bool) {
		isMerged := false
		for account, alertedAt := range alerts {
			if !isMerged && c.alertedAt.Before(alertedAt) {
				if isMerged = true; !yield(channelAccount, c.alertedAt) {
					return
				}
			}
			if !yield(account, alertedAt) {
				return
			}
		}
		if !isMerged {
			yield(channelAccount, c.alertedAt)
		}
	}
}
