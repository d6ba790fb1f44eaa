package attestation

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/execution/scopes"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// These approximate the memory of a part with its reference from an account, and of an account's map entry.
const (
	partOverheadBytes    = 20
	accountOverheadBytes = 96
)

// eventIndex holds a round's outcomes as the parts of which any reader's ScopedOutcome messages consist: for each
// outcome a head with its identity, and then one part for each event. An item is an index into parts.
type eventIndex struct {
	timeUnixMs   int64
	outcomeCount uint32
	// outcomeBytes approximates the size of the round's outcomes. It decides where an answer ends.
	outcomeBytes int

	encoded []byte
	parts   []outcomePart
	// byRole holds events, and byAccount the heads of each signer's transactions.
	byRole    scopes.RoleIndex
	byAccount map[string][]uint32
}

type outcomePart struct {
	outcomeIndex, headItem uint32
	// endOffset is into encoded. The part starts at that of the previous one.
	endOffset uint32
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
	x := &eventIndex{timeUnixMs: input.TimeUnixMs, outcomeCount: uint32(len(outcomes)), byAccount: map[string][]uint32{}}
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
	head, tail := &pb.ScopedOutcome{Round: input.Round, TimeUnixMs: input.TimeUnixMs}, &pb.ScopedOutcome{Events: []*pb.ScopedEvent{{}}}
	for outcomeIndex, outcome := range outcomes {
		part := outcomePart{outcomeIndex: uint32(outcomeIndex), headItem: uint32(len(x.parts))}
		head.Index, head.TransactionId, head.Account = part.outcomeIndex, outcome.TransactionId, outcome.Account
		x.byAccount[string(outcome.Account)] = append(x.byAccount[string(outcome.Account)], part.headItem)
		x.addPart(part, head)
		for eventIndex, event := range outcome.Events {
			tail.Events[0].Index, tail.Events[0].Event = uint32(eventIndex), event
			readScopes.IndexEvent(&x.byRole, uint32(len(x.parts)), event.Name, event.Data)
			x.addPart(part, tail)
		}
	}
	return x
}

func (x *eventIndex) addPart(part outcomePart, fields *pb.ScopedOutcome) {
	var err error
	// Only a string that is not UTF-8 fails, and the outcomes have been decoded.
	if x.encoded, err = (proto.MarshalOptions{Deterministic: true}).MarshalAppend(x.encoded, fields); err != nil {
		panic(err)
	}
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
	items = append(items[:0], x.byAccount[string(account[:])]...)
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
