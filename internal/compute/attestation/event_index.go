package attestation

import (
	"time"

	"github.com/maren-ledger/maren/internal/execution/scopes"
	"github.com/maren-ledger/maren/internal/wire"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// These approximate the memory of a part, and of an account's map entry.
const (
	partOverheadBytes    = 16
	accountOverheadBytes = 64
)

// eventIndex holds a round's outcomes as the parts of which any reader's ScopedOutcome messages consist: for each
// outcome a head with its identity, and then one part for each event. An item is an index into parts.
type eventIndex struct {
	timeUnixMs   int64
	outcomeCount uint32
	// outcomeBytes approximates the size of the round's outcomes. It decides where an answer ends.
	outcomeBytes int

	encoded wire.Writer
	parts   []outcomePart
	// byRole holds events, and byAccount links to the head of each signer's last transaction.
	byRole    scopes.RoleIndex
	byAccount map[protocol.PublicKey]headLink
}

// headLink is the item of a head plus 1, or 0 for none.
type headLink uint32

type outcomePart struct {
	outcomeIndex, headItem uint32
	// endOffset is into encoded. The part starts at that of the previous one.
	endOffset uint32
	// previousHead is set in a head, and links to that of the signer's previous transaction.
	previousHead headLink
}

// loadEventIndex charges the evaluation that builds the index.
func (e *evaluation) loadEventIndex(round uint64) (*eventIndex, error) {
	return loadIndex(e, "events", round, func() (*eventIndex, error) {
		header, outcomes, err := e.round.LoadOutcomes(round)
		if err != nil {
			return nil, err
		}
		index := buildEventIndex(header.Input, outcomes, e.scopes)
		e.cost += protocol.RequestCost + time.Duration(len(index.parts))*protocol.RowCost + time.Duration(index.outcomeBytes)*protocol.ByteCost
		return index, nil
	})
}

func buildEventIndex(input *pb.RoundInput, outcomes []*pb.Outcome, readScopes *scopes.Scopes) *eventIndex {
	const typicalPartOverheadBytes = 24
	x := &eventIndex{timeUnixMs: input.TimeUnixMs, outcomeCount: uint32(len(outcomes)), byAccount: map[protocol.PublicKey]headLink{}}
	partCount, resultBytes := len(outcomes), 0
	for _, outcome := range outcomes {
		partCount += len(outcome.Events)
		resultBytes += len(outcome.Result)
		x.outcomeBytes += len(outcome.TransactionId) + len(outcome.Account) + len(outcome.Result)
		for _, event := range outcome.Events {
			x.outcomeBytes += len(event.Name) + len(event.Data)
		}
	}
	x.parts = make([]outcomePart, 0, partCount)
	x.encoded = make([]byte, 0, x.outcomeBytes-resultBytes+partCount*typicalPartOverheadBytes)
	for outcomeIndex, outcome := range outcomes {
		part := outcomePart{outcomeIndex: uint32(outcomeIndex), headItem: uint32(len(x.parts))}
		x.addHead(part, input, outcome)
		for eventIndex, event := range outcome.Events {
			readScopes.IndexEvent(&x.byRole, uint32(len(x.parts)), event.Name, event.Data)
			x.addEvent(part, uint32(eventIndex), event)
		}
	}
	return x
}

// addHead encodes the fields of a ScopedOutcome other than its events.
func (x *eventIndex) addHead(part outcomePart, input *pb.RoundInput, outcome *pb.Outcome) {
	if len(outcome.Account) == protocol.PublicKeySize {
		account := protocol.PublicKey(outcome.Account)
		part.previousHead, x.byAccount[account] = x.byAccount[account], headLink(part.headItem+1)
	}
	x.encoded.WriteVarint(1, input.Round)
	x.encoded.WriteVarint(2, uint64(part.outcomeIndex))
	x.encoded.WriteVarint(3, uint64(input.TimeUnixMs))
	x.encoded.WriteBytes(4, outcome.TransactionId)
	x.encoded.WriteBytes(5, outcome.Account)
	x.endPart(part)
}

// addEvent encodes one element of ScopedOutcome.events.
func (x *eventIndex) addEvent(part outcomePart, eventIndex uint32, event *pb.Event) {
	eventBytes := wire.MeasureBytes([]byte(event.Name)) + wire.MeasureBytes(event.Data)
	x.encoded.BeginElement(6, wire.MeasureVarint(uint64(eventIndex))+wire.MeasureElement(eventBytes))
	x.encoded.WriteVarint(1, uint64(eventIndex))
	x.encoded.BeginElement(2, eventBytes)
	x.encoded.WriteBytes(1, []byte(event.Name))
	x.encoded.WriteBytes(2, event.Data)
	x.endPart(part)
}

func (x *eventIndex) endPart(part outcomePart) {
	part.endOffset = uint32(len(x.encoded))
	x.parts = append(x.parts, part)
}

func (x *eventIndex) getPart(item uint32) []byte {
	if item == 0 {
		return x.encoded[:x.parts[0].endOffset]
	}
	return x.encoded[x.parts[item-1].endOffset:x.parts[item].endOffset]
}

// selectItems returns in ascending order the events that a reader may see, and the heads of its own
// transactions. It reuses the memory of items.
func (x *eventIndex) selectItems(items []uint32, account protocol.PublicKey, roles []string, readsEverything bool) []uint32 {
	items = items[:0]
	for head := x.byAccount[account]; head != 0; head = x.parts[head-1].previousHead {
		items = append(items, uint32(head-1))
	}
	if !readsEverything {
		return x.byRole.AppendItems(items, roles)
	}
	for item, part := range x.parts {
		if part.headItem != uint32(item) {
			items = append(items, uint32(item))
		}
	}
	return x.byRole.AppendItems(items, nil)
}

func (x *eventIndex) estimateMemoryBytes() int {
	return cap(x.encoded) + len(x.parts)*partOverheadBytes + len(x.byAccount)*accountOverheadBytes + x.byRole.EstimateMemoryBytes()
}
