package checker

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/maphash"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/maren-ledger/maren/internal/testing/load/history"
)

// excerptBytes is the length of the part of an answer that a message quotes.
const excerptBytes = 240

// answer is an error code, or else the JSON of a result or of a read's value.
type answer struct {
	errorCode string
	value     jsontext.Value
}

func getAnswer(record *history.Record) answer {
	if record.Value != nil {
		return answer{value: record.Value}
	}
	return answer{errorCode: record.Error, value: record.Result}
}

func (a answer) computeHash() uint64 {
	return maphash.Comparable(answerSeed, [2]uint64{maphash.String(answerSeed, a.errorCode), maphash.Bytes(answerSeed, a.value)})
}

// normalizeValue removes differences in whitespace, member order and string escapes. Numbers
// keep their spelling, so 1.0 differs from 1.
func (a *answer) normalizeValue() error {
	if a.errorCode != "" {
		return nil
	}
	return a.value.Format(jsontext.ReorderRawObjects(true))
}

func (a answer) formatExcerpt(offset int) string {
	if a.errorCode != "" {
		return fmt.Sprintf("error %.80q", a.errorCode)
	}
	end := min(offset+excerptBytes, len(a.value))
	excerpt := strings.ToValidUTF8(string(a.value[offset:end]), "")
	if offset > 0 {
		excerpt = "..." + excerpt
	}
	if end < len(a.value) {
		excerpt += "..."
	}
	return excerpt
}

// compareAnswer describes how the recorded answer of e differs from expected, if it does.
func (c *checker) compareAnswer(e *entry, expected answer) (difference string, err error) {
	if expected.computeHash() == e.answerHash {
		return "", nil
	}
	record, err := c.history.ReadRecordAt(e.record)
	if err != nil {
		return "", err
	}
	recorded := getAnswer(record)
	if err := cmp.Or(recorded.normalizeValue(), expected.normalizeValue()); err != nil {
		return "", fmt.Errorf("normalize the answer of line=%d: %w", e.line.Number, err)
	}
	if recorded.errorCode == expected.errorCode && bytes.Equal(recorded.value, expected.value) {
		return "", nil
	}
	equalBytes := 0
	for equalBytes < min(len(recorded.value), len(expected.value)) && recorded.value[equalBytes] == expected.value[equalBytes] {
		equalBytes++
	}
	offset := max(0, equalBytes-excerptBytes/2)
	return fmt.Sprintf("recorded %s, expected %s", recorded.formatExcerpt(offset), expected.formatExcerpt(offset)), nil
}
