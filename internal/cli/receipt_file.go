package cli

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/protocol"
)

// writeReceipt replaces a regular file atomically and durably, so that a failure leaves an earlier receipt whole.
func writeReceipt(result *client.Result, receiptPath string) error {
	encoded, err := protocol.EncodeJSON(result.Receipt)
	if err != nil {
		return err
	}
	// A receipt holds the outcome and its events, which are application data.
	if isStream(receiptPath) {
		return os.WriteFile(receiptPath, encoded, configfile.SecretMode)
	}
	return configfile.Write(resolveLinks(receiptPath), encoded, configfile.SecretMode)
}

// isStream reports whether path is a pipe or a device, which can be neither replaced nor opened twice.
func isStream(path string) bool {
	info, err := os.Stat(path)
	return err == nil && !info.Mode().IsRegular() && !info.IsDir()
}

// resolveLinks returns path unchanged if it leads to no file.
func resolveLinks(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		return target
	}
	return path
}

// checkWritable finds a wrong output path before an action that cannot be repeated. It changes no file.
func checkWritable(path string) error {
	if path == "" || isStream(path) {
		return nil
	}
	_, statErr := os.Lstat(path)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, configfile.SecretMode)
	if err != nil {
		return err
	}
	if errors.Is(statErr, fs.ErrNotExist) {
		return errors.Join(os.Remove(path), file.Close())
	}
	if err := file.Close(); err != nil {
		return err
	}
	// Replacing an existing file takes a new one in its directory.
	sibling, err := os.CreateTemp(filepath.Dir(resolveLinks(path)), "*"+configfile.TemporarySuffix)
	if err != nil {
		return err
	}
	return errors.Join(os.Remove(sibling.Name()), sibling.Close())
}
