package home

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/maren-ledger/maren/client"
)

// headersDirectoryName holds a file CHAIN_ID/RUNTIME/ROUND with the highest client.VerifiedRound as JSON.
const headersDirectoryName = "headers-v1"

// ListVerifiedRounds returns the highest round of each runtime that RecordVerifiedRound has stored.
func (h *Home) ListVerifiedRounds() (map[string]client.VerifiedRound, error) {
	rounds := map[string]client.VerifiedRound{}
	runtimes, _ := os.ReadDir(h.getHeadersPath()) // A missing directory holds no round.
	for _, runtime := range runtimes {
		round, err := readVerifiedRound(filepath.Join(h.getHeadersPath(), runtime.Name()))
		if err != nil {
			return nil, err
		}
		rounds[runtime.Name()] = round
	}
	return rounds, nil
}

func readVerifiedRound(directory string) (round client.VerifiedRound, err error) {
	for number := findHighestRound(directory); number > 0; {
		path := filepath.Join(directory, strconv.FormatUint(number, 10))
		content, err := os.ReadFile(path)
		if higher := findHighestRound(directory); errors.Is(err, fs.ErrNotExist) && higher > number {
			// Another command has replaced the file.
			number = higher
			continue
		}
		if err == nil {
			err = json.Unmarshal(content, &round)
		}
		if err != nil {
			return round, fmt.Errorf("read verified round %s: %w", path, err)
		}
		break
	}
	return round, nil
}

// RecordVerifiedRound stores a round, so that a later command refuses a chain without it.
func (h *Home) RecordVerifiedRound(runtime string, round client.VerifiedRound) error {
	content, err := json.Marshal(round)
	if err != nil {
		return err
	}
	return writeHighestRound(filepath.Join(h.getHeadersPath(), runtime), round.Round, content)
}

func (h *Home) getHeadersPath() string {
	return filepath.Join(h.Path, headersDirectoryName, h.Genesis.ChainId)
}
