package simulator

import (
	"cmp"
	"time"

	"github.com/maren-ledger/maren/internal/cpuload"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// The effects of SlowCPU and DelayAdmission.
const (
	slowCPUFactor  = 8
	admissionDelay = 2500 * time.Millisecond
)

// processor shares a host's cores among the running jobs and the busy workers.
type processor struct {
	runningTaskCount int
	// cpuTime is that of all finished tasks.
	cpuTime time.Duration
	usage   cpuload.ProcessMonitor
	// As in internal/compute, transactions delay neither alerts nor the other messages.
	messages, admissions, alerts worker
}

// worker runs tasks one after the other.
type worker struct {
	queue []task
}

type task struct {
	cpuTime time.Duration
	// transactions each need a signature check, unless the node knows them when the task starts.
	transactions []*pb.Signed
	finish       func()
}

func (p *process) computeCPUTime(started task) time.Duration {
	cpuTime := started.cpuTime
	for _, signed := range started.transactions {
		id := p.clients.transactions[signed].ID
		if p.machine.FindTransaction(id) == nil && !p.hasExecuted(id) {
			cpuTime += cmp.Or(p.admissionTime, p.TransactionTime/2)
		}
	}
	return cpuTime
}

// runTask stretches a task by the contention at its start, and then records its end as an event.
func (p *process) runTask(started task, afterwards func()) {
	p.occupyCore(p.computeCPUTime(started), func() {
		p.recordEvent(started.finish)
		afterwards()
	})
}

// occupyCore counts the effects of SlowCPU and of contention as time that other processes take.
func (p *process) occupyCore(cpuTime time.Duration, finish func()) {
	p.processor.runningTaskCount++
	duration := cpuTime
	if p.faults[SlowCPU] > 0 {
		duration *= slowCPUFactor
	}
	if p.hasContention {
		duration = time.Duration(float64(duration) * p.drawSlowdown())
	}
	duration = duration * time.Duration(max(p.processor.runningTaskCount, p.CoreCount)) / time.Duration(p.CoreCount)
	p.schedule(duration, func() {
		p.processor.runningTaskCount--
		p.processor.cpuTime += min(cpuTime, duration)
		finish()
	})
}

func (p *process) queueAdmission(admitter *worker, admission task) {
	if p.faults[DelayAdmission] > 0 {
		p.schedule(admissionDelay, func() { p.queueTask(admitter, admission) })
	} else {
		p.queueTask(admitter, admission)
	}
}

func (p *process) queueTask(serial *worker, queued task) {
	if len(serial.queue) == 0 && p.computeCPUTime(queued) == 0 {
		p.recordEvent(queued.finish)
		return
	}
	serial.queue = append(serial.queue, queued)
	if len(serial.queue) == 1 {
		p.runFirstTask(serial)
	}
}

func (p *process) runFirstTask(serial *worker) {
	p.runTask(serial.queue[0], func() {
		serial.queue = serial.queue[1:]
		if len(serial.queue) > 0 {
			p.runFirstTask(serial)
		}
	})
}

func (p *processor) getCPUTime() time.Duration { return p.cpuTime }
