package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// changeRegistry applies a change that passes checkChange, and otherwise writes nothing. Its caller passes
// an error to deferChange.
func (t *transition) changeRegistry(change func(*transition) error) error {
	if err := t.checkChange(change); err != nil {
		return err
	}
	// The same change on the same rows can fail only by a local failure.
	t.recordFailure(change(t))
	t.advanceRegistryVersion()
	return nil
}

func (t *transition) advanceRegistryVersion() {
	t.summary.RegistryVersion++
	t.writeSummary()
}

// checkChange refuses a change that fails, would stop the validators or a runtime, or would lose a
// runtime's state. It runs on a fork, so the change may write before it returns an error.
func (t *transition) checkChange(change func(*transition) error) error {
	t.addPassCost(guardPassCount)
	trial := t.forkState()
	defer func() { t.recordFailure(trial.failure) }()
	if err := change(trial); err != nil {
		return err
	}
	if err := trial.checkNextValidators(); err != nil {
		return err
	}
	// A replacement that protocol 2 accepted must not block unrelated changes.
	if err := trial.checkRemainingValidators(); err != nil && t.checkRemainingValidators() == nil {
		return err
	}
	if err := trial.checkChangesReachable(); err != nil && t.checkChangesReachable() == nil {
		return err
	}
	return checkRuntimes(t, trial)
}

// checkRuntimes compares the runtimes that a change can harm. Every such change has called
// revokeSeats, and so has loaded the runtime.
func checkRuntimes(before, after *transition) error {
	if len(after.runtimes) == 0 {
		return nil
	}
	oldIndex, newIndex := before.indexHosts(), after.indexHosts()
	sealed := before.readSealedElection()
	var deferred *probeError
	for _, runtime := range slices.Sorted(maps.Keys(after.runtimes)) {
		if newIndex.registry.Runtimes[runtime] == nil {
			continue
		}
		oldHosting, newHosting := before.describeHosting(oldIndex, runtime), after.describeHosting(newIndex, runtime)
		err := checkHosting(oldHosting, newHosting, before.hasProtocol3())
		if err == nil && sealed.mayLoseQuorum(oldHosting, newHosting) {
			err = &probeError{}
		}
		if _, isWaiting := errors.AsType[*probeError](err); isWaiting {
			deferred = cmp.Or(deferred, &probeError{})
		} else if errors.Is(err, errProbeNeeded) {
			deferred = cmp.Or(deferred, &probeError{})
			deferred.unopened = append(deferred.unopened, runtime)
		} else if err != nil {
			return fmt.Errorf("runtime=%q %w", runtime, err)
		}
	}
	if deferred != nil {
		return deferred
	}
	return nil
}

func checkHosting(before, after hosting, hasProbes bool) error {
	err := checkQuorums(before, after)
	if err != nil && hasProbes {
		err = checkLostHostReplaced(before, after, err)
	}
	if err != nil {
		return fmt.Errorf("could not serve: %w", err)
	}
	err = checkCopyRemains(before.copies, after.copies)
	if err == nil && hasProbes {
		err = checkCopyConfirmed(before, after)
	}
	if err != nil {
		return fmt.Errorf("could lose its state: %w", err)
	}
	return nil
}

// hostIndex lists the hosts of all runtimes after one pass over the nodes.
type hostIndex struct {
	sealInputs
	// hosts is keyed by runtime, and sorted by node name.
	hosts map[string][]*pb.NodeRegistration
}

func (t *transition) indexHosts() hostIndex {
	index := hostIndex{sealInputs: t.readSealInputs(), hosts: map[string][]*pb.NodeRegistration{}}
	for _, name := range slices.Sorted(maps.Keys(index.registry.Nodes)) {
		node := index.registry.Nodes[name]
		for _, runtime := range node.Registration.GetRuntimes() {
			if index.registry.IsHost(node, runtime) {
				index.hosts[runtime] = append(index.hosts[runtime], node.Registration)
			}
		}
	}
	return index
}

// hosting describes who can serve one runtime.
type hosting struct {
	// descriptor is nil before the runtime's creation.
	descriptor        *pb.RuntimeDescriptor
	committees        *pb.RuntimeCommittees
	eligibleOperators map[string]bool

	// The remaining fields are empty under protocol 1, whose guards ignore statements.
	readyOperators, readyNodes map[string]bool
	copies                     stateCopies
	// nodes holds the unconvicted hosts, and answeredNodes those that have been ready since the last probe.
	// unprobedNodes last ran a release without probes.
	nodes                        map[string]*pb.NodeRegistration
	answeredNodes, unprobedNodes map[string]bool
	// isProbeRecent is set until probeRetention after the last probe's start.
	isProbeRecent bool
}

func (t *transition) describeHosting(index hostIndex, runtime string) hosting {
	h := hosting{
		descriptor: index.registry.Runtimes[runtime], committees: t.loadRuntime(runtime).committees,
		eligibleOperators: map[string]bool{}, readyOperators: map[string]bool{}, readyNodes: map[string]bool{},
		nodes: map[string]*pb.NodeRegistration{}, answeredNodes: map[string]bool{}, unprobedNodes: map[string]bool{},
	}
	var hosts []*pb.NodeRegistration
	for _, host := range index.hosts[runtime] {
		if !protocol.IsConvicted(h.committees, host.Operator) {
			hosts = append(hosts, host)
			h.eligibleOperators[host.Operator] = true
		}
	}
	if t.isProtocol1() {
		return h
	}
	for _, host := range hosts {
		h.nodes[host.Name] = host
		h.unprobedNodes[host.Name] = !canAnswerProbes(index.statuses[host.Name])
		if hasAnsweredProbe(index.statuses[host.Name], runtime, h.committees.Probe) {
			h.answeredNodes[host.Name] = true
		}
		if claimsState(index.statuses[host.Name], runtime, t.summary.Epoch) {
			h.readyOperators[host.Operator] = true
			h.readyNodes[host.Name] = true
		}
	}
	_, h.isProbeRecent = t.readValue(tableOpenProbes.Key(runtime))
	h.copies = t.findStateCopies(runtime, hosts, index.statuses)
	return h
}

// quorumCount is a number that a runtime needs to reach a quorum.
type quorumCount struct {
	field  string
	count  int
	quorum uint32
}

func (c quorumCount) checkReached() error {
	if c.count < int(c.quorum) {
		return fmt.Errorf("%s=%d would be below quorum=%d", c.field, c.count, c.quorum)
	}
	return nil
}

// countQuorumSeats counts the reserve seats only under the margin quorum, where they may be needed although
// as many members remain as there are primaries.
func countQuorumSeats(field string, committee *pb.Committee, seats protocol.SeatSet) quorumCount {
	members := seats & protocol.GetMemberSeats(committee)
	switch {
	case !protocol.HasMarginQuorum(committee) || members == 0:
		return quorumCount{field, members.Len(), committee.GetQuorum()}
	case protocol.IsQuorum(committee, seats):
		return quorumCount{field, seats.Len(), committee.Quorum}
	}
	return quorumCount{field, seats.Len(), uint32(protocol.ComputeReserveQuorum(committee))}
}

// listQuorumCounts returns the same fields in the same order for every hosting.
func (h hosting) listQuorumCounts() []quorumCount {
	primarySize := h.descriptor.PrimarySize
	counts := []quorumCount{{"eligible_operator_count", len(h.eligibleOperators), primarySize}}
	readyCounts := []quorumCount{{"ready_operator_count", len(h.readyOperators), primarySize}}
	for _, committee := range []*pb.Committee{h.committees.Current, h.committees.Next} {
		active := protocol.FindActiveSeats(h.committees, committee)
		var ready protocol.SeatSet
		for seat := range active.All() {
			if h.readyNodes[protocol.GetSeat(committee, seat).Node] {
				ready = ready.With(seat)
			}
		}
		prefix := fmt.Sprintf("in epoch=%d, ", committee.GetEpoch())
		counts = append(counts, countQuorumSeats(prefix+"active_seat_count", committee, active))
		readyCounts = append(readyCounts, countQuorumSeats(prefix+"ready_seat_count", committee, ready))
	}
	return append(counts, readyCounts...)
}

// checkQuorums refuses a change after which a runtime lacks a quorum that it had before: in a
// committee, or among the operators of future elections.
func checkQuorums(before, after hosting) error {
	if after.descriptor.Retired {
		return nil
	}
	if before.descriptor == nil {
		return quorumCount{"host_count", len(after.descriptor.Hosts), after.descriptor.PrimarySize}.checkReached()
	}
	oldCounts := before.listQuorumCounts()
	for index, count := range after.listQuorumCounts() {
		hadQuorum := oldCounts[index].checkReached() == nil
		if err := count.checkReached(); err != nil && hadQuorum {
			return err
		}
	}
	return nil
}
