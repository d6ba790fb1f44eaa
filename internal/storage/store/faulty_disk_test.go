package store_test

import (
	"errors"
	"io"
	"math/rand/v2"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/store"
)

var errPowerLoss = errors.New("injected power loss")

// faultyDisk is a file system in memory that can lose its power after a number of changes.
type faultyDisk struct {
	*vfs.MemFS

	mutex sync.Mutex
	// remainingCount is negative unless a failure is planned.
	remainingCount int
	isFailed       bool
	// tornOffsets holds for each file with unsynced writes the start of the first block that they touch.
	tornOffsets map[string]int
}

func newFaultyDisk() *faultyDisk { return wrapMemoryDisk(vfs.NewCrashableMem()) }

func wrapMemoryDisk(base *vfs.MemFS) *faultyDisk {
	return &faultyDisk{MemFS: base, remainingCount: -1, tornOffsets: map[string]int{}}
}

func (d *faultyDisk) failAfter(operationCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.remainingCount = operationCount
}

func (d *faultyDisk) hasFailed() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.isFailed
}

func (d *faultyDisk) performChange(change func() error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isFailed = d.isFailed || d.remainingCount == 0; d.isFailed {
		return errPowerLoss
	}
	d.remainingCount--
	return change()
}

// cloneAfterPowerLoss keeps a random part of the unsynced changes, and fills a random part of the sectors in the
// blocks that they touched with garbage, even sectors that were synced before.
func (d *faultyDisk) cloneAfterPowerLoss(t require.TestingT, seed uint64) *faultyDisk {
	const sectorBytes = 512
	d.mutex.Lock()
	defer d.mutex.Unlock()
	random := rand.New(rand.NewPCG(seed, 0))
	clone := d.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
	for path, offset := range d.tornOffsets {
		if _, err := clone.Stat(path); err != nil {
			continue
		}
		content := readFile(t, clone, path)
		for sector := offset; sector < len(content); sector += sectorBytes {
			for index, isTorn := sector, seed>>(sector/sectorBytes%64)&1 == 0; isTorn && index < min(sector+sectorBytes, len(content)); index++ {
				content[index] ^= 0x5a
			}
		}
		writeFile(t, clone, path, content)
	}
	return wrapMemoryDisk(clone)
}

func readFile(t require.TestingT, fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	return content
}

func writeFile(t require.TestingT, fs vfs.FS, path string, content []byte) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(content)
	require.NoError(t, errors.Join(err, file.Sync(), file.Close(), store.SyncDirectory(fs, fs.PathDir(path))))
}

func (d *faultyDisk) Create(path string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	err = d.performChange(func() error {
		file, err = d.MemFS.Create(path, category)
		return err
	})
	return &faultyFile{File: file, disk: d, path: path}, err
}

func (d *faultyDisk) OpenDir(path string) (vfs.File, error) {
	file, err := d.MemFS.OpenDir(path)
	return &faultyFile{File: file, disk: d, path: path}, err
}

func (d *faultyDisk) Remove(path string) error {
	return d.performChange(func() error { return d.MemFS.Remove(path) })
}

func (d *faultyDisk) RemoveAll(path string) error {
	return d.performChange(func() error { return d.MemFS.RemoveAll(path) })
}

func (d *faultyDisk) Rename(oldPath, newPath string) error {
	return d.performChange(func() error {
		if offset, isUnsynced := d.tornOffsets[oldPath]; isUnsynced {
			d.tornOffsets[newPath] = offset
		}
		return d.MemFS.Rename(oldPath, newPath)
	})
}

type faultyFile struct {
	vfs.File
	disk      *faultyDisk
	path      string
	sizeBytes int
}

func (f *faultyFile) Write(data []byte) (count int, err error) {
	err = f.disk.performChange(func() error {
		if _, isUnsynced := f.disk.tornOffsets[f.path]; !isUnsynced {
			f.disk.tornOffsets[f.path] = f.sizeBytes / store.DiskBlockBytes * store.DiskBlockBytes
		}
		count, err = f.File.Write(data)
		f.sizeBytes += count
		return err
	})
	return count, err
}

func (f *faultyFile) Sync() error {
	return f.disk.performChange(func() error {
		delete(f.disk.tornOffsets, f.path)
		return f.File.Sync()
	})
}

func (f *faultyFile) SyncData() error { return f.Sync() }
