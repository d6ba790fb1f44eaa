package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// formatMarkerName is an empty file that Pebble takes for the mark of a later format, so a release with format 1
	// refuses the directory and changes nothing. Its creation also completes a migration.
	formatMarkerName = "marker.format-version.999999.999"

	migratedChunksPerSegment  = 16
	migrationProgressInterval = 5 * time.Second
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

// MeasureMigration returns the size of the files that Open would have to migrate.
func MeasureMigration(fs vfs.FS, directory string) (sizeBytes uint64, _ error) {
	names, err := fs.List(directory)
	if err != nil || !holdsFormat1(names) {
		return 0, ignoreNotExist(err)
	}
	for _, name := range names {
		if isPebbleFile(name) {
			info, err := fs.Stat(fs.PathJoin(directory, name))
			if err != nil {
				return 0, err
			}
			sizeBytes += uint64(info.Size())
		}
	}
	return sizeBytes, nil
}

// Migrate does the migration of Open and OpenRestorer, if one is due. After ErrLowDiskSpace, or once ctx has ended, it
// may be repeated.
func Migrate(ctx context.Context, directory string, chain *protocol.Chain, options Options) error {
	if sizeBytes, err := MeasureMigration(cmp.Or(options.FS, vfs.Default), directory); sizeBytes == 0 {
		return err
	}
	s, err := openDirectory(ctx, directory, chain, options)
	if err != nil {
		return fmt.Errorf("migrate store: directory=%s: %w", directory, err)
	}
	return s.Close()
}

// migrateFormat1 opens s with a copy of the Pebble database in the same directory. That stays the valid state until
// the format marker exists, so an interrupted migration starts again.
func (s *Store) migrateFormat1(ctx context.Context, options Options) (err error) {
	if err := s.removeFiles(isFormat2File); err != nil {
		return err
	}
	fs, directory := s.segments.fs, s.segments.directory
	source, err := openFormat1Store(directory, s.chain, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.database.Close()) }()
	estimatedBytes, err := source.estimateRowBytes()
	if err != nil {
		return err
	}
	if err := checkSpaceToWrite(fs, directory, estimatedBytes, estimatedBytes); err != nil {
		return err
	}
	logger := cmp.Or(options.Logger, slog.New(slog.DiscardHandler)).With("directory", directory)
	logger.Info("migrating the state", "estimated_bytes", estimatedBytes)
	startTime, reports := time.Now(), rate.Sometimes{Interval: migrationProgressInterval}
	if err := s.importFormat1(ctx, source, func() error {
		reports.Do(func() {
			logger.Info("migration of the state continues", "written_bytes", s.GetDiskUsage().TotalBytes, "estimated_bytes", estimatedBytes)
		})
		// Other writers may have taken the space since the start.
		return CheckFreeSpace(fs, directory, estimatedBytes)
	}); err != nil {
		return fmt.Errorf("migrate from format_version=1: %w", errors.Join(err, s.removeFiles(isFormat2File)))
	}
	logger.Info("migrated the state", "size_bytes", s.GetDiskUsage().TotalBytes, "duration", time.Since(startTime))
	return nil
}

// importFormat1 creates the store with the rows of source. It calls checkProgress before each step but the first.
func (s *Store) importFormat1(ctx context.Context, source *format1Store, checkProgress func() error) error {
	if err := s.loadHead(nil); err != nil {
		return err
	}
	restorer := &Restorer{store: s, committedNumber: source.number}
	stages, ctx := errgroup.WithContext(ctx)
	chunks := make(chan *Chunk, 1)
	stages.Go(func() error {
		defer close(chunks)
		return source.visitChunks(func(keys protocol.KeyRange, rows []*pb.Row) error {
			if err := ctx.Err(); err != nil {
				return err
			}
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
	stages.Go(func() error { return ingestChunks(restorer.NewSegment(), chunks, checkProgress) })
	if err := stages.Wait(); err != nil {
		return err
	}
	if root := s.latest.root; source.restore == nil && root != source.root {
		return fmt.Errorf("%w: rows have root=%s, expected %s", ErrCorrupt, root, source.root)
	}
	return restorer.recordProgress(source.restore)
}

func ingestChunks(segment *Segment, chunks <-chan *Chunk, checkProgress func() error) error {
	for chunk := range chunks {
		if err := segment.AddChunk(chunk); err != nil {
			return err
		}
		if len(chunk.keys.End) == 0 {
			return segment.Ingest()
		}
		if segment.chunkCount == migratedChunksPerSegment {
			if err := segment.Ingest(); err != nil {
				return err
			}
			if err := checkProgress(); err != nil {
				return err
			}
		}
	}
	return nil
}
