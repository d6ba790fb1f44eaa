package round

import (
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// proposeBacklog returns the action that sends the first proposal.
func proposeBacklog(t *testing.T, engineVersion uint32, transactionCount int) Send {
	s := startLargeScenario(t, "start node=p1 primary=(p1,p2) backup=(b1)")
	s.committee.EngineVersion = engineVersion
	s.addBacklog("a", transactionCount)
	for range 2 {
		actions, _ := s.machine.Advance(s.now)
		for _, action := range actions {
			if seal, isSeal := action.(SealBatch); isSeal {
				s.machine.HandleSealedBatch(s.now, seal.Run(testChain))
			} else if send, _ := action.(Send); send.Message.GetProposal() != nil {
				return send
			}
		}
	}
	require.FailNow(t, "no proposal was sent")
	return Send{}
}

func TestCompressedProposalDecodesToThePlainOne(t *testing.T) {
	send := proposeBacklog(t, minCompressionEngineVersion, 200)
	require.NotNil(t, send.Compressed)
	require.Less(t, proto.Size(send.Compressed), proto.Size(send.Message)*3/4)
	received := proto.CloneOf(send.Compressed)
	require.Equal(t, len(send.Message.GetProposal().Batch), GetDecompressedSize(received))
	require.NoError(t, DecompressMessage(received))
	require.True(t, proto.Equal(send.Message, received))
}

func TestSmallProposalsAndThoseOfReleasedEnginesAreNotCompressed(t *testing.T) {
	require.Nil(t, proposeBacklog(t, minCompressionEngineVersion, 10).Compressed)
	require.Nil(t, proposeBacklog(t, minCompressionEngineVersion-1, 200).Compressed)
}

func TestInvalidCompressedBatchIsRefused(t *testing.T) {
	valid := s2.Encode(nil, make([]byte, 1000))
	withBatch := buildCompressedMessage(&pb.Proposal{}, valid)
	withBatch.GetProposal().Batch = []byte{1}
	for name, message := range map[string]*pb.PeerMessage{
		"too large":      buildCompressedMessage(&pb.Proposal{}, s2.Encode(nil, make([]byte, maxEncodedBatchBytes+1))),
		"truncated":      buildCompressedMessage(&pb.Proposal{}, valid[:len(valid)-1]),
		"invalid length": buildCompressedMessage(&pb.Proposal{}, []byte{0xff}),
		"no proposal":    {Kind: NewHeartbeat().Kind, CompressedBatch: valid},
		"two batches":    withBatch,
	} {
		require.ErrorContains(t, DecompressMessage(message), "compressed_batch", name)
		require.LessOrEqual(t, GetDecompressedSize(message), maxEncodedBatchBytes, name)
	}
}
