package roundlog

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"regexp"
	"slices"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

var writeAheadFilePattern = regexp.MustCompile(`^write-ahead-\d$`)

// A group of the write-ahead log is a protobuf message with these repeated fields, compressed with S2.
const (
	proposalField protowire.Number = iota + 1
	// storedRoundField lacks the block, which is that of the preceding blockField. Rounds often share one.
	storedRoundField
	blockField
)

type writeAheadRecords struct {
	proposals []*pb.Proposal
	rounds    []Round
}

// encodeGroup uses the capacity of buffer.
func (r writeAheadRecords) encodeGroup(buffer []byte) (group []byte, err error) {
	encoded := getWriteBuffer(0)
	defer writeBuffers.Put(encoded)
	appendField := func(field protowire.Number, message proto.Message) {
		if err == nil {
			*encoded = protowire.AppendVarint(protowire.AppendTag(*encoded, field, protowire.BytesType), uint64(proto.Size(message)))
			*encoded, err = proto.MarshalOptions{}.MarshalAppend(*encoded, message)
		}
	}
	for _, proposal := range r.proposals {
		appendField(proposalField, proposal)
	}
	var block []byte
	for _, round := range r.rounds {
		if !bytes.Equal(round.encodedBlock, block) {
			block = round.encodedBlock
			*encoded = protowire.AppendBytes(protowire.AppendTag(*encoded, blockField, protowire.BytesType), block)
		}
		appendField(storedRoundField, &pb.StoredRound{Data: round.Data, Proof: &pb.RoundProof{Commitment: round.Proof.Commitment}})
	}
	return s2.Encode(buffer[:cap(buffer)], *encoded), err
}

func (r *writeAheadRecords) decodeGroup(group []byte) error {
	encoded, err := s2.Decode(nil, group)
	var block *pb.SignedBlock
	for len(encoded) > 0 && err == nil {
		field, _, tagBytes := protowire.ConsumeTag(encoded)
		value, valueBytes := protowire.ConsumeBytes(encoded[max(tagBytes, 0):])
		if tagBytes < 0 || valueBytes < 0 {
			return protowire.ParseError(min(tagBytes, valueBytes))
		}
		encoded = encoded[tagBytes+valueBytes:]
		switch field {
		case proposalField:
			proposal := &pb.Proposal{}
			err = proto.Unmarshal(value, proposal)
			r.proposals = append(r.proposals, proposal)
		case blockField:
			block = &pb.SignedBlock{}
			err = proto.Unmarshal(value, block)
		default:
			stored := &pb.StoredRound{Proof: &pb.RoundProof{Block: block}}
			err = proto.UnmarshalOptions{Merge: true}.Unmarshal(value, stored)
			r.rounds = append(r.rounds, Round{Data: stored.Data, Proof: stored.Proof})
		}
	}
	return err
}

// readWriteAheadFiles returns every readable record. lossErr is set if the files may have held others.
func (d *directory) readWriteAheadFiles() (records writeAheadRecords, lossErr, _ error) {
	for number := range uint64(writeAheadFileCount) {
		name := getWriteAheadName(number)
		content, err := d.readFile(name)
		if errors.Is(err, os.ErrNotExist) {
			if slices.Contains(d.listInventory(writeAheadIndex), number) {
				lossErr = d.reportDamage(name, "the file is missing")
			}
			continue
		} else if err != nil {
			return writeAheadRecords{}, nil, err
		}
		reader := writeAheadReader{content: content, correctsBits: d.acceptsDamage}
		for _, group := range reader.listGroups() {
			var decoded writeAheadRecords
			if err := decoded.decodeGroup(group); err != nil {
				lossErr = d.reportDamage(name, err.Error())
				continue
			}
			records.proposals = append(records.proposals, decoded.proposals...)
			records.rounds = append(records.rounds, decoded.rounds...)
		}
		if reader.isDamaged {
			lossErr = d.reportDamage(name, "a sector is invalid or missing")
		}
	}
	slices.SortStableFunc(records.rounds, func(a, b Round) int { return cmp.Compare(a.getNumber(), b.getNumber()) })
	return records, lossErr, nil
}

// recoverWriteAhead moves what a crash has left in the write-ahead log into the streams.
func (l *Log) recoverWriteAhead() error {
	records, lossErr, err := l.directory.readWriteAheadFiles()
	if err := cmp.Or(err, lossErr); err != nil {
		return err
	}
	if err := l.replayRecords(records); err != nil {
		return err
	}
	// Sealing leaves no file open.
	for _, recovered := range l.listStreams() {
		if err := recovered.sealAllSegments(); err != nil {
			return err
		}
	}
	return l.writeAhead.removeFiles()
}

// replayRecords appends those that the streams lack.
func (l *Log) replayRecords(records writeAheadRecords) error {
	for _, proposal := range records.proposals {
		if err := l.appendProposal(writeAtOnce, proposal); err != nil && !l.directory.isAcceptedDamage(err) {
			return err
		}
	}
	for _, round := range records.rounds {
		_, dataErr := l.GetData(round.getNumber())
		_, proof, err := l.GetProof(round.getNumber())
		err = cmp.Or(dataErr, err)
		if errors.Is(err, ErrNotFound) || l.directory.isAcceptedDamage(err) || err == nil && IsPlaceholder(proof) && !IsPlaceholder(round.Proof) {
			err = l.AppendRound(round)
		}
		if err != nil && !l.directory.isAcceptedDamage(err) {
			return err
		}
	}
	return nil
}
