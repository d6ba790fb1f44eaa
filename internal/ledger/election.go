package ledger

import (
	"bytes"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// election derives one epoch's committees. Its result does not depend on the order of the
// operators or of their nodes.
type election struct {
	chain     *protocol.Chain
	epoch     uint64
	output    protocol.Hash
	operators []*pb.SealedOperator
	// protocolVersion is the field of the seal.
	protocolVersion uint32
}

// candidate is an eligible operator with the node that would take its seat.
type candidate struct {
	member  *pb.Member
	region  string
	isReady bool
	rank    protocol.Hash
}

// electCommittee returns the committee of the runtime at the given index of Seal.runtimes.
func (e election) electCommittee(runtimeIndex uint32, runtime *pb.SealedRuntime) *pb.Committee {
	return e.assignSeats(e.rankCandidates(runtimeIndex, runtime.Name), runtime)
}

// assignSeats never lowers the quorum: a runtime with too few operators has no members.
func (e election) assignSeats(ranked []candidate, runtime *pb.SealedRuntime) *pb.Committee {
	committee := &pb.Committee{
		Epoch: e.epoch, DescriptorHash: runtime.DescriptorHash, Quorum: runtime.PrimarySize,
		EngineVersion: runtime.EngineVersion, ApplicationVersion: runtime.ApplicationVersion,
	}
	if len(ranked) < int(runtime.PrimarySize) {
		return committee
	}
	ordered := orderMembers(ranked, runtime.BackupSize)
	memberCount := min(len(ordered), int(runtime.PrimarySize)+int(runtime.BackupSize))
	committee.Members = slices.Clip(ordered[:memberCount])
	if protocol.DecodeVersion(e.protocolVersion) > 1 {
		committee.ReserveMembers = ordered[memberCount:min(len(ordered), protocol.MaxCommitteeSeats)]
	}
	committee.QuorumRule = protocol.SelectQuorumRule(committee, e.protocolVersion)
	return committee
}

// rankCandidates ranks operators and not nodes, so that more nodes gain no seats.
func (e election) rankCandidates(runtimeIndex uint32, runtime string) []candidate {
	var candidates []candidate
	for _, operator := range e.operators {
		node := e.chooseNode(operator, runtimeIndex, runtime, (*pb.SealedNode).GetReadyRuntimes)
		isReady := node != nil
		if !isReady {
			node = e.chooseNode(operator, runtimeIndex, runtime, (*pb.SealedNode).GetUnreadyRuntimes)
		}
		if node != nil {
			candidates = append(candidates, candidate{
				member:  &pb.Member{Node: node.Name, Operator: operator.Name, NodeKey: node.NodeKey},
				region:  operator.Region,
				isReady: isReady,
				rank:    e.hashName(protocol.DomainElectionOperator, runtime, operator.Name),
			})
		}
	}
	slices.SortStableFunc(candidates, func(left, right candidate) int { return bytes.Compare(left.rank[:], right.rank[:]) })
	return candidates
}

// chooseNode returns the node with the lowest hash among those whose list has the runtime, or nil.
func (e election) chooseNode(operator *pb.SealedOperator, runtimeIndex uint32, runtime string, listRuntimes func(*pb.SealedNode) []uint32) (chosen *pb.SealedNode) {
	var lowest protocol.Hash
	for _, node := range operator.Nodes {
		if !slices.Contains(listRuntimes(node), runtimeIndex) {
			continue
		}
		if hash := e.hashName(protocol.DomainElectionNode, runtime, node.Name); chosen == nil || bytes.Compare(hash[:], lowest[:]) < 0 {
			chosen, lowest = node, hash
		}
	}
	return chosen
}

func (e election) hashName(domain protocol.Domain, runtime, name string) protocol.Hash {
	return e.chain.Hash(domain, e.output[:], appendDelimited(nil, []byte(runtime)), []byte(name))
}

// orderMembers partitions ranked candidates, keeping the rank order within each part: the ready
// ones up to maxRegionSeats per region, then the other ready ones, then those that are not ready.
func orderMembers(ranked []candidate, maxRegionSeats uint32) []*pb.Member {
	var preferred, deferred, unready []*pb.Member
	regionSeats := map[string]uint32{}
	for _, next := range ranked {
		switch {
		case !next.isReady:
			unready = append(unready, next.member)
		case regionSeats[next.region] >= maxRegionSeats:
			deferred = append(deferred, next.member)
		default:
			regionSeats[next.region]++
			preferred = append(preferred, next.member)
		}
	}
	return slices.Concat(preferred, deferred, unready)
}
