// Package powerloss discards what a process has written to the real disk through a vfs.FS, but not synced.
package powerloss

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Disk is a vfs.FS that records the durable state of the files and directory entries that it changes. It takes
// changes that bypass it, and the removal of a directory, as durable. It panics if it cannot keep that record.
type Disk struct {
	vfs.FS
	// beforeSync may call CutPower.
	beforeSync func()

	// mutex is held during each change.
	mutex       sync.Mutex
	inodes      []*inode
	directories []*directory
}

// inode keeps a handle, which follows renames.
type inode struct {
	handle         *os.File
	info           fs.FileInfo
	durableContent []byte
}

type directory struct {
	root *os.Root
	info fs.FileInfo
	// durableEntries has the names that have changed since the last sync. The value is nil for a new name.
	durableEntries map[string]*inode
}

// NewDisk wraps the operating system's base.
func NewDisk(base vfs.FS, beforeSync func()) *Disk { return &Disk{FS: base, beforeSync: beforeSync} }

func requireValue[Value any](value Value, err error) Value {
	requireSuccess(err)
	return value
}

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

// CutPower restores the durable state, and blocks all further changes. The process must then exit.
func (d *Disk) CutPower() {
	d.mutex.Lock()
	for _, file := range d.inodes {
		requireSuccess(file.handle.Truncate(0))
		requireValue(file.handle.WriteAt(file.durableContent, 0))
	}
	for _, changed := range d.directories {
		for name, file := range changed.durableEntries {
			requireSuccess(changed.root.RemoveAll(name))
			if file == nil {
				continue
			}
			if err := changed.root.WriteFile(name, file.durableContent, file.info.Mode()); !errors.Is(err, fs.ErrNotExist) {
				requireSuccess(err)
			}
		}
	}
}

func (i *inode) recordContent() {
	i.durableContent = make([]byte, requireValue(i.handle.Stat()).Size())
	requireValue(io.ReadFull(io.NewSectionReader(i.handle, 0, int64(len(i.durableContent))), i.durableContent))
}

// trackInode returns nil unless path is a regular file.
func (d *Disk) trackInode(path string) *inode {
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		return nil
	}
	if index := slices.IndexFunc(d.inodes, func(known *inode) bool { return os.SameFile(known.info, info) }); index >= 0 {
		return d.inodes[index]
	}
	added := &inode{handle: requireValue(os.OpenFile(path, os.O_RDWR, 0)), info: info}
	added.recordContent()
	d.inodes = append(d.inodes, added)
	return added
}

// trackDirectory returns nil if path does not exist.
func (d *Disk) trackDirectory(path string) *directory {
	info, err := os.Stat(path)
	if err != nil {
		return nil
	}
	if index := slices.IndexFunc(d.directories, func(known *directory) bool { return os.SameFile(known.info, info) }); index >= 0 {
		return d.directories[index]
	}
	added := &directory{root: requireValue(os.OpenRoot(path)), info: info, durableEntries: map[string]*inode{}}
	d.directories = append(d.directories, added)
	return added
}

// changeEntries calls change, which may create, replace or remove the entries at paths.
func (d *Disk) changeEntries(change func() error, paths ...string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, path := range paths {
		parent, name := d.trackDirectory(filepath.Dir(path)), filepath.Base(path)
		if info, err := os.Stat(path); parent == nil || err == nil && info.IsDir() {
			continue
		}
		if _, isChanged := parent.durableEntries[name]; !isChanged {
			parent.durableEntries[name] = d.trackInode(path)
		}
	}
	return change()
}

// openFile wraps the result of open, which is the file at the last of paths.
func (d *Disk) openFile(open func() (vfs.File, error), paths ...string) (opened vfs.File, err error) {
	err = d.changeEntries(func() error {
		file, err := open()
		if err == nil {
			opened = &trackedFile{File: file, disk: d, recordSync: d.trackInode(paths[len(paths)-1]).recordContent}
		}
		return err
	}, paths...)
	return opened, err
}

// Create implements vfs.FS.
func (d *Disk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.openFile(func() (vfs.File, error) { return d.FS.Create(path, category) }, path)
}

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.openFile(func() (vfs.File, error) { return d.FS.OpenReadWrite(path, category, options...) }, path)
}

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.openFile(func() (vfs.File, error) { return d.FS.ReuseForWrite(oldPath, newPath, category) }, oldPath, newPath)
}

// Link implements vfs.FS.
func (d *Disk) Link(oldPath, newPath string) error {
	return d.changeEntries(func() error { return d.FS.Link(oldPath, newPath) }, newPath)
}

// Rename implements vfs.FS.
func (d *Disk) Rename(oldPath, newPath string) error {
	return d.changeEntries(func() error { return d.FS.Rename(oldPath, newPath) }, oldPath, newPath)
}

// Remove implements vfs.FS.
func (d *Disk) Remove(path string) error {
	return d.changeEntries(func() error { return d.FS.Remove(path) }, path)
}

// MkdirAll implements vfs.FS.
func (d *Disk) MkdirAll(path string, mode os.FileMode) error {
	return d.changeEntries(func() error { return d.FS.MkdirAll(path, mode) }, path)
}

// OpenDir implements vfs.FS.
func (d *Disk) OpenDir(path string) (vfs.File, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	file, err := d.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	tracked := d.trackDirectory(path)
	return &trackedFile{File: file, disk: d, recordSync: func() { clear(tracked.durableEntries) }}, nil
}

// trackedFile is a directory, or a file that is open for writing.
type trackedFile struct {
	vfs.File
	disk       *Disk
	recordSync func()
}

func (f *trackedFile) Write(content []byte) (int, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	return f.File.Write(content)
}

func (f *trackedFile) WriteAt(content []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	return f.File.WriteAt(content, offset)
}

// Sync makes no system call, since the machine keeps running.
func (f *trackedFile) Sync() error {
	f.disk.beforeSync()
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	f.recordSync()
	return nil
}

func (f *trackedFile) SyncData() error { return f.Sync() }

// SyncTo guarantees nothing, as on Linux.
func (f *trackedFile) SyncTo(int64) (fullSync bool, _ error) { return false, nil }
