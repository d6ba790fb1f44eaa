package wasm

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/maren-ledger/maren/internal/execution/wasm/instrument"
)

const (
	// maxCopiedChunks bounds a reset by copying. A larger one remaps the memory, which also returns
	// its pages to the operating system.
	maxCopiedChunks = 2048
	// remapFuel charges the round for the page faults, which few instructions can cause.
	remapFuel = 20_000_000
)

// memory is an instance's real memory: the dirty map, then the guest's. Its address and size never
// change. It implements experimental.LinearMemory.
type memory []byte

func mapMemory() (memory, error) {
	return unix.Mmap(-1, 0, instrument.MemoryBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
}

func (m memory) Reallocate(size uint64) []byte { return m[:size] }

// Free cannot fail on a whole mapping.
func (m memory) Free() { _ = unix.Munmap(m) }

// markDirty records a write by the host to the guest's addresses [address, address+size).
func (m memory) markDirty(address, size int) {
	for chunk := address / instrument.ChunkBytes; chunk*instrument.ChunkBytes < address+size; chunk++ {
		m[chunk] = 1
	}
}

// snapshot is the state after initialization.
type snapshot struct {
	// file is unlinked and sparse. Instances map it copy-on-write, and contents maps it read-only.
	file     *os.File
	contents []byte
	globals  []uint64
}

func takeSnapshot(instance *Instance, directory string) (*snapshot, error) {
	file, err := os.CreateTemp(directory, "snapshot")
	if err != nil {
		return nil, err
	}
	s := &snapshot{file: file}
	for _, global := range instance.stateGlobals {
		s.globals = append(s.globals, global.Get())
	}
	// Data segments lie below the visible size, and all later writes are marked.
	usedChunks := bytes.LastIndexByte(instance.memory[:instrument.ChunkCount], 1) + 2
	usedBytes := max(int(instance.pages.Get())*instrument.PageBytes, usedChunks*instrument.ChunkBytes)
	used := instance.memory[instrument.GuestBase:min(instrument.GuestBase+usedBytes, instrument.MemoryBytes)]
	if err := s.storeMemory(used); err != nil {
		closeErr := file.Close()
		return nil, fmt.Errorf("store memory snapshot: %w", errors.Join(err, closeErr))
	}
	return s, nil
}

func (s *snapshot) storeMemory(used []byte) (err error) {
	if err := os.Remove(s.file.Name()); err != nil {
		return err
	}
	if err := s.file.Truncate(instrument.MemoryBytes); err != nil {
		return err
	}
	if _, err := s.file.WriteAt(used, instrument.GuestBase); err != nil {
		return err
	}
	s.contents, err = unix.Mmap(int(s.file.Fd()), 0, instrument.MemoryBytes, unix.PROT_READ, unix.MAP_PRIVATE)
	return err
}

func (s *snapshot) restoreGlobals(instance *Instance) {
	for index, global := range instance.stateGlobals {
		global.Set(s.globals[index])
	}
}

// restoreMemory undoes every write since the snapshot and clears the dirty map.
func (s *snapshot) restoreMemory(m memory) (fuel int64, err error) {
	dirty := m[:instrument.ChunkCount]
	for next, copied := 0, 0; ; {
		skipped := bytes.IndexByte(dirty[next:], 1)
		if skipped < 0 {
			return 0, nil
		}
		first := next + skipped
		for next = first; next < len(dirty) && dirty[next] != 0; next++ {
			dirty[next] = 0
		}
		if copied += next - first; copied > maxCopiedChunks {
			return remapFuel, s.remapMemory(m)
		}
		start := instrument.GuestBase + first*instrument.ChunkBytes
		end := min(instrument.GuestBase+next*instrument.ChunkBytes+instrument.ChunkOverlapBytes, len(m))
		copy(m[start:end], s.contents[start:end])
	}
}

func (s *snapshot) remapMemory(m memory) error {
	_, err := unix.MmapPtr(int(s.file.Fd()), 0, unsafe.Pointer(&m[0]), uintptr(len(m)), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_FIXED)
	return os.NewSyscallError("mmap", err)
}
