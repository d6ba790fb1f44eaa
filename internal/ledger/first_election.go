package ledger

import (
	"cmp"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	defaultReadyWait = 24 * time.Hour
	// minFirstSealDelay gives compute nodes time to start in a network with very short epochs.
	minFirstSealDelay = time.Minute
)

// GetMinReadyHosts returns the number of ready hosts that suffices for a runtime's first election
// once GetReadyWaitMs has passed.
func GetMinReadyHosts(descriptor *pb.RuntimeDescriptor) int {
	hostCount := len(descriptor.Hosts)
	count := cmp.Or(int(descriptor.MinReadyHosts), hostCount-int(descriptor.BackupSize))
	return max(min(count, hostCount), int(descriptor.PrimarySize))
}

// GetReadyWaitMs returns how long after its creation a runtime's first election needs all hosts.
func GetReadyWaitMs(descriptor *pb.RuntimeDescriptor) int64 {
	return cmp.Or(descriptor.ReadyWaitMs, defaultReadyWait.Milliseconds())
}

// SkipReadyWait lets a runtime start as soon as a quorum of hosts is ready. Those hosts can then take
// every seat, so it suits only a network whose nodes have one owner.
func SkipReadyWait(descriptor *pb.RuntimeDescriptor) {
	descriptor.MinReadyHosts = descriptor.PrimarySize
	descriptor.ReadyWaitMs = 1
}

func (t *transition) recordCreation(runtime string) {
	if !t.isProtocol1() {
		t.writeRow(tableCreations.Key(runtime), &pb.WaitStart{TimeUnixMs: t.timeUnixMs})
	}
}

// recordUnstartedRuntimes subjects protocol 1's runtimes without a committee to the first election's rule.
func (t *transition) recordUnstartedRuntimes() {
	for name := range t.readRegistry(protocol.TableRuntimes).Runtimes {
		runtime := t.loadRuntime(name)
		seatCount := len(runtime.committees.Current.GetMembers()) + len(runtime.committees.Next.GetMembers())
		if runtime.tip.header == nil && seatCount == 0 {
			t.recordCreation(name)
		}
	}
}

// readCreation returns nil for a runtime that has had a committee.
func (t *transition) readCreation(runtime string) *pb.WaitStart {
	if creation := (&pb.WaitStart{}); t.readRow(tableCreations.Key(runtime), creation) {
		return creation
	}
	return nil
}

// isWaitingForHosts reports whether too few hosts are ready for a runtime's first election. An
// election among the first hosts alone would give a coalition every seat for being first.
func (t *transition) isWaitingForHosts(inputs sealInputs, descriptor *pb.RuntimeDescriptor) bool {
	creation := t.readCreation(descriptor.Name)
	if creation == nil {
		return false
	}
	requiredCount := len(descriptor.Hosts)
	if t.timeUnixMs >= creation.TimeUnixMs+GetReadyWaitMs(descriptor) {
		requiredCount = GetMinReadyHosts(descriptor)
	}
	return t.countReadyOperators(inputs, descriptor) < requiredCount
}

// delayFirstSeal reports whether the seal of epoch 0 must wait, because a runtime that misses it cannot
// start for a whole epoch. A runtime that is ready waits at most seal_lead_ms for the others.
func (t *transition) delayFirstSeal(inputs sealInputs) (isDelayed bool) {
	if t.summary.Epoch > 0 {
		return false
	}
	waitingCount := 0
	for _, descriptor := range inputs.registry.Runtimes {
		if !descriptor.Retired && t.isWaitingForHosts(inputs, descriptor) {
			waitingCount++
		}
	}
	if waitingCount == 0 {
		return false
	}
	// The delay does not count from the genesis time, since the validators may start much later.
	start := &pb.WaitStart{}
	if !t.readRow(tableFirstSealDelay.Key(""), start) {
		start.TimeUnixMs = t.timeUnixMs
		t.writeRow(tableFirstSealDelay.Key(""), start)
	}
	delayMs := t.summary.Parameters.SealLeadMs
	if waitingCount == len(inputs.registry.Runtimes) {
		delayMs = t.summary.Parameters.EpochDurationMs
	}
	return t.timeUnixMs < start.TimeUnixMs+max(delayMs, minFirstSealDelay.Milliseconds())
}
