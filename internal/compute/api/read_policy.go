package api

import (
	"context"
	"slices"

	"github.com/maren-ledger/maren/internal/compute/state"
	"github.com/maren-ledger/maren/internal/execution/scopes"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// readPolicy says who may read what in the epochs that matter now. It is immutable.
type readPolicy struct {
	committees *pb.RuntimeCommittees
	// scopesByDescriptor lacks the hash of a descriptor whose module the node does not have yet.
	scopesByDescriptor map[string]*scopes.Scopes
}

// findScopes accepts a nil policy. Unknown scopes are an error, because nil scopes restrict nothing.
func (p *readPolicy) findScopes(epoch uint64) (*scopes.Scopes, error) {
	for _, committee := range p.listCommittees() {
		if readScopes, found := p.scopesByDescriptor[string(committee.DescriptorHash)]; found && committee.Epoch == epoch {
			return readScopes, nil
		}
	}
	return nil, protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_BEHIND, "the node does not have the read scopes of epoch=%d", epoch)
}

func (p *readPolicy) getCurrentEpoch() uint64 {
	if p == nil {
		return 0
	}
	return p.committees.GetCurrent().GetEpoch()
}

func (p *readPolicy) listCommittees() (committees []*pb.Committee) {
	if p == nil {
		return nil
	}
	for _, committee := range []*pb.Committee{p.committees.GetCurrent(), p.committees.GetNext(), p.committees.GetPrevious()} {
		if committee != nil {
			committees = append(committees, committee)
		}
	}
	return committees
}

// UpdateReadPolicy loads the scopes of each new descriptor, and tries again for those that are missing.
func (r *Runtime) UpdateReadPolicy(ctx context.Context, committees *pb.RuntimeCommittees) {
	var known map[string]*scopes.Scopes
	if previous := r.readPolicy.Load(); previous != nil {
		known = previous.scopesByDescriptor
	}
	hasScopes, hasSeat := false, false
	policy := &readPolicy{committees: committees, scopesByDescriptor: map[string]*scopes.Scopes{}}
	for _, committee := range policy.listCommittees() {
		hasSeat = hasSeat || slices.ContainsFunc(protocol.ListSeats(committee), func(seat *pb.Member) bool { return seat.Node == r.node.Name })
		readScopes, found := known[string(committee.DescriptorHash)]
		if !found {
			var err error
			if readScopes, err = r.replica.LoadScopes(ctx, committee.DescriptorHash); err != nil {
				r.logger.Debug("read scopes not loaded", "epoch", committee.Epoch, "error", err)
				continue
			}
		}
		policy.scopesByDescriptor[string(committee.DescriptorHash)] = readScopes
		hasScopes = hasScopes || !readScopes.IsUnrestricted()
	}
	// Only a seat is asked to attest at the round of another host.
	r.snapshots.SetKeepsRecentRounds(hasScopes && hasSeat)
	r.readPolicy.Store(policy)
}

// mayGetProofs reports whether an account may see every row, outcome and receipt, as a proof can show them.
func (r *Runtime) mayGetProofs(tip *state.Snapshot, account protocol.PublicKey) (bool, error) {
	policy := r.readPolicy.Load()
	readScopes, scopesErr := policy.findScopes(policy.getCurrentEpoch())
	if scopesErr == nil && readScopes.IsUnrestricted() {
		return tip.HasRole(account)
	}
	roles, err := tip.ListRoles(account)
	if err != nil || len(roles) == 0 {
		return false, err
	}
	if scopes.HasFullAccess(roles) {
		return true, nil
	}
	return false, scopesErr
}
