package roundlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/protocol"
)

// ErrNotFound reports a record that was never stored or has been pruned.
var ErrNotFound = errors.New("not in the round log")

const (
	// maxReceiptSegmentBytes is large, because the lookup of an unknown ID reads a page of each segment.
	maxReceiptSegmentBytes = 128 << 20
	maxReplaySegmentBytes  = 32 << 20
)

// Log is safe for concurrent use. After Close, the methods that need a file return store.ErrClosed.
type Log struct {
	chain     *protocol.Chain
	directory *directory
	// backfill holds the receipts of FillGap. Among the others they would stay until those expire.
	receipts, backfill   *stream
	writeLogs, proposals *stream
	recent               recentRounds

	gapMutex sync.Mutex
	gaps     map[uint64]struct{}
}

// Open opens or creates the log in path, and migrates a log of an earlier format. Only that migration
// uses other options than FS and ReportCorruption.
func Open(path string, chain *protocol.Chain, options store.Options) (*Log, error) {
	l := &Log{chain: chain, gaps: map[uint64]struct{}{}}
	l.directory = &directory{
		fs: cmp.Or(options.FS, vfs.Default), path: path, minSegmentBytes: defaultMinSegmentBytes,
		reportCorruption: options.ReportCorruption,
	}
	if err := l.openFiles(options); err != nil {
		return nil, fmt.Errorf("open round log %s: %w", path, err)
	}
	return l, nil
}

func (l *Log) openFiles(options store.Options) error {
	if err := createDirectory(l.directory.fs, l.directory.path); err != nil {
		return err
	}
	names, err := l.directory.fs.List(l.directory.path)
	if err != nil {
		return err
	}
	isComplete := slices.Contains(names, completionName)
	switch {
	case !isComplete && slices.ContainsFunc(names, pebbleFilePattern.MatchString):
		err = l.migrateDatabase(options)
	case isComplete || slices.ContainsFunc(names, segmentFilePattern.MatchString):
		err = l.loadStreams(names)
	default:
		err = l.createStreams()
	}
	if err != nil {
		return err
	}
	if !isComplete {
		if err := l.directory.replaceFile(completionName, nil); err != nil {
			return err
		}
	}
	// A killed process may have left names that are not durable, and the caller now relies on them.
	if err := l.directory.syncNames(); err != nil {
		return err
	}
	return l.directory.removeMatchingFiles(pebbleFilePattern)
}

func (l *Log) createStreams() error {
	if err := l.directory.createMetadata(); err != nil {
		return err
	}
	return l.loadStreams(nil)
}

// loadStreams leaves no file open.
func (l *Log) loadStreams(fileNames []string) error {
	gaps, err := l.directory.loadMetadata()
	if err != nil {
		return err
	}
	for _, opened := range []struct {
		target **stream
		config streamConfig
	}{
		{&l.receipts, streamConfig{name: "receipts", maxSegmentBytes: maxReceiptSegmentBytes, listIDs: listReceiptIDs}},
		{&l.backfill, streamConfig{
			name: "backfill", maxSegmentBytes: maxReceiptSegmentBytes, listIDs: listReceiptIDs, keepsFloor: true,
		}},
		{&l.writeLogs, streamConfig{name: "writes", maxSegmentBytes: maxReplaySegmentBytes}},
		{&l.proposals, streamConfig{name: "proposals", maxSegmentBytes: maxReplaySegmentBytes, syncsEachRecord: true}},
	} {
		if *opened.target, err = openStream(l.directory, opened.config, fileNames); err != nil {
			return err
		}
	}
	for _, mark := range gaps {
		if err := l.restoreGap(mark); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) listStreams() []*stream {
	return []*stream{l.writeLogs, l.proposals, l.backfill, l.receipts}
}

// Sync makes everything that was appended durable. It fails if any earlier write has.
func (l *Log) Sync() error {
	for _, synced := range l.listStreams() {
		if err := synced.syncRecords(); err != nil {
			return err
		}
	}
	return nil
}

// Close makes everything that was appended durable. It must not overlap with pruning.
func (l *Log) Close() error {
	l.directory.isClosed.Store(true)
	var failures []error
	for _, closed := range l.listStreams() {
		failures = append(failures, closed.close())
	}
	return errors.Join(failures...)
}

// IgnoreNotFound returns nil for ErrNotFound, and any other error unchanged.
func IgnoreNotFound(err error) error {
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}
