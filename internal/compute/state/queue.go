package state

import (
	"sync"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
)

// queuePosition counts the rounds that have been queued since Open, the bytes of their write logs, and the
// memory of their pages. round is the last of them.
type queuePosition struct {
	roundCount, sizeBytes, pageBytes int
	round                            uint64
}

// queuedRounds holds a reference to tip, the state after the last of rounds.
type queuedRounds struct {
	tip    *Snapshot
	rounds []roundlog.Round
	end    queuePosition
}

// roundQueue tracks the finalized rounds, which are logged, then synced and then committed.
type roundQueue struct {
	commitPageBytes int

	// mutex guards the remaining fields, and is never held during I/O.
	mutex    sync.Mutex
	unlogged []queuedRounds
	// newestLogged is a reference to the state at logged, unless a commit has taken it.
	newestLogged                      *Snapshot
	queued, logged, synced, committed queuePosition
	// advanced is closed after the next sync or commit. It is nil if nobody waits for that.
	advanced chan struct{}
	// pacing is nil unless the backlog has reached pacedPercent since the last commit.
	pacing *pacing
	// isFailed means that the rounds have a gap, so that none may be stored any more.
	isFailed bool
}

func (q *roundQueue) addRounds(tip *Snapshot, rounds []roundlog.Round) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.queued.roundCount += len(rounds)
	q.queued.round = tip.Round
	q.queued.pageBytes = tip.Version.GetPageByteCount()
	for _, round := range rounds {
		q.queued.sizeBytes += len(round.Data.WriteLog)
	}
	q.unlogged = append(q.unlogged, queuedRounds{tip: tip, rounds: rounds, end: q.queued})
}

func (q *roundQueue) takeUnlogged() []queuedRounds {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken := q.unlogged
	q.unlogged = nil
	return taken
}

// recordLogged returns the reference to the previous newestLogged, if there is one.
func (q *roundQueue) recordLogged(queued queuedRounds) (superseded *Snapshot) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	superseded = q.newestLogged
	q.newestLogged = queued.tip
	q.logged = queued.end
	return superseded
}

// backlog is the work that logged rounds wait for.
type backlog struct {
	end                queuePosition
	unsyncedRoundCount int
	commitPercent      int
}

func (q *roundQueue) getBacklog() backlog {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return backlog{
		end:                q.logged,
		unsyncedRoundCount: q.logged.roundCount - q.synced.roundCount,
		commitPercent:      q.measureCommit(q.logged),
	}
}

// measureCommit returns the size of a commit through end, in percent of the nearer of its limits. It
// requires the mutex.
func (q *roundQueue) measureCommit(end queuePosition) int {
	return max(100*(end.sizeBytes-q.committed.sizeBytes)/commitBytes, 100*(end.pageBytes-q.committed.pageBytes)/q.commitPageBytes)
}

func (q *roundQueue) takeLogged() (newest *Snapshot, end queuePosition) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	newest = q.newestLogged
	q.newestLogged = nil
	return newest, q.logged
}

// advanceStage raises q.synced or q.committed to end.
func (q *roundQueue) advanceStage(stage *queuePosition, end queuePosition) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if end.roundCount > stage.roundCount {
		if *stage = end; stage == &q.committed {
			q.pacing = nil
		}
	}
	if q.advanced != nil {
		close(q.advanced)
		q.advanced = nil
	}
}

func (q *roundQueue) recordFailure() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isFailed = true
}

func (q *roundQueue) hasFailed() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.isFailed
}
