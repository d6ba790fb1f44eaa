package home

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/maren-ledger/maren/internal/config/configfile"
)

// roundsDirectoryName holds an empty file CHAIN_ID/RUNTIME/ROUND for the highest verified round.
// With the number in the name, concurrent commands need no lock and cannot lower it.
const roundsDirectoryName = "rounds-v1"

// GetHighestRound returns the highest round that RecordRound has stored, or 0.
func (h *Home) GetHighestRound(runtime string) uint64 {
	return findHighestRound(h.getRoundsPath(runtime))
}

// RecordRound stores a verified round, so that a later command accepts no older state.
func (h *Home) RecordRound(runtime string, round uint64) error {
	return writeHighestRound(h.getRoundsPath(runtime), round, nil)
}

func findHighestRound(path string) uint64 { return slices.Max(append(listRounds(path), 0)) }

// writeHighestRound deletes the lower rounds in the directory at path only once round is durable.
func writeHighestRound(path string, round uint64, content []byte) error {
	if round <= findHighestRound(path) {
		return nil
	}
	if err := configfile.CreateDirectory(path); err != nil {
		return err
	}
	if err := configfile.Write(filepath.Join(path, strconv.FormatUint(round, 10)), content, configfile.SecretMode); err != nil {
		return err
	}
	for _, stored := range listRounds(path) {
		if stored < round {
			_ = os.Remove(filepath.Join(path, strconv.FormatUint(stored, 10))) // Another command may have removed it.
		}
	}
	return nil
}

func (h *Home) getRoundsPath(runtime string) string {
	return filepath.Join(h.Path, roundsDirectoryName, h.Genesis.ChainId, runtime)
}

func listRounds(path string) (rounds []uint64) {
	entries, _ := os.ReadDir(path) // A missing directory holds no round.
	for _, entry := range entries {
		if round, err := strconv.ParseUint(entry.Name(), 10, 64); err == nil {
			rounds = append(rounds, round)
		}
	}
	return rounds
}
