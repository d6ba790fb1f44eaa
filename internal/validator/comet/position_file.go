package comet

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/internal/wait"
)

const (
	positionFormatVersion = 1
	// positionSyncInterval bounds how far a power loss sets the file back. No vote waits for its sync.
	positionSyncInterval = 250 * time.Millisecond
)

// positionRecord is the content of a positionFile, in big-endian order and followed by its CRC-32.
type positionRecord struct {
	FormatVersion uint32
	Position      signingPosition
}

// positionFile reveals a database whose files are intact but old. The database reports damage itself.
//
// The file is written after the database has synced, so a power loss alone never leaves it ahead.
type positionFile struct {
	file     vfs.File
	position signingPosition
	// written wakes the syncer.
	written chan struct{}
	stop    context.CancelFunc
	syncer  *errgroup.Group
	// health is cancelled with the syncer's error.
	health context.Context
}

// openPositionFile takes a missing or damaged file for position zero. The database then is the only copy.
func openPositionFile(fs vfs.FS, path string) (*positionFile, error) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	position, err := readPosition(file)
	if err == nil {
		err = syncDirectory(fs, fs.PathDir(path))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", path, err), file.Close())
	}
	ctx, stop := context.WithCancel(context.Background())
	f := &positionFile{file: file, position: position, written: make(chan struct{}, 1), stop: stop}
	f.syncer, f.health = errgroup.WithContext(context.Background())
	f.syncer.Go(func() error { return f.syncPeriodically(ctx) })
	return f, nil
}

func readPosition(file vfs.File) (signingPosition, error) {
	var record positionRecord
	content := make([]byte, binary.Size(record)+crc32.Size)
	if _, err := file.ReadAt(content, 0); err != nil && !errors.Is(err, io.EOF) {
		return signingPosition{}, err
	}
	body, checksum := content[:binary.Size(record)], content[binary.Size(record):]
	if crc32.ChecksumIEEE(body) != binary.BigEndian.Uint32(checksum) {
		return signingPosition{}, nil
	}
	if _, err := binary.Decode(body, binary.BigEndian, &record); err != nil {
		return signingPosition{}, err
	}
	if record.FormatVersion != positionFormatVersion {
		return signingPosition{}, fmt.Errorf("format_version=%d, expected %d", record.FormatVersion, positionFormatVersion)
	}
	return record.Position, nil
}

func syncDirectory(fs vfs.FS, path string) (err error) {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	return directory.Sync()
}

// raise writes position unless the file holds a later one. Calls must not overlap.
func (f *positionFile) raise(position signingPosition) error {
	if position.compareTo(f.position) <= 0 {
		return nil
	}
	if err := context.Cause(f.health); err != nil {
		return fmt.Errorf("sync the signing position: %w", err)
	}
	f.position = position
	body, err := binary.Append(nil, binary.BigEndian, positionRecord{positionFormatVersion, position})
	if err != nil {
		return err
	}
	_, err = f.file.WriteAt(binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body)), 0)
	wait.SendSignal(f.written)
	return err
}

// syncPeriodically syncs the file after writes, and once more when ctx ends.
func (f *positionFile) syncPeriodically(ctx context.Context) error {
	for {
		select {
		case <-f.written:
		case <-ctx.Done():
		}
		isLast := wait.Sleep(ctx, positionSyncInterval) != nil
		if err := f.file.SyncData(); err != nil || isLast {
			return err
		}
	}
}

func (f *positionFile) close() (err error) {
	defer func() { err = errors.Join(err, f.file.Close()) }()
	f.stop()
	return f.syncer.Wait()
}
