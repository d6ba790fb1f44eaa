package attestation

import (
	"cmp"
	"math"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Query is a decoded, well-formed ScopedQuery, whose signature may be unchecked. It is immutable.
type Query struct {
	// Hash is what the account has signed.
	Hash    protocol.Hash
	Account protocol.PublicKey
	Body    *pb.ScopedQuery
	Signed  *pb.Signed

	chain *protocol.Chain
}

// DecodeQuery checks the form of a query for the given runtime. Errors are of type *protocol.RefusalError.
func DecodeQuery(chain *protocol.Chain, runtime string, signed *pb.Signed) (*Query, error) {
	if err := protocol.CheckSize("scoped_query", proto.Size(signed), protocol.MaxScopedQueryBytes); err != nil {
		return nil, err
	}
	body := &pb.ScopedQuery{}
	if err := proto.Unmarshal(signed.GetBody(), body); err != nil {
		return nil, refuseMalformed("decode scoped_query: %v", err)
	}
	if body.Runtime != runtime {
		return nil, refuseMalformed("scoped_query is signed for runtime=%.64q, expected %q", body.Runtime, runtime)
	}
	if err := cmp.Or(
		protocol.CheckPublicKey("account", body.Account),
		protocol.CheckLength("nonce", body.Nonce, protocol.NonceSize),
		protocol.CheckLength("signature", signed.GetSignature(), protocol.SignatureSize),
		validateKind(body),
	); err != nil {
		return nil, err
	}
	hash := chain.Hash(protocol.DomainScopedQuery, signed.Body)
	return &Query{Hash: hash, Account: protocol.PublicKey(body.Account), Body: body, Signed: signed, chain: chain}, nil
}

// FindStreamRound reports whether the query asks for a stream's items from the start of firstRound on, without an end.
func (q *Query) FindStreamRound() (firstRound uint64, isStream bool) {
	if changes := q.Body.GetChanges(); changes != nil {
		return changes.FirstRound, changes.FirstChunk == 0 && changes.RoundCount > 1 && changes.SnapshotStart == nil
	}
	events := q.Body.GetEvents()
	return events.GetFirstRound(), events != nil && events.FirstIndex == 0 && events.LastRound == 0
}

// findHistory returns the logged rounds that the query may need. firstRound is 0 if it needs only the state.
func (q *Query) findHistory() (firstRound, lastRound uint64) {
	if changes := q.Body.GetChanges(); changes != nil {
		return changes.FirstRound, changes.FirstRound + uint64(min(changes.RoundCount, protocol.MaxEventRounds)) - 1
	}
	events := q.Body.GetEvents()
	return events.GetFirstRound(), min(cmp.Or(events.GetLastRound(), math.MaxUint64), events.GetFirstRound()+protocol.MaxEventRounds-1)
}

func (q *Query) needsHistory() bool {
	firstRound, _ := q.findHistory()
	return firstRound > 0
}

// VerifyQueries returns a refusal for each query whose signature is invalid, and nil for the others.
func VerifyQueries(queries []*Query) []error {
	var signatures protocol.SignatureBatch
	for _, query := range queries {
		signatures.Add(query.Body.Account, query.Hash, query.Signed.Signature)
	}
	failures := make([]error, len(queries))
	allValid, valid := signatures.Verify()
	for index, query := range queries {
		if !allValid && !valid[index] {
			failures[index] = protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_INVALID_SIGNATURE,
				"scoped_query is not signed by account=%s for this chain", query.Account)
		}
	}
	return failures
}

func validateKind(body *pb.ScopedQuery) error {
	if rows := body.GetRows(); rows != nil {
		return protocol.CheckReadLimits(protocol.KeyRange{Start: rows.Start, End: rows.End}, rows.Limit)
	}
	if changes := body.GetChanges(); changes != nil {
		return protocol.CheckChangesRequest(changes)
	}
	switch events := body.GetEvents(); {
	case events == nil:
		return refuseMalformed("scoped_query has neither rows nor events nor changes")
	case events.FirstRound == 0:
		return refuseMalformed("first_round=0, but rounds count from 1")
	case events.LastRound != 0 && events.LastRound < events.FirstRound:
		return refuseMalformed("last_round=%d is below first_round=%d", events.LastRound, events.FirstRound)
	}
	return nil
}

func refuseMalformed(format string, args ...any) error {
	return protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_MALFORMED, format, args...)
}
