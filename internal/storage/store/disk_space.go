package store

import (
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A sync, a backfill and a migration leave a twentieth of the disk, and at most MaxReservedDiskBytes, to the running replicas.
const (
	reservedDiskDivisor  = 20
	MaxReservedDiskBytes = 2 << 30
)

// ErrLowDiskSpace reports that a copy must not continue until more space is free.
var ErrLowDiskSpace = errors.New("too little free disk space")

// CheckDiskReserve returns ErrLowDiskSpace if less than the reserve is free on the file system of path.
func CheckDiskReserve(fs vfs.FS, path string) error { return CheckFreeSpace(fs, path, math.MaxUint64) }

// CheckFreeSpace requires the reserve, but at most maxRequiredBytes.
func CheckFreeSpace(fs vfs.FS, path string, maxRequiredBytes uint64) error {
	return checkSpaceToWrite(fs, path, 0, maxRequiredBytes)
}

// checkSpaceToWrite requires writtenBytes and the reserve, of that at most maxReservedBytes.
func checkSpaceToWrite(fs vfs.FS, path string, writtenBytes, maxReservedBytes uint64) error {
	disk, err := fs.GetDiskUsage(path)
	if errors.Is(err, vfs.ErrUnsupported) {
		return nil
	} else if err != nil {
		return err
	}
	requiredBytes := writtenBytes + min(disk.TotalBytes/reservedDiskDivisor, MaxReservedDiskBytes, maxReservedBytes)
	if disk.AvailBytes < requiredBytes {
		return fmt.Errorf("%w: available_bytes=%d is below required_bytes=%d", ErrLowDiskSpace, disk.AvailBytes, requiredBytes)
	}
	return nil
}
