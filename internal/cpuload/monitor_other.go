//go:build !linux

package cpuload

import "errors"

// ReadTimes is implemented only on Linux.
func ReadTimes() (Times, error) { return Times{}, errors.ErrUnsupported }
