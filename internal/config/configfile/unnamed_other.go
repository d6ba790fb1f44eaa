//go:build !linux

package configfile

import (
	"errors"
	"io/fs"
	"os"
)

func createUnnamedFile(string, fs.FileMode) *os.File { return nil }

func linkUnnamedFile(*os.File, string) error { return errors.ErrUnsupported }
