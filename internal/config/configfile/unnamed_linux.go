package configfile

import (
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// createUnnamedFile returns a file that vanishes with the process, or nil if the system cannot create and link one.
func createUnnamedFile(directory string, mode fs.FileMode) *os.File {
	file, err := os.OpenFile(directory, os.O_WRONLY|unix.O_TMPFILE, mode)
	if err != nil {
		return nil
	}
	if _, err := os.Stat(formatDescriptorPath(file)); err != nil {
		_ = file.Close()
		return nil
	}
	return file
}

func formatDescriptorPath(file *os.File) string { return fmt.Sprint("/proc/self/fd/", file.Fd()) }

func linkUnnamedFile(file *os.File, path string) error {
	if err := unix.Linkat(unix.AT_FDCWD, formatDescriptorPath(file), unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW); err != nil {
		return &fs.PathError{Op: "link", Path: path, Err: err}
	}
	return nil
}
