//go:build typescript

package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/maren-ledger/maren/protocol"
)

// checkResponse also stores the step's variables.
func checkResponse(step conformanceStep, answer response, variables map[string]string) error {
	if err := checkInvariants(answer); err != nil {
		return err
	}
	summary, err := summarizeResponse(answer, variables["id"])
	if err != nil {
		return err
	}
	expected := map[string]any{"failure": nil, "error": ""}
	if step.Expected != nil {
		if err := decodeStrictly(expandVariables(step.Expected, variables), &expected); err != nil {
			return err
		}
	}
	if !containsJSON(summary, expected) {
		return fmt.Errorf("message=%q response=%.1500s, expected %v", answer.Message, fmt.Sprint(summary), expected)
	}
	for name, path := range step.Save {
		value, isString := selectJSON(summary, path).(string)
		if !isString {
			return fmt.Errorf("the response has no string at path=%s", path)
		}
		variables[name] = value
		if path == "cursor" {
			variables[name+"_stream"] = value[strings.LastIndex(value, ".")+1:]
		}
	}
	return nil
}

func checkInvariants(answer response) error {
	for index := 1; index < len(answer.Entries); index++ {
		if protocol.ParseKey(answer.Entries[index-1].Key) >= protocol.ParseKey(answer.Entries[index].Key) {
			return fmt.Errorf("key=%q at index=%d is not above the previous key", answer.Entries[index].Key, index)
		}
	}
	for _, event := range answer.Events {
		if time.Since(event.Time).Abs() > time.Hour {
			return fmt.Errorf("the event at cursor=%s has time=%v", event.Cursor, event.Time)
		}
	}
	return nil
}

// summarizeResponse returns answer as generic JSON, with some counts. It keeps only the events whose
// data contains runID, since all runs share the runtimes.
func summarizeResponse(answer response, runID string) (summary any, err error) {
	answer.Events = slices.DeleteFunc(answer.Events, func(event listedEvent) bool {
		return !bytes.Contains(event.Data, []byte(runID))
	})
	counts := map[string]int{"entries": len(answer.Entries), "events": len(answer.Events), "rejected": 0, "replayed": 0}
	values := map[string]bool{}
	for _, entry := range answer.Entries {
		values[string(entry.Value)] = true
	}
	counts["distinct_values"] = len(values)
	for _, outcome := range answer.Outcomes {
		if outcome.Error != "" {
			counts["rejected"]++
		}
		if outcome.Replayed {
			counts["replayed"]++
		}
	}
	encoded, err := json.Marshal(struct {
		response
		Counts map[string]int `json:"counts"`
	}{answer, counts})
	if err != nil {
		return nil, err
	}
	err = decodeStrictly(string(encoded), &summary)
	return summary, err
}

// containsJSON is equality, except that an object of actual may have further members.
func containsJSON(actual, expected any) bool {
	switch expected := expected.(type) {
	case map[string]any:
		object, isObject := actual.(map[string]any)
		for name, member := range expected {
			if !containsJSON(object[name], member) {
				return false
			}
		}
		return isObject
	case []any:
		array, isArray := actual.([]any)
		return isArray && slices.EqualFunc(array, expected, containsJSON)
	}
	return actual == expected
}

func selectJSON(value any, path string) any {
	for name := range strings.SplitSeq(path, ".") {
		array, _ := value.([]any)
		object, _ := value.(map[string]any)
		if index, err := strconv.Atoi(name); err == nil && index < len(array) {
			value = array[index]
		} else {
			value = object[name]
		}
	}
	return value
}
