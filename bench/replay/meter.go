//go:build linux

package main

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// blockBytes is the unit of the I/O counters of getrusage.
const blockBytes = 512

// sample holds the process's counters at one time.
type sample struct {
	time             time.Time
	usage            unix.Rusage
	transactionCount int
	// inputBytes counts the reads from the file of rounds, which are not the store's.
	inputBytes int
}

// meter prints what the whole process spends on a transaction, once in each interval.
type meter struct {
	intervalTransactions    int
	start, printed, current sample
	// maxRoundTime is the longest time between two rounds since the last line, and maxTotalRoundTime that of all.
	maxRoundTime, maxTotalRoundTime time.Duration
}

func newMeter(intervalTransactions int) *meter {
	m := &meter{intervalTransactions: intervalTransactions}
	m.updateSample()
	m.start, m.printed = m.current, m.current
	return m
}

func (m *meter) updateSample() {
	m.current.time = time.Now()
	// The call fails only for invalid arguments.
	_ = unix.Getrusage(unix.RUSAGE_SELF, &m.current.usage)
}

func (m *meter) addRound(transactionCount, inputBytes int) {
	m.maxRoundTime = max(m.maxRoundTime, time.Since(m.current.time))
	m.maxTotalRoundTime = max(m.maxTotalRoundTime, m.maxRoundTime)
	m.current.time = time.Now()
	m.current.transactionCount += transactionCount
	m.current.inputBytes += inputBytes
	if m.current.transactionCount-m.printed.transactionCount >= m.intervalTransactions {
		m.printInterval("interval", m.printed, m.maxRoundTime)
		m.printed, m.maxRoundTime = m.current, 0
	}
}

func (m *meter) printTotal() { m.printInterval("total", m.start, m.maxTotalRoundTime) }

func (m *meter) printInterval(name string, since sample, maxRoundTime time.Duration) {
	m.updateSample()
	before, after := &since.usage, &m.current.usage
	count := float64(m.current.transactionCount - since.transactionCount)
	userUs := float64(after.Utime.Nano()-before.Utime.Nano()) / 1e3 / count
	systemUs := float64(after.Stime.Nano()-before.Stime.Nano()) / 1e3 / count
	readBytes := max(0, int(after.Inblock-before.Inblock)*blockBytes-(m.current.inputBytes-since.inputBytes))
	fmt.Printf("%s transactions=%d cpu_us=%.1f system_us=%.1f wall_us=%.1f written_bytes=%.0f read_bytes=%.0f max_round_ms=%d max_rss_mib=%d\n",
		name, m.current.transactionCount, userUs+systemUs, systemUs, float64(m.current.time.Sub(since.time).Microseconds())/count,
		float64(after.Oublock-before.Oublock)*blockBytes/count, float64(readBytes)/count, maxRoundTime.Milliseconds(), after.Maxrss>>10)
}
