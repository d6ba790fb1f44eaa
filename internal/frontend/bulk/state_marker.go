package bulk

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/maren-ledger/maren/internal/config/configfile"
)

// Deleting a state directory asks for a new run, and moving it does not. To tell them apart, the directory
// holds a marker file with a second hard link outside it. A rename keeps both links. A move to another file
// system or into an archive removes one, but reads the marker first, which changes its access time.
const (
	markerFileName     = "deletion-marker"
	markerLinkSuffix   = "." + markerFileName
	markerContent      = "maren submit uses this file to tell a deleted state directory from a moved one.\n"
	markerAccessUnixS  = 1_000_000_000
	linksDirectoryName = "markers"
)

// listMarkerLinks returns the possible paths of the second link. The last is for a home on another file system.
func (i fileIndex) listMarkerLinks(stateDirectory string) []string {
	return []string{
		filepath.Join(string(i), linksDirectoryName, fmt.Sprintf("%x", sha256.Sum256([]byte(stateDirectory)))),
		filepath.Join(filepath.Dir(stateDirectory), "."+filepath.Base(stateDirectory)+markerLinkSuffix),
	}
}

// linkMarker returns the marker's inode, or 0 if no second link is possible.
func (i fileIndex) linkMarker(stateDirectory string) (uint64, error) {
	path := filepath.Join(stateDirectory, markerFileName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if err := configfile.Write(path, []byte(markerContent), configfile.SecretMode); err != nil {
			return 0, err
		}
	}
	i.removeMarkerLinks(stateDirectory)
	for _, linkPath := range i.listMarkerLinks(stateDirectory) {
		var status unix.Stat_t
		if os.Link(path, linkPath) == nil && os.Chtimes(path, time.Unix(markerAccessUnixS, 0), time.Time{}) == nil && unix.Stat(path, &status) == nil {
			return status.Ino, nil
		}
	}
	return 0, nil
}

// removeMarkerLinks ignores errors, because a link that remains shows no deletion that has not happened.
func (i fileIndex) removeMarkerLinks(stateDirectory string) {
	for _, linkPath := range i.listMarkerLinks(stateDirectory) {
		_ = os.Remove(linkPath)
	}
}

// isStateDeleted reports whether the entry's marker has been deleted without having been copied.
func (i fileIndex) isStateDeleted(stored *indexEntry) bool {
	for _, linkPath := range i.listMarkerLinks(stored.StateDirectory) {
		var status unix.Stat_t
		if unix.Stat(linkPath, &status) == nil && status.Ino == stored.MarkerInode {
			return status.Nlink == 1 && status.Atim.Sec == markerAccessUnixS
		}
	}
	return false
}
