package liveness

import (
	"slices"
	"time"

	"github.com/maren-ledger/maren/protocol"
)

const (
	// sampleInterval is the least length of a sample. Only an applied round ends one, so an idle runtime
	// sends no probes.
	sampleInterval = 2 * time.Second
	// maxSampleWeight keeps one slow round after a long idle period from counting for all of it.
	maxSampleWeight = ProgressTimeout
	// A seat complains once the proposer's slow samples, less half of the others, add up to maxSlowTime.
	// That is far longer than a cold start or a burst.
	maxSlowTime = 15 * time.Second
	// slownessFactor is how many times longer than the seat's own estimate a slow proposer takes.
	slownessFactor = 3
	// A sample is slow if forwarded transactions were late for over 1/lateShareDivisor of their waiting time.
	lateShareDivisor = 3
	// ReplaysPerExecution lets a seat that executes nothing estimate its execution time.
	ReplaysPerExecution = 4
	// complaintLifetime outlasts a sample even at the slowest pace that ProgressTimeout allows.
	complaintLifetime = sampleInterval + ProgressTimeout
)

// SlownessMonitor finds a proposer that keeps its runtime several times slower than another seat
// would. It belongs to one epoch, and its zero value is ready for use.
//
// Probes reveal a slow link or machine, also while clients send only to the proposer. A proposer that
// delays transactions on purpose can answer probes quickly, so forwarded transactions are timed as well.
// A seat acts only on the complaints of a quorum. All seats therefore act at the same moment, and
// neither one unusually fast machine nor the faulty seats can cause a takeover.
type SlownessMonitor struct {
	seats  map[uint32]*seatRecord
	sample sample
	// maxWait is the wait beyond which a transaction is late, or zero before the first sample has ended.
	maxWait time.Duration
	// lastCertifiedAt is that of the latest applied round.
	lastCertifiedAt time.Time
	probeSequence   uint64
	// complaintTimer is that of the latest complaint of any seat.
	complaintTimer timer
}

type seatRecord struct {
	// probedAt is the time of the unanswered probe with probeSequence, or zero.
	probedAt      time.Time
	probeSequence uint64
	// roundTrip and executionTime are from the latest reply, if hasReplied is set.
	roundTrip, executionTime time.Duration
	hasReplied               bool

	slowTime time.Duration
	// accused is the subject of the seat's latest complaint.
	accused        uint32
	complaintTimer timer
}

type sample struct {
	startedAt                  time.Time
	executions, saves, replays durationSum
	// waitTime is the time for which any forwarded transaction awaited a quorum, and lateTime the
	// part of it for which one had done so for more than maxWait.
	waitTime, lateTime time.Duration
}

type durationSum struct {
	total time.Duration
	count int
}

func (s *durationSum) add(duration time.Duration) {
	s.total += duration
	s.count++
}

func (s *durationSum) computeMean() time.Duration { return s.total / time.Duration(max(s.count, 1)) }

func (m *SlownessMonitor) openRecord(seat uint32) *seatRecord {
	if m.seats == nil {
		m.seats = map[uint32]*seatRecord{}
	}
	if m.seats[seat] == nil {
		m.seats[seat] = &seatRecord{}
	}
	return m.seats[seat]
}

// HandleExecution records the duration of one of the node's own executions.
func (m *SlownessMonitor) HandleExecution(duration time.Duration) { m.sample.executions.add(duration) }

// HandleSave records by how much one of the node's own saves has outlasted its execution.
func (m *SlownessMonitor) HandleSave(duration time.Duration) { m.sample.saves.add(duration) }

// HandleReplay records the duration of one of the node's own replays.
func (m *SlownessMonitor) HandleReplay(duration time.Duration) { m.sample.replays.add(duration) }

// HandleAppliedRound records when a round was certified, and since when the node had then waited for
// the proposer to include a transaction. waitingSince is zero if it had not.
func (m *SlownessMonitor) HandleAppliedRound(certifiedAt, waitingSince time.Time) {
	if !waitingSince.IsZero() && m.maxWait > 0 {
		m.sample.waitTime += max(0, certifiedAt.Sub(FindLatestTime(m.lastCertifiedAt, waitingSince)))
		m.sample.lateTime += max(0, certifiedAt.Sub(FindLatestTime(m.lastCertifiedAt, waitingSince.Add(m.maxWait))))
	}
	m.lastCertifiedAt = FindLatestTime(m.lastCertifiedAt, certifiedAt)
}

// StartProbes returns the sequence and the recipients of the next probe: the proposer, and one of peers
// in rotation. peers holds neither the proposer nor the node.
func (m *SlownessMonitor) StartProbes(now time.Time, proposer uint32, peers protocol.SeatSet) (uint64, protocol.SeatSet) {
	m.probeSequence++
	recipients := protocol.SeatSet(0).With(proposer)
	if seats := slices.Collect(peers.All()); len(seats) > 0 {
		recipients = recipients.With(seats[m.probeSequence%uint64(len(seats))])
	}
	for seat := range recipients.All() {
		record := m.openRecord(seat)
		record.probedAt = now
		record.probeSequence = m.probeSequence
	}
	return m.probeSequence, recipients
}

// HandleProbeReply ignores a reply to any but the seat's latest probe.
func (m *SlownessMonitor) HandleProbeReply(now time.Time, seat uint32, sequence uint64, executionTime time.Duration) {
	record := m.openRecord(seat)
	if record.probedAt.IsZero() || record.probeSequence != sequence {
		return
	}
	record.roundTrip = now.Sub(record.probedAt)
	record.executionTime = executionTime
	record.hasReplied = true
	record.probedAt = time.Time{}
}

// IsSampleDue reports whether EndSample should be called.
func (m *SlownessMonitor) IsSampleDue(now time.Time) bool {
	return now.Sub(m.sample.startedAt) >= sampleInterval
}

// EndSample judges the proposer by the current sample, and starts the next. batchInterval is the time
// that any proposer waits between batches.
func (m *SlownessMonitor) EndSample(now time.Time, proposer uint32, batchInterval time.Duration) {
	ended := m.sample
	m.sample = sample{startedAt: now}
	if ended.startedAt.IsZero() {
		return
	}
	record := m.openRecord(proposer)
	roundTrip := record.roundTrip
	if !record.probedAt.IsZero() {
		roundTrip = now.Sub(record.probedAt)
	}
	m.maxWait = slownessFactor * estimateWait(batchInterval, m.findPeerRoundTrip(proposer), ended.estimateExecutionTime())
	isProbeSlow := estimateWait(batchInterval, roundTrip, record.executionTime) > m.maxWait
	isLate := ended.lateTime > ended.waitTime/lateShareDivisor

	weight := min(now.Sub(ended.startedAt), maxSampleWeight)
	if isProbeSlow || isLate {
		record.slowTime = min(record.slowTime+weight, maxSlowTime)
	} else {
		record.slowTime = max(record.slowTime-weight/2, 0)
	}
}

// estimateWait returns the time from forwarding a transaction to learning of its round's quorum. That
// takes two round trips, and its execution can wait for two earlier rounds.
func estimateWait(batchInterval, roundTrip, executionTime time.Duration) time.Duration {
	return batchInterval + 2*roundTrip + 3*executionTime
}

func (s *sample) estimateExecutionTime() time.Duration {
	if s.executions.count+s.saves.count > 0 {
		return s.executions.computeMean() + s.saves.computeMean()
	}
	return ReplaysPerExecution * s.replays.computeMean()
}

// findPeerRoundTrip returns the median round trip to the other seats, or the proposer's if none has replied.
func (m *SlownessMonitor) findPeerRoundTrip(proposer uint32) time.Duration {
	var roundTrips []time.Duration
	for seat, record := range m.seats {
		if seat != proposer && record.hasReplied {
			roundTrips = append(roundTrips, record.roundTrip)
		}
	}
	if len(roundTrips) == 0 {
		return m.seats[proposer].roundTrip
	}
	slices.Sort(roundTrips)
	return roundTrips[len(roundTrips)/2]
}

// ShouldComplain reports whether the node's own samples show the proposer to be slow.
func (m *SlownessMonitor) ShouldComplain(proposer uint32) bool {
	record := m.seats[proposer]
	return record != nil && record.slowTime >= maxSlowTime
}

// HandleComplaint records the complaint of a seat, which may be the node's own.
func (m *SlownessMonitor) HandleComplaint(now time.Time, seat, accused uint32) {
	record := m.openRecord(seat)
	record.accused = accused
	record.complaintTimer.start(now, complaintLifetime)
	m.complaintTimer = record.complaintTimer
}

// FindSlowSeats returns the seats about which at least minCount others complain, and the time at which
// that can next change without an event, or zero.
func (m *SlownessMonitor) FindSlowSeats(now time.Time, minCount int) (slow protocol.SeatSet, deadline time.Time) {
	if !m.complaintTimer.isRunning(now) {
		return 0, time.Time{}
	}
	var counts [protocol.MaxCommitteeSeats]int
	for _, record := range m.seats {
		if !record.complaintTimer.isRunning(now) {
			continue
		}
		counts[record.accused]++
		if counts[record.accused] >= minCount {
			slow = slow.With(record.accused)
		}
		if deadline.IsZero() || record.complaintTimer.deadline.Before(deadline) {
			deadline = record.complaintTimer.deadline
		}
	}
	return slow, deadline
}
