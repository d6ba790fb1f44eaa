package main

import (
	"context"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/maren-ledger/maren/internal/testing/devnet"
)

const (
	pauseProbeInterval = 20 * time.Millisecond
	minReportedPause   = 100 * time.Millisecond
	sectorBytes        = 512
)

// counter names a total that grows over a run. A rate in seconds per second is a number of cores or threads.
type counter string

const (
	busySeconds   counter = "Busy cores"
	stolenSeconds counter = "Cores lost to the hypervisor"
	ioWaitSeconds counter = "Idle cores with disk I/O pending"
	queuedSeconds counter = "Nodes' threads waiting for a core"
	validatorCPU  counter = "Cores of the validators"
	computeCPU    counter = "Cores of the compute nodes"
	sentMB        counter = "Sent, MB/s"
	writtenMB     counter = "Written, MB/s"
	diskFlushes   counter = "Disk flushes a second"
)

var allCounters = []counter{busySeconds, validatorCPU, computeCPU, queuedSeconds, ioWaitSeconds, stolenSeconds, sentMB, writtenMB, diskFlushes}

// usage is a machine's consumption during the timed phase.
type usage struct {
	// Rates are per second.
	Rates map[counter]float64
	// Pauses are the times for which this mostly idle process got no CPU.
	Pauses []pause
}

// pause is an interval, counted from the start of the timed phase.
type pause struct{ Start, Duration time.Duration }

func measureUsage(ctx context.Context, nodes []devnet.Node, startTime time.Time, duration time.Duration) (result usage, err error) {
	if err := sleepUntil(ctx, startTime); err != nil {
		return result, err
	}
	first, err := readCounters(nodes)
	if err != nil {
		return result, err
	}
	for time.Since(startTime) < duration {
		wakeTime := time.Now().Add(pauseProbeInterval)
		if err := sleepUntil(ctx, wakeTime); err != nil {
			return result, err
		}
		if delay := time.Since(wakeTime); delay >= minReportedPause {
			result.Pauses = append(result.Pauses, pause{wakeTime.Sub(startTime), delay})
		}
	}
	result.Rates, err = readCounters(nodes)
	for name, total := range result.Rates {
		result.Rates[name] = (total - first[name]) / duration.Seconds()
	}
	return result, err
}

func readCounters(nodes []devnet.Node) (map[counter]float64, error) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	status, err := system.Stat()
	if err != nil {
		return nil, err
	}
	cpu := status.CPUTotal
	totals := map[counter]float64{busySeconds: cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ, stolenSeconds: cpu.Steal, ioWaitSeconds: cpu.Iowait}
	// Stacked devices, such as a tunnel or a partition, count the same bytes, so the busiest device stands for all.
	interfaces, err := system.NetDev()
	if err != nil {
		return nil, err
	}
	for name, device := range interfaces {
		if name != "lo" {
			totals[sentMB] = max(totals[sentMB], float64(device.TxBytes)/1e6)
		}
	}
	devices, err := blockdevice.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	disks, err := devices.ProcDiskstats()
	for _, disk := range disks {
		totals[writtenMB] = max(totals[writtenMB], float64(disk.WriteSectors)*sectorBytes/1e6)
		totals[diskFlushes] = max(totals[diskFlushes], float64(disk.FlushRequestsCompleted))
	}
	for _, node := range nodes {
		addNodeCounters(system, node, totals)
	}
	return totals, err
}

// addNodeCounters adds nothing for a process or thread that has exited. The node's health reports the former.
func addNodeCounters(system procfs.FS, node devnet.Node, totals map[counter]float64) {
	pid, _ := node.FindPID()
	threads, _ := system.AllThreads(pid)
	cpuCounter := computeCPU
	if getRole(node.Name) == devnet.RoleValidator {
		cpuCounter = validatorCPU
	}
	if process, err := system.Proc(pid); err == nil {
		status, _ := process.Stat()
		totals[cpuCounter] += status.CPUTime()
	}
	for _, thread := range threads {
		times, _ := thread.Schedstat()
		totals[queuedSeconds] += time.Duration(times.WaitingNanoseconds).Seconds()
	}
}
