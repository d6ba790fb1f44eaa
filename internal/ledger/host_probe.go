package ledger

import (
	"errors"
	"fmt"
	"slices"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// A host's statement stays on the ledger for days after the host has lost its disk. From protocol 3 on, a
// change that depends on which hosts are alive therefore takes two steps. Its transaction first only opens
// a probe, which asks the runtime's hosts for new statements. It applies when it is included again.

// probeTimeout is the time in which a running host answers, and for which its answer is current.
const probeTimeout = 20 * time.Second

// probeRetention is the age until which a closed probe refuses the only holder's new key. Without that
// interval, a pooled registration would open one probe after another, and its sender would get no refusal.
const probeRetention = 2 * probeTimeout

// A host can answer only while blocks are finalized. So a probe's time is divided into intervals of
// probeInterval, and the probe has a result only if minProbeIntervalCount of them had a block.
const (
	probeInterval         = probeTimeout / 10
	minProbeIntervalCount = 7
)

// errProbeNeeded reports a change that the runtime's last probe is too old to decide.
var errProbeNeeded = errors.New("the runtime's hosts must answer a new probe")

// probeError defers a change that has passed all other guards.
type probeError struct {
	// unopened names the runtimes that need a new probe. The change may also wait for others.
	unopened []string
}

func (*probeError) Error() string {
	return "the change waits until the hosts have answered a probe, or for the result of the sealed election"
}

// listRekeyedHosts returns the hosts whose node key the change replaces.
func listRekeyedHosts(before, after hosting) []string {
	var rekeyed []string
	for name, old := range before.nodes {
		if host := after.nodes[name]; host != nil && host.Operator == old.Operator && !hasSameKeys(old, host) {
			rekeyed = append(rekeyed, name)
		}
	}
	slices.Sort(rekeyed)
	return rekeyed
}

// checkLostHostReplaced takes the error of checkQuorums. The quorum is already lost if the change only
// replaces the keys of hosts that no longer answer, and the runtime then cannot resume without it.
func checkLostHostReplaced(before, after hosting, quorumErr error) error {
	rekeyed := listRekeyedHosts(before, after)
	if len(rekeyed) == 0 || len(after.nodes) < len(before.nodes) {
		return quorumErr
	}
	for _, name := range rekeyed {
		if before.readyNodes[name] && before.unprobedNodes[name] {
			return fmt.Errorf("%w, and node=%q last ran a release that answers no probes", quorumErr, name)
		}
	}
	probe := before.committees.Probe
	isRunning := slices.ContainsFunc(rekeyed, func(name string) bool { return before.answeredNodes[name] })
	switch {
	case probe == nil, probe.IsClosed && isRunning:
		return errProbeNeeded
	case isRunning:
		return fmt.Errorf("%w while nodes=%q run", quorumErr, rekeyed)
	case !probe.IsClosed:
		return &probeError{}
	}
	return nil
}

// checkCopyConfirmed requires a current statement of a remaining host, if the change removes a host that
// may hold the state.
func checkCopyConfirmed(before, after hosting) error {
	isRemoved := func(name string) bool { return after.nodes[name] == nil }
	holders := slices.Concat(before.copies.latest, before.copies.stated)
	if !slices.ContainsFunc(holders, isRemoved) {
		rekeyed := slices.DeleteFunc(listRekeyedHosts(before, after), func(name string) bool { return !slices.Contains(holders, name) })
		return checkHoldersRekeyed(before, after, rekeyed)
	}
	probe := before.committees.Probe
	switch {
	case probe == nil, probe.IsClosed && len(after.answeredNodes) > 0:
		return errProbeNeeded
	case probe.IsClosed:
		return fmt.Errorf("no remaining host has confirmed since height=%d that it holds round=%d: start one, and wait until it is ready",
			probe.Height, probe.Round)
	case !after.isTipConfirmed(probe):
		return &probeError{}
	}
	return nil
}

// checkHoldersRekeyed treats a new key as a removal, since its directory may be empty. A holder that no longer
// answers is exempt, because it may have lost its key and kept its data.
func checkHoldersRekeyed(before, after hosting, rekeyed []string) error {
	mayRun := func(name string) bool {
		return before.answeredNodes[name] || before.readyNodes[name] && before.unprobedNodes[name]
	}
	probe := before.committees.Probe
	switch {
	case len(rekeyed) == 0, probe.GetIsClosed() && !slices.ContainsFunc(rekeyed, mayRun):
		return nil
	case probe.GetIsClosed() && before.isProbeRecent && len(after.answeredNodes) == 0:
		return fmt.Errorf("only the old keys of nodes=%q are known to hold round=%d: wait until another host is ready, or stop the node for %s",
			rekeyed, probe.Round, probeTimeout)
	case probe == nil, probe.IsClosed:
		return errProbeNeeded
	case !after.isTipConfirmed(probe):
		return &probeError{}
	}
	return nil
}

// clearProbeAnswer keeps a node's new key from inheriting the answers of the old one.
func (t *transition) clearProbeAnswer(node string) {
	if status := t.readStatus(node); status.GetStatement().GetObservedHeight() != 0 {
		status.Statement.ObservedHeight = 0
		t.writeRow(protocol.TableStatuses.Key(node), status)
	}
}

// isTipConfirmed reports whether a host that has answered holds the tip. An answer covers only the probe's
// round, so a later tip also needs that host's signature.
func (h hosting) isTipConfirmed(probe *pb.HostProbe) bool {
	if probe.Round == h.copies.tipRound {
		return len(h.answeredNodes) > 0
	}
	return slices.ContainsFunc(h.copies.tipSigners, func(name string) bool { return h.answeredNodes[name] })
}

// canAnswerProbes is false for an earlier release, which states its readiness without regard to a probe.
func canAnswerProbes(status *pb.NodeStatus) bool {
	return status.GetStatement().GetVersions().GetProtocolVersion() >= 3
}

func hasAnsweredProbe(status *pb.NodeStatus, runtime string, probe *pb.HostProbe) bool {
	return probe != nil && canAnswerProbes(status) && min(status.Height, status.Statement.ObservedHeight) > probe.Height &&
		slices.Contains(status.Statement.ReadyRuntimes, runtime)
}

// deferChange takes the error of changeRegistry. It makes a transaction valid that opens a probe, and has a
// pool hold one that waits for answers.
func (t *transition) deferChange(err error) error {
	deferred, isDeferred := errors.AsType[*probeError](err)
	if !isDeferred || len(deferred.unopened) == 0 && t.hasBlock {
		return err
	}
	for _, runtime := range deferred.unopened {
		probe := &pb.HostProbe{Height: t.height, Round: t.loadRuntime(runtime).tip.header.GetInput().GetRound()}
		t.updateCommittees(runtime, func(committees *pb.RuntimeCommittees) { committees.Probe = probe })
		t.writeRow(tableOpenProbes.Key(runtime), &pb.WaitStart{TimeUnixMs: t.timeUnixMs})
		t.buffer.Set(tableProbeIntervals.Key(runtime), []byte{0})
	}
	return nil
}

// closeProbes runs before a block's transactions, so that none of them relies on an answer from before an outage.
func (t *transition) closeProbes() {
	if !t.hasProtocol3() {
		return
	}
	starts, err := protocol.DecodeTable[pb.WaitStart](tableOpenProbes, t.listRows(tableOpenProbes))
	t.recordFailure(err)
	for runtime, start := range starts {
		ageMs := t.timeUnixMs - start.TimeUnixMs
		// The probe is nil after a failed read, or once advanceProbe has deleted it.
		if probe := t.loadRuntime(runtime).committees.Probe; probe != nil && !probe.IsClosed {
			t.advanceProbe(runtime, ageMs)
		}
		if ageMs >= probeRetention.Milliseconds() {
			t.buffer.Delete(tableOpenProbes.Key(runtime))
		}
	}
}

// advanceProbe records the block's interval in an open probe. After probeTimeout it closes the probe, or
// deletes it if too few intervals had a block, so that the change needs a new one.
func (t *transition) advanceProbe(runtime string, ageMs int64) {
	key := tableProbeIntervals.Key(runtime)
	indexes, _ := t.readValue(key)
	if ageMs < probeTimeout.Milliseconds() {
		if index := byte(ageMs / probeInterval.Milliseconds()); !slices.Contains(indexes, index) {
			t.buffer.Set(key, append(slices.Clone(indexes), index))
		}
		return
	}
	t.buffer.Delete(key)
	t.updateCommittees(runtime, func(committees *pb.RuntimeCommittees) {
		if len(indexes) < minProbeIntervalCount {
			committees.Probe = nil
		} else {
			committees.Probe.IsClosed = true
		}
	})
}
