package verify

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// cachedAttestationCount bounds the remembered signatures. A seat signs many answers at once.
const cachedAttestationCount = 4096

// EpochError reports an answer that another committee than the current one has attested.
type EpochError struct{ Epoch, CurrentEpoch uint64 }

func (e *EpochError) Error() string {
	return fmt.Sprintf("answer is attested in epoch=%d, expected current_epoch=%d", e.Epoch, e.CurrentEpoch)
}

// CheckAttestedAnswer verifies that a quorum of the current committee has computed the answer to the
// caller's signed ScopedQuery at this round, and returns that answer. committees must be the runtime's
// row from a fresh block. Unless the query names its round, the caller also checks CheckFreshness.
//
// Unlike a proof, the result convinces nobody later: it rests on the seats of one epoch.
func (r *Round) CheckAttestedAnswer(
	committees *pb.RuntimeCommittees, signedQuery *pb.Signed, minRound uint64, attested *pb.AttestedAnswer,
) (*pb.ScopedAnswer, error) {
	query := &pb.ScopedQuery{}
	if err := proto.Unmarshal(signedQuery.GetBody(), query); err != nil {
		return nil, fmt.Errorf("decode scoped query: %w", err)
	}
	switch input := r.Header.Input; {
	case input.Runtime != query.Runtime:
		return nil, fmt.Errorf("answer is attested for runtime=%s, expected %s", input.Runtime, query.Runtime)
	case input.Round < minRound:
		return nil, fmt.Errorf("answer is attested at round=%d, below min_round=%d", input.Round, minRound)
	case query.GetRows().GetRound() != 0 && query.GetRows().GetRound() != input.Round:
		return nil, fmt.Errorf("page is attested at round=%d, expected %d", input.Round, query.GetRows().GetRound())
	case attested.GetEpoch() != committees.GetCurrent().GetEpoch():
		return nil, &EpochError{Epoch: attested.GetEpoch(), CurrentEpoch: committees.GetCurrent().GetEpoch()}
	}
	chain := r.lightClient.chain
	queryHash := chain.Hash(protocol.DomainScopedQuery, signedQuery.Body)
	leaf := chain.HashAttestationLeaf(attested.GetEpoch(), chain.HashHeader(r.Header), queryHash, attested.GetAnswer())
	if err := checkAttestingSeats(committees, attested.GetAttestations()); err != nil {
		return nil, err
	}
	if err := r.lightClient.checkAttestations(committees.Current, leaf, attested.Attestations); err != nil {
		return nil, err
	}
	answer := &pb.ScopedAnswer{}
	if err := proto.Unmarshal(attested.Answer, answer); err != nil {
		return nil, fmt.Errorf("decode attested answer: %w", err)
	}
	if rows := query.GetRows(); rows != nil {
		if err := checkAttestedRows(rows, answer); err != nil {
			return nil, err
		}
	}
	return answer, nil
}

func checkAttestingSeats(committees *pb.RuntimeCommittees, attestations []*pb.Attestation) error {
	active := protocol.FindActiveSeats(committees, committees.GetCurrent())
	var signers protocol.SeatSet
	for index, attestation := range attestations {
		if !active.Has(attestation.GetSeat()) {
			return fmt.Errorf("attesting seat=%d is out of range or convicted or revoked", attestation.GetSeat())
		}
		if index > 0 && attestation.GetSeat() <= attestations[index-1].GetSeat() {
			return fmt.Errorf("attesting seat=%d is repeated or out of order", attestation.GetSeat())
		}
		signers = signers.With(attestation.GetSeat())
	}
	if !protocol.IsQuorum(committees.GetCurrent(), signers) {
		return fmt.Errorf("attesting seats %v are no quorum", slices.Collect(signers.All()))
	}
	return nil
}

func (l *LightClient) checkAttestations(committee *pb.Committee, leaf protocol.Hash, attestations []*pb.Attestation) error {
	members := protocol.ListSeats(committee)
	var batch protocol.SignatureBatch
	var unverified []string
	for _, attestation := range attestations {
		signedHash, err := l.chain.HashAttestation(leaf, attestation.GetPath())
		if err != nil {
			return fmt.Errorf("attestation of seat=%d: %w", attestation.GetSeat(), err)
		}
		nodeKey := members[attestation.Seat].NodeKey
		cacheKey := string(nodeKey) + string(signedHash[:]) + string(attestation.Signature)
		if !l.attestations.Contains(cacheKey) {
			batch.Add(nodeKey, signedHash, attestation.Signature)
			unverified = append(unverified, cacheKey)
		}
	}
	if allValid, _ := batch.Verify(); !allValid {
		return errors.New("an attestation's signature does not cover this query and answer")
	}
	for _, cacheKey := range unverified {
		l.attestations.Add(cacheKey, struct{}{})
	}
	return nil
}

// checkAttestedRows checks the form on which a reader of pages relies to make progress.
func checkAttestedRows(query *pb.RowQuery, answer *pb.ScopedAnswer) error {
	if len(answer.Rows) > int(query.Limit) {
		return fmt.Errorf("attested row_count=%d exceeds limit=%d", len(answer.Rows), query.Limit)
	}
	if len(answer.Rows) == 0 && !answer.Complete {
		return errors.New("attested answer is incomplete and has no row")
	}
	keys := protocol.KeyRange{Start: query.Start, End: query.End}
	for index, row := range answer.Rows {
		if !keys.Contains(row.Key) || index > 0 && bytes.Compare(row.Key, answer.Rows[index-1].Key) <= 0 {
			return fmt.Errorf("attested row index=%d is out of range or out of order", index)
		}
	}
	return nil
}
