package cli

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/maren-ledger/maren/internal/config/configfile"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// maxLinkCount is the number of links that Linux follows in one path.
const maxLinkCount = 40

// writeReceipt replaces a regular file atomically and durably, so that a failure leaves an earlier receipt whole.
// Whatever cannot be replaced is written in place.
func writeReceipt(receipt *pb.Receipt, receiptPath string) error {
	encoded, err := protocol.EncodeJSON(receipt)
	if err != nil {
		return err
	}
	target := resolveLinks(receiptPath)
	if descriptor, isDescriptor := parseDescriptorPath(target); isDescriptor {
		return writeDescriptor(descriptor, receiptPath, encoded)
	}
	// A receipt holds the outcome and its events, which are application data.
	if info, err := os.Lstat(target); err != nil || info.Mode().IsRegular() {
		err := configfile.Write(target, encoded, configfile.SecretMode)
		// The file may be a mount point, or writable in a directory that is not.
		if !errors.Is(err, syscall.EBUSY) && !errors.Is(err, syscall.EROFS) && !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	return os.WriteFile(receiptPath, encoded, configfile.SecretMode)
}

// isStream reports whether path is a pipe or a device, which cannot be opened twice.
func isStream(path string) bool {
	info, err := os.Stat(path)
	return err == nil && !info.Mode().IsRegular() && !info.IsDir()
}

// resolveLinks returns the file that opening path would write or create. It stops at the link of a file descriptor,
// whose text need not be a path of the open file.
func resolveLinks(path string) string {
	for range maxLinkCount {
		// filepath.Dir would remove a ".." that follows a link.
		directory, name := filepath.Split(path)
		directory, err := filepath.EvalSymlinks(directory + ".")
		if err != nil {
			break
		}
		path = filepath.Join(directory, name)
		target, err := os.Readlink(path)
		if isProcessLink, _ := filepath.Match("/proc/*/fd", directory); err != nil || isProcessLink {
			break
		}
		if path = target; !filepath.IsAbs(target) {
			path = directory + string(filepath.Separator) + target
		}
	}
	return path
}

// parseDescriptorPath reports whether a result of resolveLinks names a file descriptor of this process.
func parseDescriptorPath(path string) (descriptor int, isDescriptor bool) {
	ownDirectory, directoryErr := filepath.EvalSymlinks("/dev/fd")
	descriptor, err := strconv.Atoi(filepath.Base(path))
	return descriptor, directoryErr == nil && err == nil && filepath.Dir(path) == ownDirectory
}

// writeDescriptor writes at the descriptor's offset, which keeps the earlier and the later output of a redirection.
func writeDescriptor(descriptor int, name string, content []byte) error {
	duplicate, err := syscall.Dup(descriptor)
	if err != nil {
		return &fs.PathError{Op: "open", Path: name, Err: err}
	}
	file := os.NewFile(uintptr(duplicate), name)
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

// checkWritable finds a wrong output path before an action that cannot be repeated. It changes no file.
func checkWritable(path string) error {
	if path == "" || isStream(path) {
		return nil
	}
	target := resolveLinks(path)
	if descriptor, isDescriptor := parseDescriptorPath(target); isDescriptor {
		return writeDescriptor(descriptor, path, nil)
	}
	_, statErr := os.Lstat(target)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, configfile.SecretMode)
	if err != nil {
		return err
	}
	if errors.Is(statErr, fs.ErrNotExist) {
		err = os.Remove(target)
	}
	return errors.Join(err, file.Close())
}
