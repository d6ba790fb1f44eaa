package attestation

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/execution/scopes"
	"github.com/maren-ledger/maren/internal/reuse"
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
	// IsIdle means that the answer to a stream's query reaches the evaluated round, and has no item.
	IsIdle bool
	// Cost estimates the CPU time of the evaluation. It is also set with an error.
	Cost time.Duration
}

type evaluation struct {
	round   Round
	scopes  *scopes.Scopes
	account protocol.PublicKey
	roles   []string

	// encodedItems precedes the encoding of answer. It holds fields with lower numbers than any that answer sets.
	encodedItems []byte
	answer       pb.ScopedAnswer
	isIdle       bool
	cost         time.Duration
}

// Evaluate answers a query with the roles that its account has in round.
func Evaluate(round Round, readScopes *scopes.Scopes, query *Query) (Answer, error) {
	buffer := answerBuffers.Get()
	defer answerBuffers.Put(buffer)
	answer, err := evaluateInto(buffer, round, readScopes, query)
	answer.Encoded = slices.Clone(answer.Encoded)
	return answer, err
}

// answerBuffers spares a seat, which keeps only an answer's hash, the allocation of the answer.
var answerBuffers reuse.Pool[[]byte]

// evaluateInto returns an answer that refers to buffer.
func evaluateInto(buffer *[]byte, round Round, readScopes *scopes.Scopes, query *Query) (Answer, error) {
	roles, err := round.ListRoles(query.Account)
	if err != nil {
		return Answer{}, err
	}
	e := &evaluation{round: round, scopes: readScopes, account: query.Account, roles: roles, cost: protocol.RequestCost, encodedItems: (*buffer)[:0]}
	rows := query.Body.GetRows()
	switch {
	case len(roles) == 0:
		err = protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_FORBIDDEN,
			"account=%s has no role at round=%d", e.account, round.GetHeader().GetInput().GetRound())
	case rows != nil:
		err = e.readRows(protocol.KeyRange{Start: rows.Start, End: rows.End}, int(rows.Limit))
	case query.Body.GetChanges() != nil:
		err = e.readChanges(query.chain, query.Body.GetChanges())
	default:
		err = e.readEvents(query.Body.GetEvents())
	}
	if err != nil {
		return Answer{Cost: e.cost}, err
	}
	if *buffer, err = (proto.MarshalOptions{Deterministic: true}).MarshalAppend(e.encodedItems, &e.answer); err != nil {
		return Answer{Cost: e.cost}, err
	}
	answer := Answer{Encoded: *buffer, IsIdle: e.isIdle}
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
