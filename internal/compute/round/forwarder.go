package round

import (
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	"github.com/maren-ledger/maren/internal/compute/round/txpool"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

const (
	// maxRepeatedTransactions bounds one repetition, since under overload every transaction is overdue.
	maxRepeatedTransactions = 256
	// forwardBytes is the size at which a repetition, an alert or a message ends.
	forwardBytes = 256 << 10
	// maxRelayedBytes is the size at which one call of relayPacedEntries ends.
	maxRelayedBytes = 4 * forwardBytes
	// After a large round, new transactions are forwarded once in forwardIntervalPerOutcome for each of its outcomes. A
	// message costs the proposer several times as much as a transaction in it. See journal/one-runtime-on-all-cores.md.
	forwardIntervalPerOutcome = 24 * time.Microsecond
	maxForwardInterval        = minRoundSpacing / 2
)

// forwarder sends the pool's transactions to the proposer, and to whoever may soon replace it.
//
// A new recipient gets the backlog of the node's own clients at once. An entry is marked as certified only while its
// round is in the branch's certified prefix, and is forwarded again if that round leaves it without being applied.
type forwarder struct {
	*sharedState
	local      *localHealth
	leadership *leadership
	handover   *handover

	inclusions []inclusion
	// recipients holds the nodes that have been sent the pool, and get each new transaction.
	recipients []string
	// unsent holds the entries to forward in the first Advance from nextSendAt on.
	unsent                   []*txpool.Entry
	nextSendAt, nextRepeatAt time.Time
}

// enqueueEntry has forwardUnsentEntries send an entry.
func (f *forwarder) enqueueEntry(entry *txpool.Entry) { f.unsent = append(f.unsent, entry) }

// forwardUnsentEntries holds nothing back from a new recipient.
func (f *forwarder) forwardUnsentEntries() {
	recipients := f.listForwardingRecipients()
	if len(f.unsent) > 0 && !f.hasPassed(f.nextSendAt) && slices.Equal(recipients, f.recipients) {
		f.scheduleWakeup(f.nextSendAt)
		return
	}
	unsent := slices.DeleteFunc(f.unsent, func(entry *txpool.Entry) bool { return entry.IsRemoved() || entry.IsCertified() })
	f.unsent = nil
	if len(unsent) > 0 && len(recipients) > 0 {
		f.nextSendAt = f.now.Add(f.getForwardInterval())
	}
	for _, recipient := range recipients {
		if slices.Contains(f.recipients, recipient) {
			f.sendTransactions([]string{recipient}, unsent, false)
		} else {
			f.forwardPool(recipient)
		}
	}
	f.recipients = recipients
}

func (f *forwarder) getForwardInterval() time.Duration {
	outcomeCount := f.window.applied.header.GetOutput().GetOutcomeCount()
	if outcomeCount < largeBatchTransactions {
		return 0
	}
	return min(time.Duration(outcomeCount)*forwardIntervalPerOutcome, maxForwardInterval)
}

// listForwardingRecipients returns the proposer and whoever may soon replace it, so that a new proposer holds
// the backlog when its term begins.
func (f *forwarder) listForwardingRecipients() []string {
	if f.leadership.getProposer() == "" {
		return nil
	}
	recipients := f.membership.listPeers(f.leadership.findLikelyLeaders())
	if !f.handover.isEndingEpoch() {
		return recipients
	}
	if leader := f.handover.findNextLeader(); leader != "" && leader != f.Node && !slices.Contains(recipients, leader) {
		recipients = append(recipients, leader)
	}
	return recipients
}

// forwardPool sends the transactions that are in no certified round and in none of the node's live proposals.
// It leaves those of other hosts' clients to these hosts, unless they are alerted or become overdue.
func (f *forwarder) forwardPool(recipient string) {
	var entries []*txpool.Entry
	for entry := range f.pool.ListBySendTime() {
		if entry.IsUnscheduled() && (entry.HasOwnClient || !entry.AlertedAt().IsZero()) {
			entries = append(entries, entry)
		}
	}
	f.sendTransactions([]string{recipient}, entries, false)
}

// repeatOverdueEntries sends the proposer the entries again that it may have lost or refused.
func (f *forwarder) repeatOverdueEntries() {
	if f.window.isWaitingForValidators() {
		return
	}
	var entries []*txpool.Entry
	sizeBytes := 0
	for entry := range f.pool.ListBySendTime() {
		dueAt := liveness.FindLatestTime(entry.SentAt().Add(f.getOverdueTimeout()), f.nextRepeatAt)
		f.scheduleWakeup(dueAt)
		if len(entries) == maxRepeatedTransactions || sizeBytes >= forwardBytes || !f.hasPassed(dueAt) {
			break
		}
		if entry.IsCertified() {
			f.pool.MarkSent(f.now, entry)
			continue
		}
		entries = append(entries, entry)
		sizeBytes += entry.Transaction.BatchBytes()
	}
	if len(entries) == 0 {
		return
	}
	f.forwardEntries(entries)
	// While rounds are full or an account is paced, transactions are overdue although the proposer holds
	// them, and the copies from every host would only delay it.
	interval := f.Tuning.RetryInterval / 4
	hasPacedEntry := slices.ContainsFunc(entries, (*txpool.Entry).IsPaced)
	if f.window.isAppliedRoundFull() || hasPacedEntry {
		interval = f.Tuning.RetryInterval
	}
	f.nextRepeatAt = f.startTimer(interval)
	if hasPacedEntry {
		f.relayPacedEntries()
	}
}

// relayPacedEntries forwards stalled entries to a member, and those that other hosts have relayed to the proposer.
// Each attempt for an entry uses another member. A relay is no alert, so it does not exempt the entry from pacing.
func (f *forwarder) relayPacedEntries() {
	budget := txpool.Usage{Count: maxRepeatedTransactions, Bytes: maxRelayedBytes}
	stalled, _ := takeWithinBudget(f.pool.ListRelays(f.now), &budget)
	f.sendToRelayMembers(stalled)
	received, _ := takeWithinBudget(f.pool.ListUnsentPaced(), &budget)
	f.forwardEntries(received)
}

func (f *forwarder) sendToRelayMembers(entries []*txpool.Entry) {
	members := f.membership.listPeers(f.membership.members &^ f.local.findDepartedSeats().With(f.leadership.getTerm().Seat))
	if len(members) == 0 {
		return
	}
	hostIndex, _ := slices.BinarySearch(f.membership.view.Hosts, f.Node)
	entriesByMember := make([][]*txpool.Entry, len(members))
	for _, entry := range entries {
		index := (hostIndex + f.pool.MarkRelayed(f.now, entry)) % len(members)
		entriesByMember[index] = append(entriesByMember[index], entry)
	}
	for index, relayed := range entriesByMember {
		f.sendTransactions([]string{members[index]}, relayed, false)
	}
}

// takeWithinBudget subtracts a prefix of entries from budget. The last one taken may exceed budget.Bytes.
func takeWithinBudget(entries []*txpool.Entry, budget *txpool.Usage) (taken, remaining []*txpool.Entry) {
	count := 0
	for ; count < len(entries) && budget.Count > 0 && budget.Bytes > 0; count++ {
		budget.Count--
		budget.Bytes -= entries[count].Transaction.BatchBytes()
	}
	return entries[:count], entries[count:]
}

// forwardEntries sends nothing if the node is itself the successor of a departed proposer.
func (f *forwarder) forwardEntries(entries []*txpool.Entry) {
	var recipients []string
	if f.leadership.getRecipient() != f.Node {
		recipients = []string{f.leadership.getRecipient()}
	}
	f.sendTransactions(recipients, entries, false)
}

func (f *forwarder) sendTransactions(to []string, entries []*txpool.Entry, overdue bool) {
	entries = slices.DeleteFunc(entries, (*txpool.Entry).IsRemoved)
	for len(entries) > 0 && len(to) > 0 {
		forwarded := &pb.ForwardedTransactions{Overdue: overdue}
		for sizeBytes := 0; len(entries) > 0 && sizeBytes < forwardBytes; entries = entries[1:] {
			f.pool.MarkSent(f.now, entries[0])
			forwarded.Transactions = append(forwarded.Transactions, entries[0].Transaction.Signed)
			sizeBytes += entries[0].Transaction.BatchBytes()
		}
		f.sendMessage(to, &pb.PeerMessage{Kind: &pb.PeerMessage_Transactions{Transactions: forwarded}})
	}
}

// getOverdueTimeout exceeds the wait of nearly every transaction while the proposer is active. Alerts
// then serve only against a proposer that omits transactions, which has liveness.ProgressTimeout anyway.
func (f *forwarder) getOverdueTimeout() time.Duration {
	if !f.leadership.isProposerActive() {
		return f.Tuning.OverdueTimeout/4 + f.local.getContentionAllowance()
	}
	return f.Tuning.OverdueTimeout + f.local.getContentionAllowance()
}
