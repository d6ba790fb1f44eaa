package bulk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/maren-ledger/maren/internal/frontend/idempotency"
	"github.com/maren-ledger/maren/internal/jsonl"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// MaxCalls bounds the lines of a file. Counting equal lines takes about 70 bytes for each.
const MaxCalls = 10_000_000

// callFile is a file of calls.
type callFile struct {
	config Config
	source *checkedSource
	secret protocol.AccountSecret
}

type entry struct {
	line    int
	request idempotency.Request
	// occurrence is the number of earlier lines with the same call and idempotency_key.
	occurrence uint32
}

func (e entry) hasKey() bool { return e.request.Call.IdempotencyKey != "" }

// isAmong reports whether ascending line hashes include this occurrence of the line.
func (e entry) isAmong(hashes []uint64) bool {
	return int(e.occurrence) < countOccurrences(hashes, computeLineHash(e.request.CallHash))
}

// buildRequest gives a line without an idempotency_key the key that it has in a run.
func (e entry) buildRequest(runID string) idempotency.Request {
	if e.hasKey() {
		return e.request
	}
	return e.request.WithDerivedKey(fmt.Sprintf("%s%s%d", runID, e.request.CallHash[:], e.occurrence))
}

// fileSummary is the result of checking every line.
type fileSummary struct {
	version fileVersion
	digest  digest
	// The line hashes of the calls with and without an idempotency_key, ascending.
	keyedHashes, keylessHashes []uint64
	// firstLines maps each runtime to the number of its first line.
	firstLines map[string]int
}

func (s fileSummary) countCalls() int { return len(s.keyedHashes) + len(s.keylessHashes) }

// checkLines reads the whole file, so that a bad one is refused before any of it is submitted.
func (f callFile) checkLines() (fileSummary, error) {
	summary := fileSummary{version: f.source.version, firstLines: map[string]int{}}
	for e, err := range f.parseEntries(f.checkLine) {
		if err != nil {
			// A line that is still being written is not an invalid one.
			return summary, cmp.Or(f.source.checkVersion(), err)
		}
		if summary.countCalls() == MaxCalls {
			return summary, fmt.Errorf("%s has more than max_calls=%d lines", f.config.Path, MaxCalls)
		}
		if runtime := e.request.Call.Runtime; summary.firstLines[runtime] == 0 {
			summary.firstLines[runtime] = e.line
		}
		summary.digest.addCall(e.request.CallHash)
		if hash := computeLineHash(e.request.CallHash); e.hasKey() {
			summary.keyedHashes = append(summary.keyedHashes, hash)
		} else {
			summary.keylessHashes = append(summary.keylessHashes, hash)
		}
	}
	slices.Sort(summary.keyedHashes)
	slices.Sort(summary.keylessHashes)
	return summary, f.source.checkVersion()
}

// checkLine also builds the largest transaction that the line can get, which has a key and a predecessor.
func (f callFile) checkLine(line jsonl.Line) (entry, error) {
	e, err := f.parseLine(line)
	if err != nil {
		return e, err
	}
	call := e.buildRequest("").Call
	predecessor := &protocol.Transaction{Body: &pb.TransactionBody{Runtime: call.Runtime, ExpiryUnixMs: time.Now().UnixMilli()}}
	_, err = f.config.Client.BuildSuccessor(f.config.Key, call, predecessor)
	return e, err
}

// readEntries yields only lines that checkLines has read.
func (f callFile) readEntries() iter.Seq2[entry, error] { return f.parseEntries(f.parseLine) }

func (f callFile) parseEntries(parse func(jsonl.Line) (entry, error)) iter.Seq2[entry, error] {
	return func(yield func(entry, error) bool) {
		occurrences := map[protocol.Hash]uint32{}
		for parsed, err := range jsonl.ParseLines(jsonl.NewScanner(f.config.Path, f.source.newReader()), parse) {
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
		Runtime        string  `json:"runtime"`
		IdempotencyKey string  `json:"idempotency_key"`
		KeyTime        *string `json:"key_time"`
	}
	var fields lineFields
	if err := idempotency.DecodeObject(line.Text, &fields); err != nil {
		return entry{}, describeDecodeError(line.Text, err)
	}
	runtime := cmp.Or(fields.Runtime, f.config.Runtime)
	if runtime == "" {
		return entry{}, errors.New(`the line has no "runtime", and --runtime is not set`)
	}
	call, err := fields.BuildCall(runtime)
	if err != nil {
		return entry{}, err
	}
	call.IdempotencyKey = fields.IdempotencyKey
	if fields.KeyTime != nil {
		if call.IdempotencyKey == "" {
			return entry{}, errors.New(`"key_time" needs an "idempotency_key"`)
		}
		if call.KeyTime, err = idempotency.ParseFirstAttempt("key_time", *fields.KeyTime); err != nil {
			return entry{}, err
		}
	}
	request, err := idempotency.NewRequest(f.secret, call)
	request.IsKeyPerRuntime = call.IdempotencyKey != ""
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
