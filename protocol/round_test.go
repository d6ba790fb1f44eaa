package protocol_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// buildRoundData sets every field of the header.
func buildRoundData() *pb.RoundData {
	hash := testChain.Hash(protocol.DomainWriteLog)
	outcomes := [][]byte{protocol.Marshal(&pb.Outcome{TransactionId: hash[:], Error: "forbidden"})}
	root := testChain.BuildOutcomeTree(outcomes).Root()
	return &pb.RoundData{Outcomes: outcomes, Header: &pb.RoundHeader{
		Input:  &pb.RoundInput{Runtime: "kv", DescriptorHash: hash[:], Epoch: 2, Round: 3, ParentHash: hash[:], TimeUnixMs: 4, ProposerSeat: 2, BatchHash: hash[:]},
		Output: &pb.RoundOutput{StateRoot: hash[:], OutcomesRoot: root[:], WriteLogHash: hash[:], OutcomeCount: 1, Full: true},
	}}
}

// buildCommitment returns a committee of 2+1 and the votes of seats 0 and 1.
func buildCommitment() (*pb.RuntimeCommittees, *pb.Commitment) {
	commitment := &pb.Commitment{Header: buildRoundData().Header, SignerSeats: 0b011}
	committee := &pb.Committee{Epoch: 2, Quorum: 2, DescriptorHash: commitment.Header.Input.DescriptorHash}
	for seat := range byte(3) {
		key := protocol.NewPrivateKey([protocol.SeedSize]byte{seat})
		committee.Members = append(committee.Members, &pb.Member{Operator: fmt.Sprint(seat), NodeKey: key.PublicBytes()})
		if seat < 2 {
			commitment.Signatures = append(commitment.Signatures, key.Sign(testChain.HashHeader(commitment.Header))...)
		}
	}
	return &pb.RuntimeCommittees{Current: committee}, commitment
}

func TestHeaderHashCoversEveryField(t *testing.T) {
	header := buildRoundData().Header
	original := testChain.HashHeader(header)
	for _, part := range []protoreflect.Message{header.Input.ProtoReflect(), header.Output.ProtoReflect()} {
		fields := part.Descriptor().Fields()
		for index := range fields.Len() {
			field, value := fields.Get(index), part.Get(fields.Get(index))
			part.Clear(field)
			require.NotEqual(t, original, testChain.HashHeader(header), field.Name())
			part.Set(field, value)
		}
	}
}

func TestCommitmentNeedsExactlyAQuorumOfActiveSeats(t *testing.T) {
	committees, commitment := buildCommitment()
	_, err := protocol.CheckCommitment(committees, commitment)
	require.NoError(t, err)
	for expected, edit := range map[string]func(){
		"signer_count=1":            func() { commitment.SignerSeats = 0b001 },
		"signer_count=3":            func() { commitment.SignerSeats = 0b111 },
		"signer seats [63]":         func() { commitment.SignerSeats = 1<<63 | 1 },
		"signer seats [1]":          func() { committees.Convictions = []*pb.Conviction{{Operator: "1"}} },
		"signer seats [0]":          func() { committees.Current.RevokedSeats = 1 },
		"proposer_seat=64":          func() { commitment.Header.Input.ProposerSeat = 64 },
		"epoch=1 has no committee":  func() { commitment.Header.Input.Epoch = 1 },
		"descriptor_hash=":          func() { committees.Current.DescriptorHash = nil },
		"signatures: size_bytes=64": func() { commitment.Signatures = commitment.Signatures[:64] },
		"state_root: size_bytes=0":  func() { commitment.Header.Output = nil },
		"time_unix_ms=-1":           func() { commitment.Header.Input.TimeUnixMs = -1 },
		"round input is missing":    func() { commitment.Header = nil },
	} {
		committees, commitment = buildCommitment()
		edit()
		_, err := protocol.CheckCommitment(committees, commitment)
		require.ErrorContains(t, err, expected)
	}
}

func TestProposerIsTheNextActiveSeatFromTheTip(t *testing.T) {
	committees, commitment := buildCommitment()
	for revokedSeats, expected := range map[uint64]uint32{0b000: 2, 0b100: 0, 0b101: 1, 0b111: 0} {
		committees.Current.RevokedSeats = revokedSeats
		seat, found := protocol.FindProposerSeat(committees, commitment.Header)
		require.Equal(t, expected, seat)
		require.Equal(t, revokedSeats != 0b111, found)
	}
	committees.Current.Epoch, committees.Current.RevokedSeats = 3, 0
	seat, _ := protocol.FindProposerSeat(committees, commitment.Header)
	require.Zero(t, seat)
}

func TestOutcomesMustMatchTheCountInTheHeader(t *testing.T) {
	data := buildRoundData()
	data.Header.Output.OutcomeCount++
	_, err := testChain.CheckRoundData(data)
	require.ErrorContains(t, err, "expected outcome_count=2")
}

func FuzzCheckCommitment(f *testing.F) {
	committees, genuine := buildCommitment()
	f.Add(protocol.Marshal(genuine))
	f.Add(protocol.Marshal(&pb.Commitment{Header: genuine.Header, SignerSeats: 0b110, Signatures: genuine.Signatures}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		commitment, accepted := &pb.Commitment{}, false
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, commitment) != nil {
			return
		}
		if committee, err := protocol.CheckCommitment(committees, commitment); err == nil {
			var batch protocol.SignatureBatch
			testChain.AddCommitmentSignatures(&batch, committee, commitment)
			accepted, _ = batch.Verify()
		}
		require.Equal(t, proto.Equal(genuine, commitment), accepted)
	})
}

func FuzzCheckRoundData(f *testing.F) {
	genuine := buildRoundData()
	f.Add([]byte{}, genuine.Outcomes[0], uint8(1))
	f.Add([]byte{}, genuine.Outcomes[0], uint8(2))
	f.Add([]byte{1}, genuine.Outcomes[0], uint8(1))
	f.Add([]byte{}, []byte{1}, uint8(1))
	f.Fuzz(func(t *testing.T, writeLog, outcome []byte, outcomeCount uint8) {
		data := &pb.RoundData{Header: genuine.Header, WriteLog: writeLog, Outcomes: slices.Repeat([][]byte{outcome}, int(outcomeCount))}
		_, err := testChain.CheckRoundData(data)
		require.Equal(t, proto.Equal(genuine, data), err == nil)
		outcomes, _ := protocol.DecodeOutcomes(data.Outcomes)
		for _, decoded := range outcomes {
			require.Len(t, decoded.TransactionId, protocol.HashSize)
		}
	})
}
