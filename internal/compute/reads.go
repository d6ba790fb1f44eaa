package compute

import (
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// minFreshnessGain is how much newer than the round's own block a TipProof must be to be sent.
const minFreshnessGain = 500 * time.Millisecond

// readRange answers an account that may get proofs.
func (r *replica) readRange(tip *snapshot, account protocol.PublicKey, request *pb.ReadRequest) (*pb.Response, error) {
	source := tip
	if request.Round != 0 && request.Round != tip.round {
		var err error
		if source, err = r.snapshots.acquirePinned(request.Round); err != nil {
			return nil, err
		}
		defer source.release()
	}
	keys := protocol.EncodeApplicationRange(protocol.KeyRange{Start: request.Start, End: request.End})
	proof, err := source.version.Prove(keys, int(request.Limit), protocol.MaxPageBytes)
	if err != nil {
		return nil, err
	}
	if rowCount := len(proof.Rows); rowCount > 0 && protocol.IsReadContinued(request.IsPaged, rowCount, request.Limit) {
		remainder := protocol.KeyRange{Start: protocol.NewPointRange(proof.Rows[rowCount-1].Key).End, End: keys.End}
		if err := source.version.Scan(remainder, func(_, _ []byte) bool {
			r.snapshots.pinSnapshot(source, account, request.Round == 0)
			return false
		}); err != nil {
			return nil, err
		}
	}
	result := &pb.ReadResult{Proof: proof}
	if request.Round == 0 {
		result.Freshness = source.selectFreshness()
	}
	return &pb.Response{Round: source.round, RoundProof: source.proof, Kind: &pb.Response_Read{Read: result}}, nil
}

// selectFreshness returns nil if the round's own block proves freshness about as well.
func (s *snapshot) selectFreshness() *pb.TipProof {
	freshness := s.freshness.Load()
	if freshness == nil || verify.GetBlockTime(freshness.Block).Sub(verify.GetBlockTime(s.proof.Block)) < minFreshnessGain {
		return nil
	}
	return freshness
}

// getProvedTime returns the time of the newest block that shows no later round.
func (s *snapshot) getProvedTime() time.Time {
	return time.Unix(0, max(s.proof.GetBlock().GetHeader().GetTimeUnixNs(), s.freshness.Load().GetBlock().GetHeader().GetTimeUnixNs()))
}

func (r *replica) checkRole(tip *snapshot, account protocol.PublicKey) error {
	if hasRole, err := tip.hasRole(account); hasRole || err != nil {
		return err
	}
	return protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_FORBIDDEN, "account=%s has no role in runtime=%s at round=%d", account, r.runtime, tip.round)
}
