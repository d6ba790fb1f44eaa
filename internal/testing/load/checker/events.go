package checker

import (
	"fmt"
	"hash/maphash"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/maren-ledger/maren/internal/testing/load/model"
)

// hashEvents ignores whitespace, member order and string escapes. It returns 0 only for a record without events.
func hashEvents(events jsontext.Value) (uint64, error) {
	if events == nil {
		return 0, nil
	}
	normalized := answer{value: events.Clone()}
	err := normalized.normalizeValue()
	return maphash.Bytes(answerSeed, normalized.value) | 1, err
}

// compareEvents describes how the recorded events of e differ from the expected one, which may be nil.
func (c *checker) compareEvents(e *entry, event *model.Event) (difference string, err error) {
	if e.eventsHash == 0 {
		return "", nil
	}
	var events []*model.Event
	if event != nil {
		events = append(events, event)
	}
	expected, err := json.Marshal(events, json.Deterministic(true))
	if err != nil {
		return "", err
	}
	expectedHash, err := hashEvents(expected)
	if err != nil || expectedHash == e.eventsHash {
		return "", err
	}
	record, err := c.history.ReadRecordAt(e.record)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("recorded events %.*s, expected %.*s", excerptBytes, record.Events, excerptBytes, expected), nil
}
