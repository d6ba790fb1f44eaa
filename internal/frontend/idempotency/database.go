package idempotency

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/maren-ledger/maren/internal/storage/store"
)

// database turns a failure of Pebble, such as a write to a full disk, into an error of every running
// and later operation. Pebble itself is left blocked, with the files that a crash would leave.
type database struct {
	pebble *pebble.DB
	// health is cancelled with the failure.
	health context.Context
}

func openDatabase(disk vfs.FS, directory string) (*database, error) {
	health, recordFailure := context.WithCancelCause(context.Background())
	d := &database{health: health}
	settings := store.NewPebbleOptions(store.Options{FS: disk, DeletesLogs: true, ReportFailure: func(err error) {
		recordFailure(fmt.Errorf("state_directory=%s is unusable until the disk is repaired and the program restarts: %w", directory, err))
	}})
	return d, d.runOperation(func() (err error) {
		d.pebble, err = store.OpenPebble(directory, settings)
		return err
	})
}

// runOperation abandons operation at a failure. After an error, the caller must not use what operation writes.
func (d *database) runOperation(operation func() error) error {
	if err := context.Cause(d.health); err != nil {
		return err
	}
	result := make(chan error, 1)
	go func() { result <- operation() }()
	select {
	case err := <-result:
		return err
	case <-d.health.Done():
		return context.Cause(d.health)
	}
}

// readValue returns nil for an absent key.
func (d *database) readValue(key []byte) ([]byte, error) {
	var value []byte
	err := d.runOperation(func() error {
		stored, closer, err := d.pebble.Get(key)
		if errors.Is(err, pebble.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		value = slices.Clone(stored)
		return closer.Close()
	})
	if err != nil {
		return nil, err
	}
	return value, nil
}

func (d *database) Set(key, value []byte, options *pebble.WriteOptions) error {
	return d.runOperation(func() error { return d.pebble.Set(key, value, options) })
}

// replaceValue writes nothing unless the key still has oldValue. The caller excludes other writers of the key.
func (d *database) replaceValue(key, oldValue, newValue []byte) error {
	return d.runOperation(func() error {
		stored, closer, err := d.pebble.Get(key)
		if errors.Is(err, pebble.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		isCurrent := bytes.Equal(stored, oldValue)
		if err := closer.Close(); err != nil || !isCurrent {
			return err
		}
		return d.pebble.Set(key, newValue, pebble.NoSync)
	})
}

// compactionStepBytes bounds the additional disk space of removeObsoleteValues.
const compactionStepBytes = 1 << 30

// removeObsoleteValues rewrites every table that holds a deleted or overwritten value, and ends the present log. The
// keys are hashes, so their copies in the manifest may stay.
func (d *database) removeObsoleteValues(ctx context.Context) error {
	return d.runOperation(func() error {
		if err := d.pebble.Flush(); err != nil {
			return err
		}
		start := []byte{0}
		if stepCount := min(256, int(d.pebble.Metrics().DiskSpaceUsage()/compactionStepBytes)); stepCount > 1 {
			for _, prefix := range slices.Sorted(slices.Values(recordPrefixes)) {
				for step := 1; step < stepCount; step++ {
					end := []byte{prefix, byte(256 * step / stepCount)}
					if err := d.pebble.Compact(ctx, start, end, false); err != nil {
						return err
					}
					start = end
				}
			}
		}
		return d.pebble.Compact(ctx, start, []byte{0xff}, false)
	})
}

func (d *database) Delete(key []byte, options *pebble.WriteOptions) error {
	return d.runOperation(func() error { return d.pebble.Delete(key, options) })
}

func (d *database) DeleteRange(start, end []byte, options *pebble.WriteOptions) error {
	return d.runOperation(func() error { return d.pebble.DeleteRange(start, end, options) })
}

func (d *database) Close() error { return d.runOperation(d.pebble.Close) }
