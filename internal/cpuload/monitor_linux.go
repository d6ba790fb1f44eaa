package cpuload

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ReadTimes sums the counters of the CPUs on which the process may run. They cover all processes.
func ReadTimes() (times Times, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return times, err
	}
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return times, err
	}
	statistics, err := filesystem.Stat()
	if err != nil {
		return times, err
	}
	for index, cpu := range statistics.CPU {
		if allowed.IsSet(int(index)) {
			busy := cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
			times.Busy += busy
			times.Total += busy + cpu.Idle + cpu.Iowait
		}
	}
	return times, nil
}
