package verify

import (
	"errors"
	"fmt"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// ChangePage is a verified pb.ChangePage.
type ChangePage struct {
	Chunks []ChangeChunk
	// IsFull means that the page says nothing about later rounds. Any other page ends with the round that it was
	// checked against, and needs CheckFreshness.
	IsFull bool
	// Rows continue a snapshot in the state after that round, unless IsFull is set. Their keys are store keys.
	Rows []*pb.Row
	// EndsSnapshot reports a proof that no row follows Rows.
	EndsSnapshot bool
}

// ChangeChunk is a part of the application's writes in a round. All parts together are an encoded WriteLog.
type ChangeChunk struct {
	Header    *pb.RoundHeader
	Data      []byte
	EndsRound bool
}

// CheckChangePage verifies that an untrusted page answers request, and omits no round, write or row.
func (r *Round) CheckChangePage(request *pb.ChangesRequest, page *pb.ChangePage) (*ChangePage, error) {
	headers, err := r.checkAncestors(request.FirstRound, page.GetHeaders())
	if err != nil {
		return nil, err
	}
	verified := &ChangePage{}
	position := protocol.NewChangePosition(request)
	for index, chunk := range page.GetChunks() {
		if position.IsPageFull() || position.Round-request.FirstRound >= uint64(len(headers)) {
			return nil, fmt.Errorf("chunk_index=%d is beyond the end of the page", index)
		}
		header := headers[position.Round-request.FirstRound]
		if err := r.lightClient.chain.CheckChangeChunk(header, position.Chunk, chunk); err != nil {
			return nil, err
		}
		verified.Chunks = append(verified.Chunks, ChangeChunk{Header: header, Data: chunk.GetData(), EndsRound: position.AddChunk(chunk)})
	}
	if verified.IsFull = position.IsPageFull(); verified.IsFull {
		return verified, nil
	}
	if round := r.Header.Input.Round; request.FirstRound > 0 && position.Round != round+1 {
		return nil, fmt.Errorf("page is not full and ends before round=%d, expected the end of round=%d", position.Round, round)
	}
	if request.SnapshotStart != nil {
		verified.Rows = page.GetRows().GetRows()
		verified.EndsSnapshot, err = r.checkSnapshotRows(request.SnapshotStart, page.GetRows())
	}
	return verified, err
}

// DecodeAttestedChanges takes the changes of an answer that CheckAttestedAnswer has returned for request. It checks only the
// form on which a reader relies.
func DecodeAttestedChanges(request *pb.ChangesRequest, changes *pb.ScopedChanges) (*ChangePage, error) {
	page := changes.GetPage()
	decoded := &ChangePage{IsFull: changes.GetIsFull(), Rows: page.GetRows().GetRows(), EndsSnapshot: changes.GetEndsSnapshot()}
	lacksRows := request.SnapshotStart != nil && !decoded.IsFull && !decoded.EndsSnapshot && len(decoded.Rows) == 0
	if page == nil || len(page.Headers) != len(page.Chunks) || lacksRows || slices.ContainsFunc(decoded.Rows, func(row *pb.Row) bool { return len(row.Key) == 0 }) {
		return nil, errors.New("attested page of changes is malformed")
	}
	position := protocol.NewChangePosition(request)
	for index, chunk := range page.Chunks {
		header := page.Headers[index]
		if err := protocol.ValidateHeader(header); err != nil || header.Input.Round != position.Round {
			return nil, fmt.Errorf("attested chunk_index=%d has no valid header of round=%d", index, position.Round)
		}
		decoded.Chunks = append(decoded.Chunks, ChangeChunk{Header: header, Data: chunk.Data, EndsRound: position.AddChunk(chunk)})
	}
	return decoded, nil
}

// checkAncestors returns the headers from firstRound through the round itself, and none for firstRound 0.
func (r *Round) checkAncestors(firstRound uint64, ancestors []*pb.RoundHeader) ([]*pb.RoundHeader, error) {
	child := r.Header
	if firstRound == 0 || firstRound > child.Input.Round {
		return nil, nil
	}
	if count := child.Input.Round - firstRound; uint64(len(ancestors)) != count {
		return nil, fmt.Errorf("page at round=%d has header_count=%d, expected %d", child.Input.Round, len(ancestors), count)
	}
	for _, header := range slices.Backward(ancestors) {
		if err := protocol.ValidateHeader(header); err != nil {
			return nil, err
		}
		if !r.lightClient.chain.HashHeader(header).Equal(child.Input.ParentHash) {
			return nil, fmt.Errorf("header is not the parent of round=%d", child.Input.Round)
		}
		child = header
	}
	return append(slices.Clip(ancestors), r.Header), nil
}

// checkSnapshotRows also refuses a short page, with which a host could prolong a snapshot at will.
func (r *Round) checkSnapshotRows(start []byte, proof *pb.RangeProof) (complete bool, err error) {
	complete, err = r.CheckRead(ReadQuery{Runtime: r.Header.Input.Runtime, Keys: protocol.KeyRange{Start: start}}, proof)
	if err != nil || complete {
		return complete, err
	}
	sizeBytes := 0
	for _, row := range proof.Rows {
		sizeBytes += len(row.Key) + len(row.Value)
	}
	if len(proof.Rows) < protocol.MaxSnapshotRows && sizeBytes < protocol.MaxPageBytes {
		return false, fmt.Errorf("incomplete page of a snapshot has only row_count=%d with size_bytes=%d", len(proof.Rows), sizeBytes)
	}
	return false, nil
}
