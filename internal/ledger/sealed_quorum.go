package ledger

import (
	"bytes"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// sealedElection holds the candidates of committees that are not yet elected. A change revokes their seats,
// but checkQuorums cannot count those. The zero value has no runtimes.
type sealedElection struct {
	seal      *pb.Seal
	operators []*pb.SealedOperator
}

func (t *transition) readSealedElection() sealedElection {
	if !t.hasProtocol3() || t.summary.BeaconPhase != pb.BeaconPhase_BEACON_PHASE_REVEALING {
		return sealedElection{}
	}
	t.addPassCost(1)
	tables := getTranscriptTables(t.summary.Epoch + 1)
	seal, operators, err := decodeSealedInputs(tables, append(t.listRows(tables.operators), t.listRows(tables.seal)...))
	t.recordFailure(err)
	return sealedElection{seal: seal, operators: operators}
}

// mayLoseQuorum reports whether a change removes or rekeys a host, and some beacon output would then elect
// a committee whose active or ready seats are no quorum.
func (e sealedElection) mayLoseQuorum(before, after hosting) bool {
	index := slices.IndexFunc(e.seal.GetRuntimes(), func(runtime *pb.SealedRuntime) bool { return runtime.Name == after.descriptor.Name })
	keepsAllHosts := true
	for name, host := range before.nodes {
		keepsAllHosts = keepsAllHosts && hasSameKeys(host, after.nodes[name])
	}
	if index < 0 || keepsAllHosts || after.descriptor.Retired {
		return false
	}
	isRevoked := func(node *pb.SealedNode) bool { return !bytes.Equal(node.NodeKey, after.nodes[node.Name].GetNodeKey()) }
	isUnready := func(node *pb.SealedNode) bool { return isRevoked(node) || !after.readyNodes[node.Name] }
	isReadyCandidate := func(node *pb.SealedNode) bool { return slices.Contains(node.ReadyRuntimes, uint32(index)) }
	isCandidate := func(node *pb.SealedNode) bool {
		return isReadyCandidate(node) || slices.Contains(node.UnreadyRuntimes, uint32(index))
	}
	// The sizes and the quorum rule of the committee do not depend on the beacon's output.
	draw := election{protocolVersion: e.seal.ProtocolVersion}
	committee := draw.assignSeats(make([]candidate, e.countOperators(isCandidate)), e.seal.Runtimes[index])
	return e.mayLackSeats(committee, isCandidate, isRevoked) || e.mayLackSeats(committee, isReadyCandidate, isUnready)
}

// mayLackSeats assumes that the unusable candidates rank first. It is false if the candidates are no quorum.
func (e sealedElection) mayLackSeats(committee *pb.Committee, isCandidate, isUnusable func(*pb.SealedNode) bool) bool {
	seats := protocol.SeatSet(1)<<e.countOperators(isCandidate) - 1
	if !protocol.HasMarginQuorum(committee) {
		seats &= protocol.GetMemberSeats(committee)
	}
	spareCount := protocol.CountSpareSeats(committee, seats)
	unusableCount := e.countOperators(func(node *pb.SealedNode) bool { return isCandidate(node) && isUnusable(node) })
	return spareCount >= 0 && unusableCount > spareCount
}

func (e sealedElection) countOperators(hasProperty func(*pb.SealedNode) bool) (count int) {
	for _, operator := range e.operators {
		if slices.ContainsFunc(operator.Nodes, hasProperty) {
			count++
		}
	}
	return count
}
