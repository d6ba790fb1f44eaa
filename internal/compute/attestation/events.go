package attestation

import (
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// outcomesFieldNumber is that of ScopedAnswer.outcomes.
	outcomesFieldNumber = 3
	// maxFramingBytes covers an outcome's tag and length, and the answer's later fields.
	maxFramingBytes = 40
)

// eventReader builds the answer to an EventQuery.
type eventReader struct {
	*evaluation
	readsEverything bool
	items           []uint32
	// answerBytes is the size of the answer's outcomes without their tags and lengths.
	answerBytes int
}

// readEvents covers consecutive outcomes until it reaches the evaluated round's end or a limit.
func (e *evaluation) readEvents(query *pb.EventQuery) error {
	reader := eventReader{evaluation: e, readsEverything: e.scopes.CanReadEverything(e.roles)}
	answer := &e.answer
	answer.NextRound, answer.NextIndex = query.FirstRound, query.FirstIndex
	tipRound := e.round.GetHeader().Input.Round
	lastRound := min(tipRound, cmp.Or(query.LastRound, math.MaxUint64))
	scannedBytes := 0
	for range protocol.MaxEventRounds {
		if answer.NextRound > lastRound || scannedBytes >= protocol.MaxRoundDataBytes {
			break
		}
		index, err := e.loadEventIndex(answer.NextRound)
		if err != nil {
			return err
		}
		if answer.NextIndex > index.outcomeCount {
			return refuseMalformed("first_index=%d exceeds outcome_count=%d of round=%d", answer.NextIndex, index.outcomeCount, answer.NextRound)
		}
		scannedBytes += index.outcomeBytes
		answer.LastTimeUnixMs = index.timeUnixMs
		if reader.addRound(index); answer.NextIndex < index.outcomeCount {
			return nil
		}
		answer.NextRound, answer.NextIndex = answer.NextRound+1, 0
	}
	e.isIdle = answer.NextRound > tipRound && reader.answerBytes == 0
	return nil
}

// addRound moves the answer's NextIndex to the end of the round, or past the outcome that fills the page.
func (r *eventReader) addRound(index *eventIndex) {
	r.items = index.selectItems(r.items, r.account, r.roles, r.readsEverything)
	r.cost += time.Duration(1+len(r.roles)+len(r.items)) * protocol.ElementCost
	for items := r.items; r.answerBytes < protocol.MaxPageBytes; {
		if len(items) == 0 {
			r.answer.NextIndex = index.outcomeCount
			return
		}
		first, count := index.parts[items[0]], 1
		for count < len(items) && index.parts[items[count]].headItem == first.headItem {
			count++
		}
		if first.outcomeIndex >= r.answer.NextIndex {
			r.addOutcome(index, first.headItem, items[:count])
			r.answer.NextIndex = first.outcomeIndex + 1
		}
		items = items[count:]
	}
}

// addOutcome takes the selected items of one outcome, which may include its head.
func (r *eventReader) addOutcome(index *eventIndex, headItem uint32, items []uint32) {
	if items[0] == headItem {
		items = items[1:]
	}
	sizeBytes := len(index.getPart(headItem))
	for _, item := range items {
		sizeBytes += len(index.getPart(item))
	}
	r.answerBytes += sizeBytes
	// Growing by a quarter, as append does, would allocate five times a large answer's size.
	if cap(r.encodedItems)-len(r.encodedItems) < sizeBytes+maxFramingBytes {
		r.encodedItems = slices.Grow(r.encodedItems, len(r.encodedItems)+sizeBytes+maxFramingBytes)
	}
	encoded := protowire.AppendTag(r.encodedItems, outcomesFieldNumber, protowire.BytesType)
	encoded = append(protowire.AppendVarint(encoded, uint64(sizeBytes)), index.getPart(headItem)...)
	for _, item := range items {
		encoded = append(encoded, index.getPart(item)...)
	}
	r.encodedItems = encoded
}
