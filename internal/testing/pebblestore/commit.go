package pebblestore

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Commit makes v the newest committed version, together with its uncommitted ancestors. v must be
// that version or descend from it. The commit is atomic but not durable; see GetDurableNumber. It
// may run concurrently with Apply and reads. The caller keeps its reference to v.
func (s *Store) Commit(v *Version) error { return s.commitVersion(v, s.writeBatch) }

// CommitDurably has the effect of Commit and Flush. It writes a table directly, which costs less for a
// large commit and needs no memtable. Each call adds a table that compactions must merge, so calls
// should be seconds apart.
func (s *Store) CommitDurably(v *Version) error {
	if err := s.commitVersion(v, s.writeTable); err != nil || s.GetDurableNumber() >= v.number {
		return err
	}
	return s.Flush()
}

func (s *Store) commitVersion(v *Version, write func(*changeSet) error) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	source, err := v.openLoader(0)
	if err != nil {
		return err
	}
	defer source.close()

	// Only commits replace s.latest, so commitMutex suffices to read it.
	previous := s.latest
	if v == previous {
		return nil
	}
	if !v.origin.descendsFrom(previous.origin) {
		return fmt.Errorf("commit: version_number=%d does not descend from committed_number=%d", v.number, previous.number)
	}
	if err := s.getFailure(); err != nil {
		return err
	}
	changes := &changeSet{
		baseSequence: previous.origin.sequence, removed: v.origin.mergeRemovals(previous.origin),
		metadata: metadata{number: v.number, root: v.root, chainID: s.chainID},
	}
	changes.collectPages(s.arena, source.view.top)
	if err := write(changes); err != nil {
		// The branches count as committed now, so a later commit would omit their pages.
		s.recordFailure(err)
		return fmt.Errorf("commit: version_number=%d: %w", v.number, err)
	}
	s.snapshots.pinPages(changes.pages, v.origin.sequence)
	for _, replaced := range s.rebaseVersions(v, s.snapshots.openSnapshot(s.database, v.origin.sequence)) {
		s.releaseView(replaced)
	}
	v.origin.parent = nil
	previous.Release()
	return nil
}

func (s *Store) writeBatch(changes *changeSet) error {
	batch := s.database.NewBatch()
	writer := recordWriter{target: batchTarget{batch}}
	changes.writeRecords(&writer)
	s.mayHaveMemTableRecords = true
	return commitBatch(batch, writer.err)
}

// commitTableName is the table of a commit until Pebble has adopted it.
const commitTableName = "commit.sst"

func (s *Store) writeTable(changes *changeSet) error {
	// A flush moves such values to blob files. In an ingested table they would be written once more.
	if changes.hasMostlySeparatedValues() {
		return s.writeBatch(changes)
	}
	// An ingestion would wait for this flush too, and for ever if it fails.
	if s.mayHaveMemTableRecords {
		if err := s.flushMemTables(); err != nil {
			return err
		}
		s.mayHaveMemTableRecords = false
	}
	path := s.settings.FS.PathJoin(s.directory, commitTableName)
	file, err := s.settings.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	options := s.settings.MakeWriterOptions(0, s.database.TableFormat())
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	writer := recordWriter{target: table}
	changes.writeRecords(&writer)
	closeErr := table.Close()
	if err := errors.Join(writer.err, closeErr); err != nil {
		return err
	}
	return s.database.Ingest(context.Background(), []string{path})
}

// rebaseVersions moves committed and its descendants to base, and returns their previous views.
// Its ancestors and the other forks keep their older snapshots.
func (s *Store) rebaseVersions(committed *Version, base *snapshot) (replaced []*view) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for v := range s.versions {
		if v.origin.descendsFrom(committed.origin) {
			replaced = append(replaced, v.view)
			v.view = newView(s.arena.retainSubtree(v.view.top), base)
		}
	}
	committed.referenceCount++
	s.latest = committed
	return replaced
}
