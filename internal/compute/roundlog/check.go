package roundlog

import (
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// CheckRound checks untrusted data against a proven round, and returns only the parts that it checked.
func CheckRound(chain *protocol.Chain, proven *verify.Round, data *pb.RoundData, withWriteLog bool) (Round, error) {
	round, err := checkHashes(chain, proven, data, withWriteLog)
	if err == nil {
		round.Outcomes, err = protocol.DecodeOutcomes(round.Data.Outcomes)
	}
	return round, err
}

// CheckGapRound is CheckRound for a round that only FillGap will get. It leaves the outcomes encoded, and does most of
// FillGap's work, which can thus use several cores.
func CheckGapRound(chain *protocol.Chain, proven *verify.Round, data *pb.RoundData) (Round, error) {
	round, err := checkHashes(chain, proven, data, false)
	if err != nil {
		return round, err
	}
	buffer := getWriteBuffer(0)
	defer writeBuffers.Put(buffer)
	prepared, err := newReceiptRecord(round, buffer)
	round.prepared = new(prepared.compressPayload())
	return round, err
}

func checkHashes(chain *protocol.Chain, proven *verify.Round, data *pb.RoundData, withWriteLog bool) (round Round, err error) {
	round.Proof, round.Data = proven.Proof, &pb.RoundData{Header: proven.Header, Outcomes: data.GetOutcomes()}
	check := chain.CheckOutcomes
	if withWriteLog {
		round.Data.WriteLog, check = data.GetWriteLog(), chain.CheckRoundData
	} else if part := data.GetApplicationWrites(); part != nil {
		if err := chain.CheckApplicationWrites(proven.Header, part); err != nil {
			return round, err
		}
		round.Data.ApplicationWrites = &pb.ApplicationWrites{Encoded: part.Encoded, Salt: part.Salt, EngineHash: part.EngineHash}
	}
	_, err = check(round.Data)
	return round, err
}
