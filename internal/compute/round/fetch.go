package round

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// fetchBytes is the intended size of the answer to one RoundsRequest.
	fetchBytes = 8 << 20
	// minFetchBytesPerSecond is the rate below which a source is replaced by the next.
	minFetchBytesPerSecond = 8 << 20
)

type fetchState struct {
	// proofRound is the first round of the last FetchProofs action.
	proofRound    uint64
	proofDeadline time.Time

	// dataEndRound is the round after the last one of the outstanding RoundsRequest.
	dataEndRound uint64
	dataDeadline time.Time
	// sourceIndex stays on a source for as long as it answers completely and in time.
	sourceIndex int
	// parentEndRound is the round of the latest proposal whose parents were requested, from parentFirstRound on.
	parentFirstRound, parentEndRound uint64
	// roundBytes is the size of the latest round data received.
	roundBytes int
}

// fetchProofs requests the first gap in the finalized headers.
func (m *Machine) fetchProofs() {
	first := m.findHead(m.branch).getRound() + 1
	last := min(m.finalizedRound, m.applied.getRound()+windowRounds)
	if first > last || first > m.applied.getRound()+protocol.MaxFetchRounds {
		return
	}
	m.scheduleWakeup(m.fetch.proofDeadline)
	if first != m.fetch.proofRound || m.hasPassed(m.fetch.proofDeadline) {
		m.fetch.proofRound = first
		m.fetch.proofDeadline = m.startTimer(m.Tuning.RetryInterval)
		m.recordMark(MarkProofsFetched)
		m.emitAction(FetchProofs{FirstRound: first, RoundCount: uint32(min(last-first+1, protocol.MaxFetchRounds))})
	}
}

// fetchRoundData requests the first run of certified rounds whose data the node
// needs. One request is outstanding at a time, and the window bounds what is fetched ahead.
func (m *Machine) fetchRoundData() {
	missing, _ := m.splitBranch()
	for len(missing) > 0 && !m.needsData(missing[0]) {
		missing = missing[1:]
	}
	if len(missing) == 0 {
		return
	}
	// An idle backup sees the quorum before the pushed data can have reached it.
	first := missing[0]
	pushDelay := m.Tuning.RetryInterval / 4
	if first.getRound() <= m.finalizedRound {
		pushDelay = m.Tuning.MinVoteTimeout / 2
	}
	requestAt := first.certifiedAt.Add(pushDelay)
	m.scheduleWakeup(requestAt)
	if !m.hasPassed(requestAt) {
		return
	}
	if first.getRound() < m.fetch.dataEndRound {
		if !m.hasPassed(m.fetch.dataDeadline) {
			m.scheduleWakeup(m.fetch.dataDeadline)
			return
		}
		m.fetch.sourceIndex++
	}
	count := 1
	maxCount := min(len(missing), protocol.MaxFetchRounds)
	for count < maxCount && count*m.fetch.roundBytes < fetchBytes && m.needsData(missing[count]) {
		count++
	}
	transferTime := time.Duration(count*m.fetch.roundBytes) * time.Second / minFetchBytesPerSecond
	m.fetch.dataEndRound = first.getRound() + uint64(count)
	m.fetch.dataDeadline = m.startTimer(m.Tuning.RetryInterval/2 + transferTime)

	request := &pb.RoundsRequest{FirstRound: first.getRound(), RoundCount: uint32(count), ProposalsOnly: m.Audit}
	sources := m.listSources(first.header)
	nodes := sources[m.fetch.sourceIndex%len(sources)]
	m.requestRounds(nodes[m.fetch.sourceIndex/len(sources)%len(nodes)], request)
}

func (m *Machine) requestRounds(source string, request *pb.RoundsRequest) {
	if source != m.Node {
		m.recordMark(MarkRoundDataFetched)
		m.sendMessage([]string{source}, &pb.PeerMessage{Kind: &pb.PeerMessage_RoundsRequest{RoundsRequest: request}})
	} else {
		m.recordMark(MarkOwnLogRead)
		m.emitAction(ServeRounds{To: source, Request: request})
	}
}

// fetchParentData asks a leader for the rounds before its proposal that nobody has pushed. A new
// member knows nothing of those until they are finalized. It asks once, and then the call is repeated.
func (m *Machine) fetchParentData() {
	for number := m.finalizedRound + 1; number <= m.finalizedRound+2*protocol.MaxPipelineDepth && !m.Audit; number++ {
		waiting := m.findLeaderCandidate(number)
		if waiting == nil {
			continue
		}
		first := m.findFirstMissingAncestor(waiting.proposal.Input)
		if first == number {
			continue
		}
		isRequested := first >= m.fetch.parentFirstRound && number <= m.fetch.parentEndRound
		requestAt := waiting.receivedAt.Add(m.Tuning.MinVoteTimeout)
		m.scheduleWakeup(requestAt)
		if !isRequested && m.hasPassed(requestAt) {
			m.fetch.parentFirstRound = first
			m.fetch.parentEndRound = number
			m.requestRounds(waiting.charge.source, &pb.RoundsRequest{FirstRound: first, RoundCount: uint32(number - first)})
		}
		return
	}
}

// findLeaderCandidate returns a candidate that a leader has signed, or nil.
func (m *Machine) findLeaderCandidate(number uint64) *candidate {
	for _, candidate := range cmp.Or(m.window.rounds[number], &round{}).candidates {
		if m.isFromLeader(candidate.proposal.Input) {
			return candidate
		}
	}
	return nil
}

// findFirstMissingAncestor returns input.Round if none is missing. It follows the parent hashes as far as
// they are known, since any member can push the data of a round that nobody has proposed.
func (m *Machine) findFirstMissingAncestor(input *pb.RoundInput) uint64 {
	first := input.Round
	for number := first - 1; number > m.finalizedRound && m.findLeaderCandidate(number) == nil; number-- {
		results := cmp.Or(m.window.rounds[number], &round{}).results
		index := slices.IndexFunc(results, func(known *result) bool {
			isUsable := known.hasState || known.data != nil && m.hasQuorum(known)
			return isUsable && (input == nil || known.hash.Equal(input.ParentHash))
		})
		if index < 0 {
			first, input = number, nil
		} else {
			input = results[index].header.Input
		}
	}
	return first
}

func (m *Machine) needsData(certified *result) bool {
	if certified.data != nil {
		return false
	}
	candidate := m.window.rounds[certified.getRound()].findCandidate(certified.inputHash)
	if candidate == nil || candidate.phase == executionFailed {
		return true
	}
	// A member that has not even started a finalized round catches up by replay, which is several times cheaper.
	return candidate.phase == executionPending && certified.getRound() <= m.finalizedRound && !m.Audit
}

// listSources returns the hosts to ask for a round: the members of its committee, the node itself, and
// then the other hosts. Each element takes one turn, and those hosts are grouped by operator.
func (m *Machine) listSources(header *pb.RoundHeader) [][]string {
	committee := protocol.FindCommittee(m.view.Committees, header.Input.Epoch)
	// Each node starts after its own name, which spreads the requests.
	ownIndex, _ := slices.BinarySearch(m.view.Hosts, m.Node)
	var members, others [][]string
	groupIndexes := map[string]int{}
	for _, host := range slices.Concat(m.view.Hosts[ownIndex:], m.view.Hosts[:ownIndex]) {
		groupIndex, hasGroup := groupIndexes[m.findOperator(host)]
		switch {
		case host == m.Node:
		case isMember(committee, host):
			members = append(members, []string{host})
		case hasGroup:
			others[groupIndex] = append(others[groupIndex], host)
		default:
			groupIndexes[m.findOperator(host)] = len(others)
			others = append(others, []string{host})
		}
	}
	// The node's own round log may hold the only copy of a batch that it voted for before a restart.
	return slices.Concat(members, [][]string{{m.Node}}, others)
}
