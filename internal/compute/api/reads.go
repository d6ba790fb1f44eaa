package api

import (
	"time"

	"github.com/maren-ledger/maren/internal/compute/state"
	"github.com/maren-ledger/maren/internal/execution/scopes"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// minFreshnessGain is how much newer than the round's own block a TipProof must be to be sent.
const minFreshnessGain = 500 * time.Millisecond

// readRange answers an account that may get proofs.
func (r *Runtime) readRange(tip *state.Snapshot, account protocol.PublicKey, request *pb.ReadRequest) (*pb.Response, error) {
	source := tip
	if request.Round != 0 && request.Round != tip.Round {
		var err error
		if source, err = r.acquirePinned(request.Round); err != nil {
			return nil, err
		}
		defer r.releaseSnapshot(source)
	}
	keys := protocol.EncodeReadRange(protocol.KeyRange{Start: request.Start, End: request.End}, request.ReadsRoles)
	proof, err := source.Version.Prove(keys, int(request.Limit), protocol.MaxPageBytes)
	if err != nil {
		return nil, err
	}
	if rowCount := len(proof.Rows); rowCount > 0 && protocol.IsReadContinued(request.IsPaged, rowCount, request.Limit) {
		remainder := protocol.KeyRange{Start: protocol.NewPointRange(proof.Rows[rowCount-1].Key).End, End: keys.End}
		hasNextPage := false
		if err := source.Version.Scan(remainder, func(_, _ []byte) bool {
			hasNextPage = true
			return false
		}); err != nil {
			return nil, err
		}
		if hasNextPage {
			r.pinPagedRound(source, account, request.Round == 0)
		}
	}
	result := &pb.ReadResult{Proof: proof}
	if request.Round == 0 {
		result.Freshness = selectFreshness(source)
	}
	return &pb.Response{Round: source.Round, RoundProof: source.Proof, Kind: &pb.Response_Read{Read: result}}, nil
}

// readRoles needs admin or auditor also in a runtime whose rows every role may read.
func (r *Runtime) readRoles(tip *state.Snapshot, account protocol.PublicKey, request *pb.ReadRequest) (*pb.Response, error) {
	roles, err := tip.ListRoles(account)
	if err != nil {
		return nil, err
	}
	if !scopes.HasFullAccess(roles) {
		return nil, protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_FORBIDDEN,
			"account=%s needs the role admin or auditor to list the roles of runtime=%s at round=%d", account, r.name, tip.Round)
	}
	return r.readRange(tip, account, request)
}

// pinPagedRound also keeps the rounds after a first page, because the client continues at its second host's round.
func (r *Runtime) pinPagedRound(source *state.Snapshot, account protocol.PublicKey, isFirstPage bool) {
	r.snapshots.PinSnapshot(source, account, isFirstPage)
	if isFirstPage {
		r.replica.ReportDemand()
	}
}

// selectFreshness returns nil if the round's own block proves freshness about as well.
func selectFreshness(s *state.Snapshot) *pb.TipProof {
	freshness := s.Freshness.Load()
	if freshness == nil || verify.GetBlockTime(freshness.Block).Sub(verify.GetBlockTime(s.Proof.Block)) < minFreshnessGain {
		return nil
	}
	return freshness
}

func (r *Runtime) checkRole(tip *state.Snapshot, account protocol.PublicKey) error {
	if hasRole, err := tip.HasRole(account); hasRole || err != nil {
		return err
	}
	return protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_FORBIDDEN, "account=%s has no role in runtime=%s at round=%d", account, r.name, tip.Round)
}
