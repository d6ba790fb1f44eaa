package protocol

import (
	"bytes"

	"github.com/maren-ledger/maren/internal/wire"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// A validator decodes every vote and commitment twice, once from each hub. The general decoder allocates three times
// for each, and finds its oneof wrapper by reflection.

// batchEntry holds a ConsensusMessage together with the wrapper that a vote needs.
type batchEntry struct {
	message pb.ConsensusMessage
	kind    pb.ConsensusMessage_Vote
}

// readConsensusBatch reports false for an unusual encoding, which the general decoder must then read.
// The entries share their memory, apart from their contents.
func readConsensusBatch(reader wire.Reader, into *pb.ConsensusBatch) (wasRead bool) {
	into.Reset()
	entries := make([]batchEntry, reader.CountElements(1))
	into.Messages = make([]*pb.ConsensusMessage, len(entries))
	for index := range entries {
		element, _ := reader.ReadElement(1)
		if !entries[index].readElement(element) {
			return false
		}
		into.Messages[index] = &entries[index].message
	}
	into.Forward = reader.ReadVarint(2) != 0
	into.BlockIntervalUs = uint32(reader.ReadVarint(15))
	return reader.IsDone()
}

func (e *batchEntry) readElement(element wire.Reader) (wasRead bool) {
	if vote, isVote := element.ReadElement(1); isVote {
		e.kind.Vote = bytes.Clone(vote)
		e.message.Kind = &e.kind
		return element.IsDone()
	}
	if transaction, isTransaction := element.ReadElement(3); isTransaction {
		e.message.Kind = &pb.ConsensusMessage_Transaction{Transaction: bytes.Clone(transaction)}
		return element.IsDone()
	}
	return Unmarshal(element, &e.message) == nil
}
