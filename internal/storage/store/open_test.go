package store

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/protocol"
)

func TestMissingFileOfAStateIsDamage(t *testing.T) {
	disk := vfs.NewMem()
	versions := writeRandomVersions(t, disk, rand.NewChaCha8([32]byte{1}))
	names, err := disk.List("state")
	require.NoError(t, err)
	for _, name := range names {
		damaged := vfs.NewMem()
		_, err := vfs.Clone(disk, damaged, "state", "state")
		require.NoError(t, err)
		require.NoError(t, damaged.Remove("state/"+name))
		err = readAllRows(t, damaged, versions)
		holdsData := isFormat2File(name)
		if err != nil || holdsData {
			require.True(t, IsCorrupt(err), "file=%s: %v", name, err)
		}
	}
}

func TestLockedOrUnreadableStateIsNotDamage(t *testing.T) {
	disk := vfs.NewMem()
	s, err := Open("state", protocol.NewChain("test"), Options{FS: disk})
	require.NoError(t, err)
	_, err = Open("state", protocol.NewChain("test"), Options{FS: disk})
	require.Error(t, err)
	require.False(t, IsCorrupt(err), "%v", err)
	require.NoError(t, s.Close())

	_, err = Open("state", protocol.NewChain("test"), Options{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen && strings.Contains(operation.Path, headName) {
			return syscall.EMFILE
		}
		return nil
	}))})
	require.ErrorIs(t, err, syscall.EMFILE)
	require.False(t, IsCorrupt(err), "%v", err)
}

// The replacement is long enough, so only the checksums of the records can show it.
func TestSwappedOrForeignSegmentIsDamage(t *testing.T) {
	disk, foreign := vfs.NewMem(), vfs.NewMem()
	versions := writeRandomVersions(t, disk, rand.NewChaCha8([32]byte{1}))
	writeRandomVersions(t, foreign, rand.NewChaCha8([32]byte{2}))
	stored, err := readHead(disk, "state")
	require.NoError(t, err)
	set, damageCount := segmentSet{fs: disk, directory: "state"}, 0
	for _, source := range []vfs.FS{disk, foreign} {
		sourceHead, err := readHead(source, "state")
		require.NoError(t, err)
		for index, segment := range stored.Segments {
			damaged := vfs.NewMem()
			_, err := vfs.Clone(disk, damaged, "state", "state")
			require.NoError(t, err)
			path, other := set.getPath(segment.Number), sourceHead.Segments[(index+1)%len(sourceHead.Segments)]
			require.NoError(t, vfs.CopyAcrossFS(source, set.getPath(other.Number), damaged, path))
			file, err := damaged.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{0}, int64(segment.SizeBytes))
			require.NoError(t, errors.Join(err, file.Close()))
			// A segment without live records is never read.
			if err := readAllRows(t, damaged, versions); err != nil {
				require.True(t, IsCorrupt(err), "file=%s: %v", path, err)
				damageCount++
			}
		}
	}
	require.Greater(t, damageCount, len(stored.Segments))
}

// Both heads have a valid checksum. A node would replace a state that counts as damaged.
func TestOpenRejectsAnAlteredHeadAndChangesNoFile(t *testing.T) {
	for expectedError, alter := range map[string]func(*head){
		"format_version=3":   func(altered *head) { altered.FormatVersion++ },
		"malformed top page": func(altered *head) { altered.Top = altered.Top[:len(altered.Top)-1] },
	} {
		disk := vfs.NewMem()
		writeRandomVersions(t, disk, rand.NewChaCha8([32]byte{1}))
		stored, err := readHead(disk, "state")
		require.NoError(t, err)
		alter(&stored)
		content, err := json.Marshal(stored)
		require.NoError(t, err)
		file, err := disk.Create("state/"+headName, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(append(binary.LittleEndian.AppendUint32(nil, computeChecksum(content)), content...))
		require.NoError(t, errors.Join(err, file.Close()))
		files := disk.String()

		_, err = Open("state", protocol.NewChain("test"), Options{FS: disk})
		require.ErrorContains(t, err, expectedError)
		require.Equal(t, stored.FormatVersion == formatVersion, IsCorrupt(err))
		require.Equal(t, files, disk.String())
	}
}
