package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/maren-ledger/maren/internal/testing/devnet"
)

// join is the addition of one compute node to a running network.
type join struct {
	// Start counts from the start of the timed phase, and Duration until the node was ready.
	Start, Duration time.Duration
	HasFailed       bool
}

// joinRun is a joining host's part of a run. Its node shares the operator and the runtimes of a founding node.
func (m *machine) joinRun(ctx context.Context, r *run) error {
	homePath, err := m.downloadHome(ctx, r, devnet.ClientHomeName)
	if err != nil {
		return err
	}
	network, err := devnet.Open(homePath)
	if err != nil {
		return err
	}
	topology, err := network.ReadTopology()
	if err != nil {
		return err
	}
	record, startTime, err := m.newRecord(ctx, r)
	if err != nil {
		return err
	}
	index := slices.Index(m.joiningHosts, *self)
	delay := max(0, time.Until(startTime.Add(time.Duration(r.JoinAtSeconds)*time.Second))) +
		time.Duration(index*r.JoinSpreadSeconds)*time.Second/time.Duration(len(m.joiningHosts))
	joinTime := time.Now().Add(delay)
	if err := sleepUntil(ctx, joinTime); err != nil {
		return err
	}
	err = execute(ctx, r.Binary, "devnet", "add-node", "--home", homePath, "--timeout", startTimeout.String(),
		"--name", fmt.Sprintf("compute-%d", topology.ComputeNodeCount+index), "--sibling", fmt.Sprintf("compute-%d", index%topology.ComputeNodeCount),
		"--address", net.JoinHostPort(*self, strconv.Itoa(*exchangePort-2*(index+1))))
	if err != nil {
		log.Printf("run=%s: %v", r.Name, err)
	}
	record.Join = &join{Start: joinTime.Sub(startTime), Duration: time.Since(joinTime), HasFailed: err != nil}
	nodes, err := network.ListNodes()
	return m.finishRun(ctx, r, nodes, record, err)
}

func (r *result) writeJoins(output io.Writer) {
	var joins []*join
	var failureCount int
	for _, host := range r.hosts {
		if host.Join != nil {
			joins = append(joins, host.Join)
			if host.Join.HasFailed {
				failureCount++
			}
		}
	}
	if len(joins) == 0 {
		return
	}
	first := slices.MinFunc(joins, func(a, b *join) int { return cmp.Compare(a.Start, b.Start) })
	last := slices.MaxFunc(joins, func(a, b *join) int { return cmp.Compare(a.Start+a.Duration, b.Start+b.Duration) })
	slices.SortFunc(joins, func(a, b *join) int { return cmp.Compare(a.Duration, b.Duration) })
	writeHeader(output, "Joining nodes", "Failed", "From, s", "To, s", "Ready after, s: half", "90%", "Last")
	fmt.Fprintf(output, "| %d | %d | %.0f | %.0f | %.1f | %.1f | %.1f |\n", len(joins), failureCount, first.Start.Seconds(), (last.Start + last.Duration).Seconds(),
		getQuantile(joins, 50).Duration.Seconds(), getQuantile(joins, 90).Duration.Seconds(), getQuantile(joins, 100).Duration.Seconds())
}
