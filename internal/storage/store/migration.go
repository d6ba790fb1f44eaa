package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// formatMarkerName is an empty file that Pebble takes for the mark of a later format, so a release with format 1
	// refuses the directory and changes nothing. Its creation also completes a migration.
	formatMarkerName = "marker.format-version.999999.999"

	migratedChunksPerSegment = 16
	// maxInMemoryMigrationBytes bounds the state that a tool migrates in a view of a stopped node's files.
	maxInMemoryMigrationBytes = 1 << 30
)

func createFormatMarker(fs vfs.FS, directory string) error {
	marker, err := fs.Create(fs.PathJoin(directory, formatMarkerName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(marker.Sync(), marker.Close(), syncDirectory(fs, directory))
}

func isFormat2File(name string) bool {
	_, isSegment := parseSegmentName(name)
	return isSegment || name == headName || name == temporaryHeadName
}

// migrateFormat1 opens s with a copy of the Pebble database in the same directory. That stays the valid state until
// the format marker exists, so an interrupted migration starts again.
func (s *Store) migrateFormat1(options Options) (err error) {
	if err := s.removeFiles(isFormat2File); err != nil {
		return err
	}
	source, err := openFormat1Store(s.segments.directory, s.chain, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.database.Close()) }()
	sizeBytes, startTime := source.database.Metrics().DiskSpaceUsage(), time.Now()
	if _, isInMemory := options.FS.(*copyOnWriteFS); isInMemory && sizeBytes > maxInMemoryMigrationBytes {
		return fmt.Errorf("state of format_version=1 has size_bytes=%d, and only one of at most %d can be read without a start of its node",
			sizeBytes, maxInMemoryMigrationBytes)
	}
	if options.Logger != nil {
		options.Logger.Info("migrating the state", "directory", s.segments.directory, "size_bytes", sizeBytes)
	}
	if err := s.copyFormat1Store(source); err != nil {
		// The cause may be a full disk.
		return fmt.Errorf("migrate from format_version=1: %w", errors.Join(err, s.removeFiles(isFormat2File)))
	}
	if options.Logger != nil {
		options.Logger.Info("migrated the state", "directory", s.segments.directory, "duration", time.Since(startTime))
	}
	return nil
}

func (s *Store) copyFormat1Store(source *format1Store) error {
	if err := s.loadHead(nil); err != nil {
		return err
	}
	restorer := &Restorer{store: s, committedNumber: source.number}
	stages, ctx := errgroup.WithContext(context.Background())
	chunks := make(chan *Chunk, 1)
	stages.Go(func() error {
		defer close(chunks)
		return source.visitChunks(func(keys protocol.KeyRange, rows []*pb.Row) error {
			chunk, err := ImportRows(s.chain, keys, rows)
			if err != nil {
				return fmt.Errorf("%w: a row exceeds the size limits", ErrCorrupt)
			}
			select {
			case chunks <- chunk:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	})
	stages.Go(func() error { return ingestChunks(restorer.NewSegment(), chunks) })
	if err := stages.Wait(); err != nil {
		return err
	}
	if root := s.latest.root; source.restore == nil && root != source.root {
		return fmt.Errorf("%w: rows have root=%s, expected %s", ErrCorrupt, root, source.root)
	}
	return restorer.recordProgress(source.restore)
}

func ingestChunks(segment *Segment, chunks <-chan *Chunk) error {
	for chunk := range chunks {
		if err := segment.AddChunk(chunk); err != nil {
			return err
		}
		if segment.chunkCount == migratedChunksPerSegment || len(chunk.keys.End) == 0 {
			if err := segment.Ingest(); err != nil {
				return err
			}
		}
	}
	return nil
}
