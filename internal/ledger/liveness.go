package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// changeRegistry applies a change that passes checkChange, and otherwise writes nothing.
func (t *transition) changeRegistry(change func(*transition) error) error {
	if err := t.checkChange(change); err != nil {
		return err
	}
	// The same change on the same rows can fail only by a local failure.
	t.recordFailure(change(t))
	t.summary.RegistryVersion++
	t.writeSummary()
	return nil
}

// checkChange refuses a change that fails or would stop the validators or a runtime. It runs on a
// fork, so the change may write before it returns an error.
func (t *transition) checkChange(change func(*transition) error) error {
	trial := t.forkState()
	defer func() { t.recordFailure(trial.failure) }()
	if err := change(trial); err != nil {
		return err
	}
	return cmp.Or(trial.checkNextValidators(), checkRuntimeQuorums(t, trial))
}

// checkRuntimeQuorums refuses a change after which a runtime lacks a quorum that it had before:
// in a committee, or among the operators of future elections. Every such change has called
// revokeSeats, and so has loaded the runtime.
func checkRuntimeQuorums(before, after *transition) error {
	if len(after.runtimes) == 0 {
		return nil
	}
	oldRegistry, newRegistry := before.readRegistry(protocol.TableRegistry), after.readRegistry(protocol.TableRegistry)
	for _, runtime := range slices.Sorted(maps.Keys(after.runtimes)) {
		oldDescriptor, newDescriptor := oldRegistry.Runtimes[runtime], newRegistry.Runtimes[runtime]
		if newDescriptor == nil {
			continue
		}
		oldCommittees, newCommittees := before.loadRuntime(runtime).committees, after.loadRuntime(runtime).committees
		hadQuorum := oldDescriptor != nil && len(oldRegistry.ListEligibleOperators(runtime, oldCommittees)) >= int(oldDescriptor.PrimarySize)
		err := cmp.Or(
			checkQuorum("host_count", len(newDescriptor.Hosts), newDescriptor.PrimarySize, oldDescriptor == nil),
			checkQuorum("eligible_operator_count", len(newRegistry.ListEligibleOperators(runtime, newCommittees)), newDescriptor.PrimarySize, hadQuorum),
			checkActiveSeats(oldCommittees, newCommittees, (*pb.RuntimeCommittees).GetCurrent),
			checkActiveSeats(oldCommittees, newCommittees, (*pb.RuntimeCommittees).GetNext),
		)
		if err != nil {
			return fmt.Errorf("runtime=%q could not serve: %w", runtime, err)
		}
	}
	return nil
}

func checkActiveSeats(before, after *pb.RuntimeCommittees, getCommittee func(*pb.RuntimeCommittees) *pb.Committee) error {
	committee := getCommittee(after)
	hadQuorum := protocol.FindActiveSeats(before, getCommittee(before)).Len() >= int(committee.GetQuorum())
	field := fmt.Sprintf("in epoch=%d, active_seat_count", committee.GetEpoch())
	return checkQuorum(field, protocol.FindActiveSeats(after, committee).Len(), committee.GetQuorum(), hadQuorum)
}

func checkQuorum(field string, count int, quorum uint32, isRequired bool) error {
	if isRequired && count < int(quorum) {
		return fmt.Errorf("%s=%d would be below quorum=%d", field, count, quorum)
	}
	return nil
}
