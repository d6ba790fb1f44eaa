package roundlog

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// DefaultWriteAheadBytes holds about two seconds of a runtime with 4,600 transactions per second.
const DefaultWriteAheadBytes = 4 << 20

const (
	writeAheadFileCount = 2
	// writeAheadIndex identifies the files in the directory's inventory.
	writeAheadIndex = streamCount
	// The files are created only while freeBytesPerFileByte times the size of one is free.
	freeBytesPerFileByte = 16
	// growthFactor applies to files below their full size, once one of them has been half full.
	growthFactor = 4
)

// writeAheadLog makes copies of proposals and rounds durable with one fdatasync, until the next Log.Sync has covered
// the streams. Its mutexes are acquired in the order of their declarations.
type writeAheadLog struct {
	directory *directory
	// syncRequests gets a signal once half of the active file is used.
	syncRequests chan struct{}

	// syncMutex is held for a whole Log.Sync, and guards standby. That file has no groups outside a Log.Sync.
	syncMutex sync.Mutex
	standby   *writeAheadFile

	// writeMutex is held to make one group durable.
	writeMutex sync.Mutex
	// active is nil while the files do not exist.
	active *writeAheadFile
	// failure is the first failed write or sync. The file's content is unknown from then on.
	failure error

	// mutex guards the remaining fields, and is never held during I/O.
	mutex sync.Mutex
	// fileBytes is 0 unless the log is enabled.
	fileBytes int
	// initialBytes is the size with which the files begin, or 0 for fileBytes.
	initialBytes int
	// nextGroup collects requests while the previous group is written. It is nil if there are none.
	nextGroup *syncGroup
	backlog   roundBacklog
}

// syncGroup holds the concurrent requests that share one write.
type syncGroup struct {
	proposals   []*pb.Proposal
	needsRounds bool
	// err is set before done is closed.
	err  error
	done chan struct{}
}

// roundBacklog holds the newest of the appended rounds that are not durable.
type roundBacklog struct {
	rounds                      []Round
	sizeBytes                   int
	appendedCount, durableCount int
}

// roundOverheadBytes is charged for the header and the proof of a round.
const roundOverheadBytes = 4 << 10

func (b *roundBacklog) addRound(round Round, maxBytes int) {
	b.rounds = append(b.rounds, Round{Data: round.Data, Proof: round.Proof, encodedBlock: round.encodedBlock})
	b.sizeBytes += round.CountDataBytes() + roundOverheadBytes
	b.appendedCount++
	for b.sizeBytes > maxBytes {
		b.removeOldestRound()
	}
}

func (b *roundBacklog) removeOldestRound() {
	b.sizeBytes -= b.rounds[0].CountDataBytes() + roundOverheadBytes
	b.rounds[0] = Round{}
	b.rounds = b.rounds[1:]
}

// EnableWriteAhead lets the next Sync create two files of fileBytes, a multiple of 4 KiB. SaveProposal and SyncRounds
// then need one fdatasync of preallocated space, in place of a sync of the segments and one of their ends.
func (l *Log) EnableWriteAhead(fileBytes int) {
	l.writeAhead.mutex.Lock()
	defer l.writeAhead.mutex.Unlock()
	l.writeAhead.fileBytes = fileBytes
}

// SetInitialWriteAheadBytes lets the files begin with a smaller multiple of 4 KiB, and grow when they fill up.
func (l *Log) SetInitialWriteAheadBytes(initialBytes int) {
	l.writeAhead.mutex.Lock()
	defer l.writeAhead.mutex.Unlock()
	l.writeAhead.initialBytes = initialBytes
}

// GetSyncRequests returns a channel that gets a signal when a Sync is needed to keep SaveProposal and SyncRounds fast.
func (l *Log) GetSyncRequests() <-chan struct{} { return l.writeAhead.syncRequests }

// addRounds takes rounds that the streams hold.
func (w *writeAheadLog) addRounds(rounds []Round) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, round := range rounds {
		w.backlog.addRound(round, w.fileBytes/2)
	}
}

// copyBacklog returns a value whose rounds the caller owns.
func (w *writeAheadLog) copyBacklog() roundBacklog {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	backlog := w.backlog
	backlog.rounds = slices.Clone(backlog.rounds)
	return backlog
}

func (w *writeAheadLog) recordDurableRounds(durableCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	b := &w.backlog
	b.durableCount = max(b.durableCount, durableCount)
	for len(b.rounds) > b.appendedCount-b.durableCount {
		b.removeOldestRound()
	}
}

// syncInGroup lets concurrent calls share one write and one sync, so that a slow disk builds no queue. The streams must
// hold what addRequest adds.
func (l *Log) syncInGroup(addRequest func(*syncGroup)) error {
	w := &l.writeAhead
	w.mutex.Lock()
	isFirst := w.nextGroup == nil
	if isFirst {
		w.nextGroup = &syncGroup{done: make(chan struct{})}
	}
	group := w.nextGroup
	addRequest(group)
	w.mutex.Unlock()
	if isFirst {
		group.err = l.writeGroup(group)
		close(group.done)
	}
	<-group.done
	return group.err
}

// writeGroup syncs the streams instead if the active file cannot take the group.
func (l *Log) writeGroup(group *syncGroup) error {
	w := &l.writeAhead
	w.writeMutex.Lock()
	defer w.writeMutex.Unlock()
	w.mutex.Lock()
	w.nextGroup = nil
	w.mutex.Unlock()

	var backlog roundBacklog
	var streams []*stream
	if group.needsRounds {
		backlog = w.copyBacklog()
	}
	if backlog.appendedCount > backlog.durableCount {
		streams = append(streams, l.writeLogs, l.receipts)
	}
	if len(group.proposals) > 0 {
		streams = append(streams, l.proposals)
	}
	if w.failure != nil || len(streams) == 0 {
		return w.failure
	}
	isDurable := false
	if w.active != nil && len(backlog.rounds) == backlog.appendedCount-backlog.durableCount {
		isDurable, w.failure = w.appendRecords(writeAheadRecords{proposals: group.proposals, rounds: backlog.rounds})
	}
	if !isDurable && w.failure == nil {
		w.failure = l.syncStreams(streams...)
	}
	if w.failure == nil {
		w.recordDurableRounds(backlog.appendedCount)
	}
	return w.failure
}

// appendRecords requires writeMutex.
func (w *writeAheadLog) appendRecords(records writeAheadRecords) (hasSpace bool, err error) {
	content := getWriteBuffer(0)
	defer writeBuffers.Put(content)
	if *content, err = records.encodeGroup(*content); err != nil {
		return false, err
	}
	hasSpace, err = w.active.appendGroup(*content)
	isHalfFull := w.active.endOffset > w.active.sizeBytes/2
	w.active.isTooSmall = w.active.isTooSmall || isHalfFull || !hasSpace
	if isHalfFull {
		wait.SendSignal(w.syncRequests)
	}
	return hasSpace, err
}

// swapFiles lets later groups go to the empty file. It requires syncMutex.
func (w *writeAheadLog) swapFiles() error {
	w.writeMutex.Lock()
	defer w.writeMutex.Unlock()
	if w.failure != nil {
		return w.failure
	}
	w.active, w.standby = w.standby, w.active
	select {
	case <-w.syncRequests:
	default:
	}
	return nil
}

// prepareStandby must follow swapFiles and a sync of the streams. It requires syncMutex.
func (w *writeAheadLog) prepareStandby() error {
	fileBytes := w.selectFileBytes()
	var hasSpace bool
	if fileBytes > 0 && (w.standby == nil || fileBytes > w.standby.sizeBytes) {
		// A full disk must still be pruned.
		err := store.CheckFreeSpace(w.directory.fs, w.directory.path, uint64(freeBytesPerFileByte*fileBytes))
		if hasSpace = err == nil; !hasSpace && !errors.Is(err, store.ErrLowDiskSpace) {
			return err
		}
	}
	switch {
	case w.standby != nil && hasSpace:
		return w.replaceStandby(fileBytes)
	case w.standby != nil:
		return w.standby.discardGroups(w.directory.getRewriteInterval() / 2)
	case hasSpace:
		return w.createFiles(fileBytes)
	}
	return nil
}

// selectFileBytes returns the size that the standby file should have. It requires syncMutex.
func (w *writeAheadLog) selectFileBytes() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case w.standby == nil:
		return min(cmp.Or(w.initialBytes, w.fileBytes), w.fileBytes)
	case w.standby.isTooSmall:
		return min(growthFactor*w.standby.sizeBytes, w.fileBytes)
	}
	return w.standby.sizeBytes
}

// replaceStandby is atomic, and the streams hold all groups of the former file. It requires syncMutex.
func (w *writeAheadLog) replaceStandby(fileBytes int) error {
	created, err := createWriteAheadFile(w.directory, w.standby.number, fileBytes)
	if err != nil {
		return err
	}
	former := w.standby
	w.standby = created
	return former.file.Close()
}

func (w *writeAheadLog) createFiles(fileBytes int) error {
	first, err := createWriteAheadFile(w.directory, 0, fileBytes)
	if err != nil {
		return err
	}
	second, err := createWriteAheadFile(w.directory, 1, fileBytes)
	if err != nil {
		return errors.Join(err, first.file.Close())
	}
	if err := w.directory.updateInventory(writeAheadIndex, []uint64{0, 1}, true); err != nil {
		return errors.Join(err, first.file.Close(), second.file.Close())
	}
	w.writeMutex.Lock()
	defer w.writeMutex.Unlock()
	w.active, w.standby = first, second
	return nil
}

// recordFailure makes every later request fail, unless err is nil. It returns err.
func (w *writeAheadLog) recordFailure(err error) error {
	if err != nil {
		w.writeMutex.Lock()
		defer w.writeMutex.Unlock()
		w.failure = cmp.Or(w.failure, err)
	}
	return err
}

// closeFiles reports whether the files were open, and returns any earlier failure.
func (w *writeAheadLog) closeFiles() (wereOpen bool, _ error) {
	w.syncMutex.Lock()
	defer w.syncMutex.Unlock()
	w.writeMutex.Lock()
	defer w.writeMutex.Unlock()
	active, standby, failure := w.active, w.standby, w.failure
	if errors.Is(failure, store.ErrClosed) {
		return false, nil
	}
	w.active, w.standby, w.failure = nil, nil, store.ErrClosed
	if active == nil {
		return false, failure
	}
	return true, errors.Join(failure, active.file.Close(), standby.file.Close())
}

// removeFiles requires that the streams have synced the content of the files.
func (w *writeAheadLog) removeFiles() error {
	if err := w.directory.updateInventory(writeAheadIndex, []uint64{0, 1}, false); err != nil {
		return err
	}
	return w.directory.removeMatchingFiles(writeAheadFilePattern)
}
