package round

import (
	"slices"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// minMissedRoundAge exceeds the age of every round that a lazy host requests in time.
const minMissedRoundAge = 3 * time.Second

// selectSource returns the host to ask for a round. No failure expires while the round is missing, so
// every source gets its turn.
func (f *fetcher) selectSource(input *pb.RoundInput) string {
	minFailureTime := f.firstAttemptAt.Add(-sourceFailureLifetime)
	hosts := f.sources.SortGroups(f.listSources(input), f.findSourceKey, minFailureTime)[0]
	return hosts[f.failureCounts[f.findSourceKey(hosts[0])]%len(hosts)]
}

// findSourceKey gives the node's own round log a turn apart from its operator's other hosts.
func (f *fetcher) findSourceKey(host string) string {
	if host == f.Node {
		return ""
	}
	return f.membership.findOperator(host)
}

// recordLiveSource takes the sender of every message.
func (f *fetcher) recordLiveSource(sender string) {
	isFetching := f.window.applied.getRound()+1 < f.dataEndRound
	if isFetching && isMember(f.membership.committee, sender) {
		f.liveMembers[sender] = true
	}
}

func (f *fetcher) recordSourceFailure() {
	f.sources.RecordFailure(f.dataSource, f.now)
	f.failureCounts[f.dataSource]++
}

// sourceClass orders the hosts that may hold a round's data.
type sourceClass int

const (
	// An outage may have hit the node's whole region. Every other host has the missed rounds, and no
	// live round waits for one that is not a primary.
	sourceFarIdleHost sourceClass = iota
	// If many members have failed, each of them would otherwise cost a timeout.
	sourceLiveMember
	// A backup has each round as early as the primaries, and executes nothing. A source in the node's own
	// region answers at once, and saves a transfer between sites.
	sourceNearBackup
	sourceNearPrimary
	// A reserve seat is called because other seats have failed, and a quorum waits for it.
	sourceCaller
	sourceFarBackup
	sourceFarPrimary
	sourceProposer
	// The node's own round log may hold the only copy of a batch that it voted for before a restart.
	sourceOwnLog
	sourceFollower
)

// listSources returns all hosts, and the node itself, by class.
func (f *fetcher) listSources(input *pb.RoundInput) []string {
	committee := protocol.FindCommittee(f.membership.view.Committees, input.Epoch)
	// Each node starts after its own name, which spreads the requests.
	ownIndex, _ := slices.BinarySearch(f.membership.view.Hosts, f.Node)
	byClass := [sourceFollower + 1][]string{sourceOwnLog: {f.Node}}
	for _, host := range slices.Concat(f.membership.view.Hosts[ownIndex:], f.membership.view.Hosts[:ownIndex]) {
		if host != f.Node {
			class := f.classifySource(host, committee, input)
			byClass[class] = append(byClass[class], host)
		}
	}
	return slices.Concat(byClass[:]...)
}

func (f *fetcher) classifySource(host string, committee *pb.Committee, input *pb.RoundInput) sourceClass {
	seat, _ := findSeat(committee, host)
	isNear := f.membership.view.Regions[host] == f.membership.view.Regions[f.Node]
	isBackup := seat >= committee.GetQuorum()
	switch {
	case !isNear && f.isFirstRequestAfterOutage(input) && !f.isCurrentPrimary(host):
		return sourceFarIdleHost
	case f.liveMembers[host]:
		return sourceLiveMember
	case !isMember(committee, host):
		return sourceFollower
	case (!isNear || seat == input.ProposerSeat) && f.isCalledBy(host):
		return sourceCaller
	case seat == input.ProposerSeat:
		return sourceProposer
	case isNear && isBackup:
		return sourceNearBackup
	case isNear:
		return sourceNearPrimary
	case isBackup:
		return sourceFarBackup
	}
	return sourceFarPrimary
}

// isFirstRequestAfterOutage reports whether the node has missed the round long ago, and no source has failed to deliver it.
func (f *fetcher) isFirstRequestAfterOutage(input *pb.RoundInput) bool {
	return len(f.failureCounts) == 0 && input.Round+maxLagRounds < f.window.finalizedRound &&
		f.now.Sub(time.UnixMilli(input.TimeUnixMs)) > minMissedRoundAge
}

func (f *fetcher) isCurrentPrimary(host string) bool {
	committee := f.membership.view.Committees.GetCurrent()
	seat, hasSeat := findSeat(committee, host)
	return hasSeat && seat < committee.GetQuorum()
}

// isCalledBy reports whether the node holds a reserve seat, and a proposal of an unfinalized round that a peer has sent.
func (f *fetcher) isCalledBy(peer string) bool {
	current := &f.membership
	seat, hasSeat := findSeat(current.committee, peer)
	if !hasSeat || current.self&^current.members == 0 {
		return false
	}
	for round := range f.window.listUnfinalizedRounds {
		if slices.ContainsFunc(round.candidates, func(held *candidate) bool { return held.senderSeats.Has(seat) }) {
			return true
		}
	}
	return false
}
