package store

import "golang.org/x/sys/unix"

func setDirectIO(descriptor uintptr, isEnabled bool) error {
	flags := 0
	if isEnabled {
		flags = unix.O_DIRECT
	}
	_, err := unix.FcntlInt(descriptor, unix.F_SETFL, flags)
	return err
}
