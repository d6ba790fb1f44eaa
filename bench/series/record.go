package main

import (
	"context"
	"time"

	"github.com/maren-ledger/maren/internal/timeline"
	"github.com/maren-ledger/maren/internal/wait"
)

// The files of a run that the machines publish, in their order.
const (
	homeFile = "home"
	// startedFile says that a host's nodes are ready, and servingFile that the roles are granted.
	startedFile = "started"
	servingFile = "serving"
	// preparedFile says that a generator has finished the setup phase.
	preparedFile  = "prepared"
	startTimeFile = "start-time"
	historyFile   = "history"
	// auditedFile says that a generator no longer needs the network, and idleFile that none does.
	auditedFile = "audited"
	idleFile    = "idle"
	// inspectedFile says that a host has recorded its nodes' health, and stopFile that all have.
	inspectedFile = "inspected"
	stopFile      = "stop"
	recordFile    = "record"
)

// machineRecord is all that one machine has measured in a run. Its times are on the coordinator's clock.
type machineRecord struct {
	Machine string
	Clock   clockComparison
	Usage   usage
	// Nodes and Timelines are a host's.
	Nodes     []nodeHealth
	Timelines []*timeline.Snapshot
	// Join is set on a joining host, which has no Usage.
	Join *join
	// Files are saved beside the run's table: logs, warnings, profiles and a generator's summary.
	Files map[string][]byte
	// SendLagP99Ms and SendLagMaxMs are a generator's.
	SendLagP99Ms, SendLagMaxMs float64
}

// newRecord returns an empty record and the start of the timed phase on this machine's clock.
func (m *machine) newRecord(ctx context.Context, r *run) (*machineRecord, time.Time, error) {
	clock, err := m.compareClocks(ctx, m.getCoordinator())
	if err != nil {
		return nil, time.Time{}, err
	}
	startTimes, err := downloadValues[time.Time](ctx, m.exchange, []string{m.getCoordinator()}, r, startTimeFile)
	return &machineRecord{Machine: *self, Clock: clock, Files: map[string][]byte{}}, startTimes[0].Add(-clock.Offset), err
}

// waitForFiles returns once every source has published the file.
func (m *machine) waitForFiles(ctx context.Context, sources []string, r *run, name string) error {
	_, err := downloadValues[bool](ctx, m.exchange, sources, r, name)
	return err
}

func (m *machine) waitForCoordinator(ctx context.Context, r *run, name string) error {
	return m.waitForFiles(ctx, []string{m.getCoordinator()}, r, name)
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	return wait.Sleep(ctx, time.Until(deadline))
}

// shiftTimeline adds offset to every known time of snapshot.
func shiftTimeline(snapshot *timeline.Snapshot, offset time.Duration) {
	shift := func(timestamps ...*timeline.Timestamp) {
		for _, timestamp := range timestamps {
			if *timestamp != 0 {
				*timestamp += timeline.Timestamp(offset.Microseconds())
			}
		}
	}
	for index := range snapshot.Blocks {
		shift(&snapshot.Blocks[index].StartedAt, &snapshot.Blocks[index].CommittedAt)
	}
	for _, runtime := range snapshot.Runtimes {
		for index := range runtime.Rounds {
			round := &runtime.Rounds[index]
			shift(&round.FirstAdmittedAt, &round.MeanAdmittedAt, &round.StartedAt, &round.ExecutedAt, &round.SubmittedAt, &round.FinalizedAt, &round.AnsweredAt)
		}
		for index := range runtime.Events {
			shift(&runtime.Events[index].Time)
		}
	}
}
