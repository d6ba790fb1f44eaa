package protocol

import (
	"fmt"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// MinChangeEngineVersion is the first engine version whose rounds have verifiable changes.
const MinChangeEngineVersion = 4

// CheckChangesRequest returns a *RefusalError unless a node serves request.
func CheckChangesRequest(request *pb.ChangesRequest) error {
	const malformed = pb.RefusalCode_REFUSAL_CODE_MALFORMED
	if count := request.GetRoundCount(); count < 1 || count > MaxChangeRounds {
		return Refusef(malformed, "round_count=%d is outside [1, %d]", count, MaxChangeRounds)
	}
	if request.FirstRound == 0 && request.SnapshotStart == nil {
		return Refusef(malformed, "first_round=0 needs a snapshot_start")
	}
	return CheckSize("snapshot_start", len(request.SnapshotStart), MaxKeyBytes)
}

// ChangePosition tracks the chunks of a ChangePage, for the node that builds it and the client that verifies it.
type ChangePosition struct {
	// Round and Chunk identify the next chunk.
	Round uint64
	Chunk uint32

	remainingRounds uint32
	sizeBytes       int
}

// NewChangePosition returns the position of the first chunk that request asks for.
func NewChangePosition(request *pb.ChangesRequest) ChangePosition {
	return ChangePosition{Round: request.FirstRound, Chunk: request.FirstChunk, remainingRounds: request.RoundCount}
}

// IsPageFull reports whether the page takes no further chunk.
func (p *ChangePosition) IsPageFull() bool {
	return p.remainingRounds == 0 || p.sizeBytes >= MaxPageBytes
}

// AddChunk moves past a chunk, and reports whether it was the last of its round.
func (p *ChangePosition) AddChunk(chunk *pb.ChangeChunk) (endsRound bool) {
	p.sizeBytes += len(chunk.Data)
	if int(p.Chunk) < len(chunk.OtherChunkHashes)/HashSize {
		p.Chunk++
		return false
	}
	p.Round, p.Chunk = p.Round+1, 0
	p.remainingRounds--
	return true
}

// BuildChangeChunk returns a *RefusalError if part has no chunk with that index.
func (c *Chain) BuildChangeChunk(part *pb.ApplicationWrites, index uint32) (*pb.ChangeChunk, error) {
	chunks := splitChunks(part)
	if int64(index) >= int64(len(chunks)) {
		return nil, Refusef(pb.RefusalCode_REFUSAL_CODE_MALFORMED, "first_chunk=%d is not below chunk_count=%d", index, len(chunks))
	}
	otherHashes := c.appendChunkHashes(c.appendChunkHashes(nil, chunks[:index]), chunks[index+1:])
	return &pb.ChangeChunk{Data: chunks[index], OtherChunkHashes: otherHashes, Salt: part.Salt, EngineHash: part.EngineHash}, nil
}

// CheckChangeChunk verifies that an untrusted chunk has that index in the round of header.
func (c *Chain) CheckChangeChunk(header *pb.RoundHeader, index uint32, chunk *pb.ChangeChunk) error {
	others := chunk.GetOtherChunkHashes()
	if len(others)%HashSize != 0 || int64(index) > int64(len(others)/HashSize) {
		return fmt.Errorf("round=%d: other_chunk_hashes has size_bytes=%d, which is invalid for chunk_index=%d",
			header.GetInput().GetRound(), len(others), index)
	}
	hash, offset := c.Hash(DomainChangeChunk, chunk.GetData()), int(index)*HashSize
	return c.checkChunkHashes(header, chunk.GetSalt(), slices.Concat(others[:offset], hash[:], others[offset:]), chunk.GetEngineHash())
}

// BuildChangePage returns the chunks that request asks for, of rounds up to tipRound. readRound returns data without
// the write log, or nil to end the page as a full one. The page has the header of each chunk.
func (c *Chain) BuildChangePage(
	request *pb.ChangesRequest, tipRound uint64, readRound func(number uint64) (*pb.RoundData, error),
) (page *pb.ChangePage, isFull bool, _ error) {
	page = &pb.ChangePage{}
	position := NewChangePosition(request)
	// Only the last chunk of a round is smaller than a page, so a page has one chunk of each round.
	for position.Round > 0 && position.Round <= tipRound && !position.IsPageFull() {
		data, err := readRound(position.Round)
		if err != nil {
			return nil, false, err
		}
		if data == nil {
			return page, true, nil
		}
		if data.ApplicationWrites == nil {
			return nil, false, Refusef(pb.RefusalCode_REFUSAL_CODE_PRUNED,
				"round=%d has no changes to verify, because it ran before engine_version=%d", position.Round, MinChangeEngineVersion)
		}
		chunk, err := c.BuildChangeChunk(data.ApplicationWrites, position.Chunk)
		if err != nil {
			return nil, false, err
		}
		page.Chunks, page.Headers = append(page.Chunks, chunk), append(page.Headers, data.Header)
		position.AddChunk(chunk)
	}
	return page, position.IsPageFull(), nil
}
