//go:build !linux

package store

import "errors"

func setDirectIO(uintptr, bool) error { return errors.ErrUnsupported }
