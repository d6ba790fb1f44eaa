package configfile

import (
	"os"
	"path/filepath"
	"strings"
)

// ResolveLinks resolves the links in the part of an absolute path that exists.
func ResolveLinks(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	if parent, name := filepath.Split(strings.TrimRight(path, "/")); parent != "" {
		return filepath.Join(ResolveLinks(parent), name)
	}
	return path
}

// GetAbsolutePath is filepath.Abs, except that it resolves the links before a "..". filepath.Abs removes
// both, and so names another file than the one that the kernel opens.
func GetAbsolutePath(path string) (string, error) {
	if !filepath.IsAbs(path) {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		path = workingDirectory + "/" + path
	}
	if index := strings.LastIndex(path+"/", "/../"); index >= 0 {
		end := index + len("/..")
		return filepath.Join(ResolveLinks(path[:end]), path[end:]), nil
	}
	return filepath.Clean(path), nil
}
