package bulk

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"os"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/frontend/idempotency"
	"github.com/maren-ledger/maren/internal/jsonl"
)

// MaxCalls bounds the lines of a file. Counting equal lines takes about 60 bytes for each.
const MaxCalls = 10_000_000

// File is a file of calls.
type File struct {
	Path string
	// Runtime applies to the lines that name none.
	Runtime string
}

type entry struct {
	line     int
	key      string
	call     client.Call
	callHash [sha256.Size]byte
}

// CountCalls checks every line, so that a bad file is refused before any of it is submitted.
func (f File) CountCalls(checkRuntime func(runtime string) error) (count int, err error) {
	if info, err := os.Stat(f.Path); err == nil && !info.Mode().IsRegular() {
		return 0, fmt.Errorf("%s is not a regular file, and so cannot be read again", f.Path)
	}
	checked := map[string]bool{}
	for e, err := range f.readEntries() {
		if err != nil {
			return 0, err
		}
		if !checked[e.call.Runtime] {
			if err := checkRuntime(e.call.Runtime); err != nil {
				return 0, &jsonl.LineError{Path: f.Path, Number: e.line, Cause: err}
			}
			checked[e.call.Runtime] = true
		}
		if count++; count > MaxCalls {
			return 0, fmt.Errorf("%s has more than max_calls=%d lines", f.Path, MaxCalls)
		}
	}
	return count, nil
}

func (f File) readEntries() iter.Seq2[entry, error] {
	return func(yield func(entry, error) bool) {
		source, err := os.Open(f.Path)
		if err != nil {
			yield(entry{}, err)
			return
		}
		defer func() { _ = source.Close() }()
		occurrences := map[[sha256.Size]byte]uint32{}
		for parsed, err := range jsonl.ParseLines(jsonl.NewScanner(f.Path, source), f.parseLine) {
			if parsed.key == "" {
				// The zero byte keeps these keys apart from those that people choose.
				parsed.key = fmt.Sprintf("\x00%s%d", parsed.callHash[:], occurrences[parsed.callHash])
				occurrences[parsed.callHash]++
			}
			if !yield(parsed, err) {
				return
			}
		}
	}
}

func (f File) parseLine(line jsonl.Line) (entry, error) {
	type lineFields struct {
		idempotency.CallFields
		Runtime        string `json:"runtime"`
		IdempotencyKey string `json:"idempotency_key"`
	}
	var fields lineFields
	if err := idempotency.DecodeObject(line.Text, &fields); err != nil {
		return entry{}, err
	}
	runtime := cmp.Or(fields.Runtime, f.Runtime)
	if runtime == "" {
		return entry{}, errors.New(`the line has no "runtime", and --runtime is not set`)
	}
	call, err := fields.BuildCall(runtime)
	return entry{line: line.Number, key: fields.IdempotencyKey, call: call, callHash: idempotency.HashCall(call)}, err
}
