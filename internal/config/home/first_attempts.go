package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// firstAttemptsDirectoryName holds an empty file SHARD/KEY_HASH.UNIX_MS for each idempotency key. With
	// the time in the name, concurrent commands need no lock and cannot raise it.
	firstAttemptsDirectoryName = "first-attempts-v1"
	// FirstAttemptRetention is the least time for which a home remembers the first use of a key.
	FirstAttemptRetention = 7 * 24 * time.Hour
)

// RecordFirstAttempt returns the earliest time recorded for a key, and durably records localTime if
// there is no earlier one. It deletes records that are older than FirstAttemptRetention by both times.
func (h *Home) RecordFirstAttempt(keyHash protocol.Hash, localTime, blockTime time.Time) (time.Time, error) {
	shard := filepath.Join(h.Path, firstAttemptsDirectoryName, keyHash.String()[:2])
	files, err := os.ReadDir(shard)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return time.Time{}, err
	}
	limitUnixMs := min(localTime.UnixMilli(), blockTime.UnixMilli()) - FirstAttemptRetention.Milliseconds()
	// A verified block precedes the attempt, so its time corrects a local clock that is behind.
	attemptUnixMs := max(localTime.UnixMilli(), blockTime.UnixMilli())
	// The files are sorted by name, so a key's earliest time comes first.
	for _, file := range files {
		hashText, timeText, _ := strings.Cut(file.Name(), ".")
		unixMs, err := strconv.ParseInt(timeText, 10, 64)
		switch {
		case err != nil:
		case hashText == keyHash.String() && unixMs <= attemptUnixMs:
			return time.UnixMilli(unixMs), nil
		case unixMs < limitUnixMs:
			_ = os.Remove(filepath.Join(shard, file.Name())) // Another command may have removed it.
		}
	}
	if err := configfile.CreateDirectory(shard); err != nil {
		return time.Time{}, err
	}
	path := filepath.Join(shard, fmt.Sprintf("%s.%d", keyHash, attemptUnixMs))
	return time.UnixMilli(attemptUnixMs), configfile.Write(path, nil, configfile.SecretMode)
}
