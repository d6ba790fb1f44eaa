package nodedir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

// CheckOwner refuses a command whose files the node could not read, because it runs as another user.
// The node's user owns its lock file, or the directory if the node has never started.
func CheckOwner(path string) error {
	info, err := os.Stat(GetLockPath(path))
	if errors.Is(err, fs.ErrNotExist) {
		info, err = os.Stat(path)
	}
	if err != nil {
		return err
	}
	if ownerID := int(info.Sys().(*syscall.Stat_t).Uid); ownerID != os.Geteuid() {
		return fmt.Errorf("the node in %s belongs to uid=%d, which could not read the files of uid=%d: run this command with \"sudo -u '#%d'\"",
			path, ownerID, os.Geteuid(), ownerID)
	}
	return nil
}
