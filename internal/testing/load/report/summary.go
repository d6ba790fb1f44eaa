package report

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"os"

	"github.com/maren-ledger/maren/internal/testing/load/trace"
)

// summaryPrefix identifies the file format and its version.
const summaryPrefix = "maren summary 1\n"

// Summary is what remains of a shard's history once it is checked. Its size does not grow with the rate.
type Summary struct {
	Shard trace.Shard
	// Verdict is the conclusion of the history checker.
	Verdict string
	Report  *Report
}

// WriteSummary writes a file that ReadSummaries reads.
func WriteSummary(path string, summary Summary) error {
	encoded := bytes.NewBufferString(summaryPrefix)
	if err := gob.NewEncoder(encoded).Encode(summary); err != nil {
		return err
	}
	return os.WriteFile(path, encoded.Bytes(), 0o666)
}

// ReadSummaries requires exactly one summary of each shard, since a missing one could be the slowest.
func ReadSummaries(paths []string) ([]Summary, error) {
	summaries := make([]Summary, len(paths))
	pathsByShard := map[trace.Shard]string{}
	for index, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		encoded, found := bytes.CutPrefix(content, []byte(summaryPrefix))
		if !found {
			return nil, fmt.Errorf("%s is not a summary: it does not start with %q", path, summaryPrefix)
		}
		summary := Summary{Report: &Report{}}
		switch err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&summary); {
		case err != nil:
			return nil, fmt.Errorf("decode summary %s: %w", path, err)
		case max(1, summary.Shard.Count) != len(paths):
			return nil, fmt.Errorf("%s has shard=%s, but file_count=%d; pass one summary of each shard", path, summary.Shard, len(paths))
		case pathsByShard[summary.Shard] != "":
			return nil, fmt.Errorf("%s and %s both have shard=%s", pathsByShard[summary.Shard], path, summary.Shard)
		}
		summaries[index], pathsByShard[summary.Shard] = summary, path
	}
	return summaries, nil
}
