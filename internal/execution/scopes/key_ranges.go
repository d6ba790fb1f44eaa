package scopes

import (
	"bytes"
	"slices"
	"strings"

	"github.com/maren-ledger/maren/protocol"
)

// maxRangeSegments bounds the search for the ways in which a role matches a template.
const maxRangeSegments = 2

// ListKeyRanges returns, in ascending order and disjoint, the ranges in which the roles may read every row whatever its
// value: whole tables, and what a reader selects by up to maxRangeSegments leading segments of the key. It omits the rows
// that a reader selects by value or by a later segment, and does not consider CanReadEverything.
func (s *Scopes) ListKeyRanges(roles []string) (ranges []protocol.KeyRange) {
	for index, table := range s.schema.Tables {
		if s.CanReadPrefix(roles, table.Prefix) {
			ranges = append(ranges, protocol.NewPrefixRange(table.Prefix))
			continue
		}
		for _, t := range s.tableReaders[index] {
			for _, role := range roles {
				ranges = t.appendKeyRanges(ranges, table.Prefix, role)
			}
		}
	}
	slices.SortFunc(ranges, func(a, b protocol.KeyRange) int { return bytes.Compare(a.Start, b.Start) })
	return mergeRanges(ranges)
}

// mergeRanges takes ranges in the order of their starts.
func mergeRanges(ranges []protocol.KeyRange) (merged []protocol.KeyRange) {
	for _, next := range ranges {
		if last := len(merged) - 1; last < 0 || !merged[last].Contains(next.Start) {
			merged = append(merged, next)
		} else if len(next.End) == 0 || !merged[last].Contains(next.End) {
			merged[last].End = next.End
		}
	}
	return merged
}

func (t template) appendKeyRanges(ranges []protocol.KeyRange, tablePrefix []byte, role string) []protocol.KeyRange {
	segmentCount, isPoint := t.countLeadingSegments()
	if segmentCount == 0 {
		return ranges
	}
	matchParts(t.parts, role, make([]string, segmentCount), func(segments []string) {
		suffix, selectRange := strings.Join(segments, "/"), protocol.NewPointRange
		if !isPoint {
			suffix, selectRange = suffix+"/", protocol.NewPrefixRange
		}
		// The search only proposes keys, and the same rule as for any read decides.
		if t.matchRoles([]string{role}, &subject{key: []byte(suffix), isPrefix: !isPoint}) {
			ranges = append(ranges, selectRange(append(slices.Clip(tablePrefix), suffix...)))
		}
	})
	return ranges
}

// countLeadingSegments returns 0 unless the placeholders are the first segments of a key, each once. With isPoint, they are all of them.
func (t template) countLeadingSegments() (count int, isPoint bool) {
	var indexes []int
	for _, p := range t.parts {
		if p.kind == fieldPart {
			return 0, false
		} else if p.kind != literalPart {
			indexes, isPoint = append(indexes, p.segmentIndex), isPoint || p.kind == lastSegmentPart
		}
	}
	slices.Sort(indexes)
	for expected, index := range indexes {
		if index != expected || index >= maxRangeSegments {
			return 0, false
		}
	}
	return len(indexes), isPoint
}

// matchParts visits each assignment of segments under which text starts with the parts.
func matchParts(parts []part, text string, segments []string, visit func(segments []string)) {
	if len(parts) == 0 {
		visit(segments)
	} else if first := parts[0]; first.kind != literalPart {
		for length := range len(text) + 1 {
			segments[first.segmentIndex] = text[:length]
			matchParts(parts[1:], text[length:], segments, visit)
		}
	} else if rest, found := strings.CutPrefix(text, first.text); found {
		matchParts(parts[1:], rest, segments, visit)
	}
}
