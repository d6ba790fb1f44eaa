package protocol

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// The field numbers of StoredRounds.rounds, StoredRound.data and RoundData.outcomes.
const storedRoundsField, storedDataField, outcomesField = 1, 1, 3

// MergeRoundData decodes like proto.UnmarshalOptions with Merge and DiscardUnknown, but the outcomes refer to encoded.
// An object for each of them took a third of a backfill's time.
func MergeRoundData(encoded []byte, into *pb.RoundData) error {
	return mergeOtherFields(encoded, into, outcomesField, func(outcome []byte) error {
		into.Outcomes = append(into.Outcomes, slices.Clip(outcome))
		return nil
	})
}

// unmarshalStoredRounds makes one copy of each round's data.
func unmarshalStoredRounds(encoded []byte, into *pb.StoredRounds) error {
	into.Reset()
	return mergeOtherFields(encoded, into, storedRoundsField, func(encodedRound []byte) error {
		round := &pb.StoredRound{}
		into.Rounds = append(into.Rounds, round)
		return mergeOtherFields(encodedRound, round, storedDataField, func(data []byte) error {
			if round.Data == nil {
				round.Data = &pb.RoundData{}
			}
			return MergeRoundData(bytes.Clone(data), round.Data)
		})
	})
}

// mergeOtherFields passes each value of one length-delimited field to handleValue, and merges the other fields into a message.
func mergeOtherFields(encoded []byte, into proto.Message, handled protowire.Number, handleValue func([]byte) error) error {
	for len(encoded) > 0 {
		number, wireType, fieldBytes := protowire.ConsumeField(encoded)
		if fieldBytes < 0 {
			return protowire.ParseError(fieldBytes)
		}
		var err error
		if number == handled && wireType == protowire.BytesType {
			_, _, tagBytes := protowire.ConsumeTag(encoded)
			value, _ := protowire.ConsumeBytes(encoded[tagBytes:])
			err = handleValue(value)
		} else {
			err = proto.UnmarshalOptions{Merge: true, DiscardUnknown: true}.Unmarshal(encoded[:fieldBytes], into)
		}
		if err != nil {
			return err
		}
		encoded = encoded[fieldBytes:]
	}
	return nil
}
