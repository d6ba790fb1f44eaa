package attestation

import (
	"bytes"
	"cmp"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/execution/scopes"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Answer is the result of a query at one round.
type Answer struct {
	// Encoded is a ScopedAnswer. It depends on nothing but the arguments of Evaluate, so a change of this
	// file's results would split a committee during a rolling upgrade.
	Encoded []byte
	// HasNextPage means that the client will continue at the same round.
	HasNextPage bool
	// Cost estimates the CPU time of the evaluation. It is also set with an error.
	Cost time.Duration
}

type evaluation struct {
	round   Round
	scopes  *scopes.Scopes
	account protocol.PublicKey
	roles   []string

	answer pb.ScopedAnswer
	cost   time.Duration
}

// Evaluate answers a query with the roles that its account has in round.
func Evaluate(round Round, readScopes *scopes.Scopes, query *Query) (Answer, error) {
	roles, err := round.ListRoles(query.Account)
	if err != nil {
		return Answer{}, err
	}
	e := &evaluation{round: round, scopes: readScopes, account: query.Account, roles: roles, cost: protocol.RequestCost}
	rows := query.Body.GetRows()
	switch {
	case len(roles) == 0:
		err = protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_FORBIDDEN,
			"account=%s has no role at round=%d", e.account, round.GetHeader().GetInput().GetRound())
	case rows != nil:
		err = e.readRows(protocol.KeyRange{Start: rows.Start, End: rows.End}, int(rows.Limit))
	default:
		err = e.readEvents(query.Body.GetEvents())
	}
	if err != nil {
		return Answer{Cost: e.cost}, err
	}
	answer := Answer{Encoded: protocol.Marshal(&e.answer)}
	answer.Cost = e.cost + time.Duration(len(answer.Encoded))*protocol.ByteCost
	if rows != nil && !e.answer.Complete {
		answer.HasNextPage = protocol.IsReadContinued(rows.IsPaged, len(e.answer.Rows), rows.Limit)
	}
	return answer, nil
}

func (e *evaluation) readRows(keys protocol.KeyRange, limit int) error {
	e.answer.Complete = true
	isPoint := keys.EndsWith(keys.Start)
	switch {
	case keys.IsEmpty():
		return nil
	case isPoint && (e.scopes.CanReadKey(e.roles, keys.Start) || e.scopes.DependsOnValue(e.roles, keys.Start)):
		return e.readPoint(keys.Start)
	case e.scopes.CanReadRange(e.roles, keys):
		return e.scanRange(keys, limit)
	}
	return protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_FORBIDDEN,
		"no role of account=%s covers every key in [%.80q, %.80q); read a narrower prefix, or get the role auditor",
		e.account, keys.Start, keys.End)
}

// readPoint gives the same answer for a row that its value hides as for an absent one.
func (e *evaluation) readPoint(key []byte) error {
	value, found, err := e.round.GetState().Get(protocol.EncodeApplicationKey(key))
	if found && e.scopes.CanReadRow(e.roles, key, value) {
		e.answer.Rows = []*pb.Row{{Key: key, Value: value}}
	}
	return err
}

func (e *evaluation) scanRange(keys protocol.KeyRange, limit int) error {
	sizeBytes := 0
	return e.round.GetState().Scan(protocol.EncodeApplicationRange(keys), func(key, value []byte) bool {
		e.cost += protocol.RowCost
		sizeBytes += len(key) + len(value)
		if rowCount := len(e.answer.Rows); rowCount == limit || rowCount > 0 && sizeBytes > protocol.MaxPageBytes {
			e.answer.Complete = false
			return false
		}
		e.answer.Rows = append(e.answer.Rows, &pb.Row{Key: key[1:], Value: value})
		return true
	})
}

// readEvents covers consecutive outcomes until it reaches the evaluated round's end or a limit.
func (e *evaluation) readEvents(query *pb.EventQuery) error {
	answer := &e.answer
	answer.NextRound = query.FirstRound
	answer.NextIndex = query.FirstIndex
	lastRound := min(e.round.GetHeader().Input.Round, cmp.Or(query.LastRound, math.MaxUint64))
	var scannedBytes, answerBytes int
	for roundCount := 0; roundCount < protocol.MaxEventRounds && answer.NextRound <= lastRound; roundCount++ {
		header, outcomes, err := e.round.LoadOutcomes(answer.NextRound)
		if err != nil {
			return err
		}
		scannedBytes += e.chargeOutcomes(outcomes)
		if int(answer.NextIndex) > len(outcomes) {
			return refuseMalformed("first_index=%d exceeds outcome_count=%d of round=%d", answer.NextIndex, len(outcomes), answer.NextRound)
		}
		answer.LastTimeUnixMs = header.Input.TimeUnixMs
		for _, outcome := range outcomes[answer.NextIndex:] {
			if answerBytes >= protocol.MaxPageBytes {
				return nil
			}
			answerBytes += e.addOutcome(outcome)
			answer.NextIndex++
		}
		answer.NextRound++
		answer.NextIndex = 0
		if scannedBytes >= protocol.MaxRoundDataBytes {
			break
		}
	}
	return nil
}

// chargeOutcomes adds the cost of loading a round, and returns the approximate size of its outcomes.
func (e *evaluation) chargeOutcomes(outcomes []*pb.Outcome) (sizeBytes int) {
	for _, outcome := range outcomes {
		sizeBytes += len(outcome.TransactionId) + len(outcome.Account) + len(outcome.Result)
		for _, event := range outcome.Events {
			sizeBytes += len(event.Name) + len(event.Data)
		}
		e.cost += time.Duration(1+len(outcome.Events)) * protocol.RowCost
	}
	e.cost += protocol.RequestCost + time.Duration(sizeBytes)*protocol.ByteCost
	return sizeBytes
}

// addOutcome adds what the account may see of the outcome at the answer's next position.
func (e *evaluation) addOutcome(outcome *pb.Outcome) (addedBytes int) {
	var events []*pb.ScopedEvent
	for index, event := range outcome.Events {
		if e.scopes.CanReadEvent(e.roles, event.Name, event.Data) {
			events = append(events, &pb.ScopedEvent{Index: uint32(index), Event: event})
		}
	}
	if len(events) == 0 && !bytes.Equal(outcome.Account, e.account[:]) {
		return 0
	}
	visible := &pb.ScopedOutcome{
		Round: e.answer.NextRound, Index: e.answer.NextIndex, TimeUnixMs: e.answer.LastTimeUnixMs,
		TransactionId: outcome.TransactionId, Account: outcome.Account, Events: events,
	}
	e.answer.Outcomes = append(e.answer.Outcomes, visible)
	return proto.Size(visible)
}
