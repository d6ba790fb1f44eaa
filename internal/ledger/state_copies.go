package ledger

import (
	"fmt"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// stateCopies is what the ledger knows about the copies of one runtime's state. Each list names nodes.
type stateCopies struct {
	// latest have the last finalized round: they signed it, or stated readiness after it.
	latest []string
	// stated have some state by their last statement, however old that is.
	stated []string
	// tipSigners signed tipRound, the last finalized round.
	tipSigners []string
	tipRound   uint64
}

// findStateCopies returns no copies for a runtime without rounds.
func (t *transition) findStateCopies(runtime string, hosts []*pb.NodeRegistration, statuses map[string]*pb.NodeStatus) (copies stateCopies) {
	tip := t.loadRuntime(runtime).tipRow
	if tip.Header == nil {
		return copies
	}
	copies.tipSigners, copies.tipRound = t.listTipSigners(runtime), tip.Header.GetInput().GetRound()
	for _, host := range hosts {
		// The removal of a node deletes its status, so a new node does not inherit a signer's name.
		status := statuses[host.Name]
		if status == nil {
			continue
		}
		isStated := slices.Contains(status.Statement.GetReadyRuntimes(), runtime)
		if isStated {
			copies.stated = append(copies.stated, host.Name)
		}
		isLatest := slices.Contains(copies.tipSigners, host.Name)
		if status.Height > tip.Height {
			isLatest = isStated
		}
		if isLatest {
			copies.latest = append(copies.latest, host.Name)
		}
	}
	return copies
}

// checkCopyRemains refuses a change after which no host is known to have the state.
func checkCopyRemains(before, after stateCopies) error {
	const advice = "wait until another host has synchronized and states that it is ready"
	if len(before.latest) > 0 && len(after.latest) == 0 {
		return fmt.Errorf("only nodes=%q are known to hold its last round: %s", before.latest, advice)
	}
	if len(before.stated) > 0 && len(after.stated) == 0 {
		return fmt.Errorf("only nodes=%q are known to hold its state: %s", before.stated, advice)
	}
	return nil
}

func (t *transition) listTipSigners(name string) (nodes []string) {
	runtime := t.loadRuntime(name)
	committee := protocol.FindCommittee(runtime.committees, runtime.tipRow.Header.GetInput().GetEpoch())
	if committee == nil {
		signers := &pb.TipSigners{}
		t.readRow(tableTipSigners.Key(name), signers)
		return signers.Nodes
	}
	for seat := range protocol.SeatSet(runtime.tipRow.SignerSeats).All() {
		nodes = append(nodes, protocol.GetSeat(committee, seat).Node)
	}
	return nodes
}

// saveTipSigners runs before an activation discards the runtime's previous committee.
func (t *transition) saveTipSigners(name string) {
	runtime := t.loadRuntime(name)
	if runtime.tipRow.SignerSeats != 0 && runtime.tipRow.Header.Input.Epoch == runtime.committees.Previous.GetEpoch() {
		t.writeRow(tableTipSigners.Key(name), &pb.TipSigners{Nodes: t.listTipSigners(name)})
	}
}
