package storetest

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Disk is an in-memory file system that can lose power while Pebble works on another goroutine. MemFS alone
// cannot: its Link and ReuseForWrite take a read lock twice, and deadlock with a concurrent CrashClone.
type Disk struct {
	*vfs.MemFS
	mutex sync.Mutex
}

// NewDisk returns an empty Disk.
func NewDisk() *Disk { return &Disk{MemFS: vfs.NewCrashableMem()} }

// Link implements vfs.FS.
func (d *Disk) Link(oldName, newName string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.MemFS.Link(oldName, newName)
}

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.MemFS.ReuseForWrite(oldName, newName, category)
}

// CrashClone returns the contents that a power loss could leave.
func (d *Disk) CrashClone(config vfs.CrashCloneCfg) *vfs.MemFS {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.MemFS.CrashClone(config)
}
