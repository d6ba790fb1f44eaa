package ledger

import (
	"bytes"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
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
// fewer active or ready members than the quorum.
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
	runtime := e.seal.Runtimes[index]
	return e.mayLackMembers(runtime, isCandidate, isRevoked) || e.mayLackMembers(runtime, isReadyCandidate, isUnready)
}

// mayLackMembers assumes that each unusable candidate becomes a member. It is false if the candidates are no quorum.
func (e sealedElection) mayLackMembers(runtime *pb.SealedRuntime, isCandidate, isUnusable func(*pb.SealedNode) bool) bool {
	var candidateCount, unusableCount uint32
	for _, operator := range e.operators {
		if slices.ContainsFunc(operator.Nodes, isCandidate) {
			candidateCount++
		}
		if slices.ContainsFunc(operator.Nodes, func(node *pb.SealedNode) bool { return isCandidate(node) && isUnusable(node) }) {
			unusableCount++
		}
	}
	return candidateCount >= runtime.PrimarySize && unusableCount > min(candidateCount-runtime.PrimarySize, runtime.BackupSize)
}
