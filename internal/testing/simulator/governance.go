package simulator

import (
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const proposalLifetime = 10 * time.Minute

// runGovernance has all operators vote to suspend or reinstate each node whose Suspend fault has
// begun or ended. One change of a node is in progress at a time.
func (s *simulation) runGovernance() {
	for _, governed := range s.hosts {
		shouldSuspend := governed.faults[Suspend] > 0
		if shouldSuspend == governed.suspensionProposed || governed.suspensionProposed != s.consensus.latest.isSuspended(governed.name) {
			continue
		}
		governed.suspensionProposed = shouldSuspend
		action := &pb.GovernanceAction{Kind: &pb.GovernanceAction_ReinstateNode{ReinstateNode: governed.name}}
		if shouldSuspend {
			s.Marks[markSuspended]++
			action.Kind = &pb.GovernanceAction_SuspendNode{SuspendNode: governed.name}
		}
		proposal := &pb.GovernanceProposal{ExpiryUnixMs: s.getTime().Add(proposalLifetime).UnixMilli(), Actions: []*pb.GovernanceAction{action}}
		for _, operator := range s.keys.Operators {
			s.submitToLedger(s.keys.SignBallot(operator, proposal))
		}
		// An operator's pooled ballots are bounded.
		return
	}
}

func (l *ledgerState) isSuspended(name string) bool {
	node := &pb.Node{}
	l.ReadRow(protocol.TableNodes.Key(name), node)
	return node.Suspended
}
