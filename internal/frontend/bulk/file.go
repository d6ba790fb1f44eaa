package bulk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"syscall"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/maren-ledger/maren/internal/frontend/idempotency"
	"github.com/maren-ledger/maren/internal/jsonl"
	"github.com/maren-ledger/maren/protocol"
)

// MaxCalls bounds the lines of a file. Counting equal lines takes about 70 bytes for each.
const MaxCalls = 10_000_000

// callFile is a file of calls.
type callFile struct {
	path string
	// runtime applies to the lines that name none.
	runtime string
	secret  protocol.AccountSecret
}

type entry struct {
	line    int
	request idempotency.Request
	// occurrence is the number of earlier lines with the same call and idempotency_key.
	occurrence uint32
}

func (e entry) hasKey() bool { return e.request.Call.IdempotencyKey != "" }

// buildRequest gives a line without an idempotency_key the key that it has in a run.
func (e entry) buildRequest(runID string) idempotency.Request {
	if e.hasKey() {
		return e.request
	}
	return e.request.WithDerivedKey(fmt.Sprintf("%s%s%d", runID, e.request.CallHash[:], e.occurrence))
}

// fileVersion changes whenever a file is written or replaced, also with the same content.
type fileVersion struct {
	Inode              uint64 `json:"inode"`
	SizeBytes          int64  `json:"size_bytes"`
	ModificationUnixNs int64  `json:"modification_unix_ns"`
}

func (f callFile) readVersion() (fileVersion, error) {
	info, err := os.Stat(f.path)
	if err != nil {
		return fileVersion{}, err
	}
	if !info.Mode().IsRegular() {
		return fileVersion{}, fmt.Errorf("%s is not a regular file, and so cannot be read again", f.path)
	}
	return fileVersion{Inode: info.Sys().(*syscall.Stat_t).Ino, SizeBytes: info.Size(), ModificationUnixNs: info.ModTime().UnixNano()}, nil
}

// fileSummary is the result of checking every line.
type fileSummary struct {
	version fileVersion
	fingerprint
	// allSamples holds the result of computeSample for each call, ascending.
	allSamples []uint64
	// sequences covers the calls without an idempotency_key.
	sequences sequenceHasher
	// keylessCount is the number of calls without an idempotency_key.
	callCount, keylessCount int
}

// checkLines reads the whole file, so that a bad one is refused before any of it is submitted.
func (f callFile) checkLines(overlaps *overlapFinder, checkRuntime func(runtime string) error) (summary fileSummary, err error) {
	if summary.version, err = f.readVersion(); err != nil {
		return summary, err
	}
	checked := map[string]bool{}
	for e, err := range f.readEntries() {
		if err != nil {
			return summary, err
		}
		if runtime := e.request.Call.Runtime; !checked[runtime] {
			if err := checkRuntime(runtime); err != nil {
				return summary, &jsonl.LineError{Path: f.path, Number: e.line, Cause: err}
			}
			checked[runtime] = true
		}
		if summary.callCount == MaxCalls {
			return summary, fmt.Errorf("%s has more than max_calls=%d lines", f.path, MaxCalls)
		}
		summary.callCount++
		if !e.hasKey() {
			summary.keylessCount++
			summary.sequences.addCall(e.request.CallHash)
		}
		summary.addCall(e.request.CallHash)
		overlaps.addCall(e.request.CallHash)
		summary.allSamples = append(summary.allSamples, computeSample(e.request.CallHash))
	}
	slices.Sort(summary.allSamples)
	return summary, nil
}

func (f callFile) readEntries() iter.Seq2[entry, error] {
	return func(yield func(entry, error) bool) {
		source, err := os.Open(f.path)
		if err != nil {
			yield(entry{}, err)
			return
		}
		defer func() { _ = source.Close() }()
		occurrences := map[protocol.Hash]uint32{}
		for parsed, err := range jsonl.ParseLines(jsonl.NewScanner(f.path, source), f.parseLine) {
			parsed.occurrence = occurrences[parsed.request.CallHash]
			occurrences[parsed.request.CallHash]++
			if !yield(parsed, err) {
				return
			}
		}
	}
}

func (f callFile) parseLine(line jsonl.Line) (entry, error) {
	type lineFields struct {
		idempotency.CallFields
		Runtime        string `json:"runtime"`
		IdempotencyKey string `json:"idempotency_key"`
	}
	var fields lineFields
	if err := idempotency.DecodeObject(line.Text, &fields); err != nil {
		return entry{}, describeDecodeError(line.Text, err)
	}
	runtime := cmp.Or(fields.Runtime, f.runtime)
	if runtime == "" {
		return entry{}, errors.New(`the line has no "runtime", and --runtime is not set`)
	}
	call, err := fields.BuildCall(runtime)
	if err != nil {
		return entry{}, err
	}
	call.IdempotencyKey = fields.IdempotencyKey
	request, err := idempotency.NewRequest(f.secret, call)
	return entry{line: line.Number, request: request}, err
}

// describeDecodeError names the expected format if a line is not a JSON object.
func describeDecodeError(text []byte, err error) error {
	const expected = `expected JSON Lines, with one object such as {"method": "put", "args": {}} on each line`
	text = bytes.TrimSpace(text)
	_, isSyntactic := errors.AsType[*jsontext.SyntacticError](err)
	switch {
	case text[0] == '[':
		return fmt.Errorf(`found a JSON array, %s; "jq -c '.[]'" converts it`, expected)
	case text[0] != '{' && bytes.ContainsAny(text, ",;\t"):
		return fmt.Errorf("found text that looks like CSV, %s", expected)
	case text[0] != '{' || isSyntactic:
		return fmt.Errorf("%s: %w", expected, err)
	}
	return err
}
