package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/maren-ledger/maren/internal/testing/load/history"
	"github.com/maren-ledger/maren/internal/testing/load/model"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
)

// subscriber holds the adjacent ranges that one subscriber recorded, and what the model gives for each.
type subscriber struct {
	ranges   []*history.StreamRange
	expected []history.EventDigest
	// rangeIndex is that of the first range that the replay has not passed.
	rangeIndex int
	// lastEvent keeps an event that several of the roles may read from counting twice.
	lastEvent history.Position
}

// subscriberSet holds the subscribers of one runtime.
type subscriberSet struct {
	all       []*subscriber
	byPattern map[string][]*subscriber
	hasScopes bool
	encoded   []byte
}

// timedSpan holds the first timed transaction of a part, and the highest round of its timed answers.
type timedSpan struct {
	first        *entry
	highestRound uint64
}

func (e *entry) getPosition() history.Position {
	return history.Position{Round: e.round, Index: e.index}
}

// buildSubscriberSet checks the bounds of the ranges. The answers must be in the order of their positions.
func (r *runtimeChecker) buildSubscriberSet() *subscriberSet {
	// The scopes of the present version also apply to earlier events.
	set := &subscriberSet{byPattern: map[string][]*subscriber{}, hasScopes: r.upgradeRound != noUpgrade}
	rangesByIndex := map[int][]*history.StreamRange{}
	rolesByAccount := map[string][]string{}
	for _, stream := range r.streams[r.runtime.Name] {
		rangesByIndex[stream.Subscriber] = append(rangesByIndex[stream.Subscriber], stream)
		rolesByAccount[stream.Account] = nil
	}
	if len(rangesByIndex) == 0 {
		return set
	}
	for _, account := range r.trace.Header.Accounts {
		if _, found := rolesByAccount[account.Name]; found {
			rolesByAccount[account.Name] = account.Roles[r.runtime.Name]
		}
	}
	spans := r.findTimedSpans()
	for _, index := range slices.Sorted(maps.Keys(rangesByIndex)) {
		ranges := rangesByIndex[index]
		slices.SortFunc(ranges, func(a, b *history.StreamRange) int { return cmp.Compare(a.Sequence, b.Sequence) })
		if err := checkStreamBounds(ranges, spans[ranges[0].Part]); err != nil {
			r.violations.addf(RuleStreams, 0, "subscriber=%d of runtime=%s: %v", index, r.runtime.Name, err)
			continue
		}
		added := &subscriber{ranges: ranges, expected: make([]history.EventDigest, len(ranges))}
		set.all = append(set.all, added)
		for _, role := range rolesByAccount[ranges[0].Account] {
			for _, pattern := range model.ListRolePatterns(role) {
				set.byPattern[pattern] = append(set.byPattern[pattern], added)
			}
		}
	}
	return set
}

func (r *runtimeChecker) findTimedSpans() map[uint16]timedSpan {
	spans := map[uint16]timedSpan{}
	for _, e := range r.answers {
		if e.Phase != trace.PhaseTimed {
			continue
		}
		span := spans[e.part]
		if span.first == nil && !e.IsRead {
			span.first = e
		}
		span.highestRound = e.round
		spans[e.part] = span
	}
	return spans
}

// checkStreamBounds checks that one subscriber's ranges are adjacent, and cover the timed phase of its part.
func checkStreamBounds(ranges []*history.StreamRange, span timedSpan) error {
	first, last := ranges[0], ranges[len(ranges)-1]
	for index, stream := range ranges {
		switch {
		case stream.Sequence != index:
			return fmt.Errorf("a range has sequence=%d, expected %d", stream.Sequence, index)
		case stream.Account != first.Account || stream.Part != first.Part:
			return fmt.Errorf("sequence=%d has another account or part than sequence=0", index)
		case stream.To.Compare(stream.From) < 0:
			return fmt.Errorf("sequence=%d has to=%s, before from=%s", index, stream.To, stream.From)
		case index > 0 && stream.From != ranges[index-1].To:
			return fmt.Errorf("sequence=%d has from=%s, expected the previous to=%s", index, stream.From, ranges[index-1].To)
		case (stream.Ending != "") != (stream == last):
			return fmt.Errorf("sequence=%d of range_count=%d has ending=%q, expected one in the last range only", index, len(ranges), stream.Ending)
		}
	}
	switch {
	case span.first != nil && first.From.Compare(span.first.getPosition()) > 0:
		return fmt.Errorf("it starts at from=%s, after position=%s of the timed line %d", first.From, span.first.getPosition(), span.first.line.Number)
	case last.Ending == history.Complete && last.To.Round <= span.highestRound:
		return fmt.Errorf("it is complete at to=%s, but its part has recorded round=%d", last.To, span.highestRound)
	}
	return nil
}

// deliverEvent adds an event, which may be nil, to the expected ones of its readers. Positions must ascend.
func (s *subscriberSet) deliverEvent(position history.Position, event *model.Event) {
	if event == nil || len(s.all) == 0 {
		return
	}
	s.encoded = event.AppendJSON(s.encoded[:0])
	hash := history.HashEvent(position, s.encoded)
	patterns := []string{model.AnyRole}
	if s.hasScopes {
		patterns = event.ListReaders()
	}
	for _, pattern := range patterns {
		for _, reader := range s.byPattern[pattern] {
			reader.expectEvent(position, hash)
		}
	}
}

func (s *subscriber) expectEvent(position history.Position, hash uint64) {
	for s.rangeIndex < len(s.ranges) && s.ranges[s.rangeIndex].To.Compare(position) <= 0 {
		s.rangeIndex++
	}
	if s.lastEvent != position && s.rangeIndex < len(s.ranges) && s.ranges[s.rangeIndex].From.Compare(position) <= 0 {
		s.expected[s.rangeIndex].AddEvent(hash)
	}
	s.lastEvent = position
}

// compareStreams compares the ranges that the replay has covered with the model.
func (p *replay) compareStreams() {
	stopped := p.unchecked
	for _, s := range p.subscribers.all {
		for index, stream := range s.ranges {
			lastRound := stream.To.Round
			if stream.To.Index == 0 && lastRound > 0 {
				lastRound--
			}
			// An unknown transaction may have executed in any round from the first candidate's on.
			expected, isExplained := s.expected[index], p.mayHoldCandidate(lastRound)
			message := ""
			if stream.Events != expected {
				message = fmt.Sprintf("subscriber=%d with account=%.80q in runtime=%s from=%s to=%s: recorded count=%d hash=%d, expected count=%d hash=%d",
					stream.Subscriber, stream.Account, p.runtime.Name, stream.From, stream.To, stream.Events.Count, stream.Events.Hash, expected.Count, expected.Hash)
			}
			switch {
			case stopped != nil && lastRound >= stopped.Round:
			case message == "":
				p.streamedCount += expected.Count
			default:
				p.reportDiscrepancy(RuleStreams, &entry{round: stream.From.Round}, message, isExplained)
			}
		}
	}
}
