package state

import (
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A runtime's history may take shareFactor times the spare space of its file system. All replicas on that file system
// thus get the same limit without coordination, also those of other processes: only the largest histories are cut, and
// n of them leave 1/(1+n*shareFactor) of the space free. journal/retention.md compares the alternatives.
const (
	shareFactor = 8
	// History leaves a tenth of the disk, within these bounds, to the states, their syncs and the writes between two prunings.
	headroomDivisor  = 10
	minHeadroomBytes = 512 << 20
	maxHeadroomBytes = 4 << 30
	// minShareBytes keeps other files that fill the disk from costing all receipts, which would free little.
	minShareBytes = 256 << 20
)

// computeShareBytes returns the size at which a history, now of historyBytes, meets its limit. That counts the space
// which its own growth or pruning takes or frees.
func computeShareBytes(disk vfs.DiskUsage, historyBytes uint64) uint64 {
	usableBytes := disk.AvailBytes + historyBytes
	usableBytes -= min(usableBytes, max(disk.TotalBytes/headroomDivisor, minHeadroomBytes), maxHeadroomBytes)
	return max(minShareBytes, usableBytes/(shareFactor+1)*shareFactor)
}

// computeKeptBytes limits one cut to the excess over shareFactor times the spare space, divided by shareFactor+1. That
// is at most a ninth of the history, since the other replicas react to the same shortage at the same time.
func computeKeptBytes(historyBytes, shareBytes uint64) uint64 {
	return max(shareBytes, historyBytes/(shareFactor+1)*shareFactor)
}

func (s *Storage) measureShareBytes(historyBytes uint64) (uint64, error) {
	disk, err := s.Directory.FS.GetDiskUsage(s.Directory.Path)
	if errors.Is(err, vfs.ErrUnsupported) {
		return math.MaxUint64, nil
	}
	return computeShareBytes(disk, historyBytes), err
}

// measureKeptBytes returns the size to which the next pruning may cut the history.
func (s *Storage) measureKeptBytes() (uint64, error) {
	history, err := s.Log.MeasureHistory()
	if err != nil {
		return 0, err
	}
	shareBytes, err := s.measureShareBytes(history.SizeBytes)
	return computeKeptBytes(history.SizeBytes, shareBytes), err
}
