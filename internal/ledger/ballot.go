package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// ComputeProposalID returns the name of a proposal's row in protocol.TableProposals.
func ComputeProposalID(chain *protocol.Chain, proposal *pb.GovernanceProposal) string {
	return chain.Hash(protocol.DomainGovernance, protocol.Marshal(proposal)).String()
}

// ComputeRequiredApprovals returns the least number that is more than two thirds of the members.
func ComputeRequiredApprovals(operatorCount int) int { return 2*operatorCount/3 + 1 }

// ListValidApprovals omits the approvals of removed members and of replaced keys.
func ListValidApprovals(status *pb.ProposalStatus, operators map[string]*pb.Operator) []*pb.Approval {
	return slices.DeleteFunc(slices.Clone(status.GetApprovals()), func(approval *pb.Approval) bool {
		return !bytes.Equal(approval.PublicKey, operators[approval.Operator].GetPublicKey())
	})
}

// HasEnoughApprovals is true of an open proposal only after a member's removal. From protocol 3 on, an
// approver's repeated ballot then enacts it.
func HasEnoughApprovals(status *pb.ProposalStatus, operators map[string]*pb.Operator) bool {
	return len(ListValidApprovals(status, operators)) >= ComputeRequiredApprovals(len(operators))
}

// ErrHaltHeightPassed reports that the chain reached a proposal's halt height before its enactment.
var ErrHaltHeightPassed = errors.New("proposal expired")

// CheckProposalTiming checks the rules that depend on the block that would hold a ballot.
func CheckProposalTiming(proposal *pb.GovernanceProposal, height uint64, timeUnixMs int64) error {
	if timeUnixMs > proposal.GetExpiryUnixMs() {
		return fmt.Errorf("proposal expired: expiry_unix_ms=%d is before block_time_unix_ms=%d", proposal.GetExpiryUnixMs(), timeUnixMs)
	}
	for _, action := range proposal.GetActions() {
		if haltHeight := action.GetSetHaltHeight(); haltHeight != 0 && haltHeight <= height {
			return fmt.Errorf("%w: halt_height=%d is not above height=%d", ErrHaltHeightPassed, haltHeight, height)
		}
	}
	return nil
}

// ballot is the transaction with which a member opens, approves and finally enacts a proposal.
type ballot struct {
	signedHash
	operator   string
	proposal   *pb.GovernanceProposal
	proposalID string
}

func (d decoder) decodeBallot(signed *pb.Signed) (*ballot, error) {
	body := &pb.Ballot{}
	signature, err := d.decodeSigned(protocol.DomainBallot, signed, body)
	if err != nil {
		return nil, err
	}
	return &ballot{signedHash: signature, operator: body.Operator, proposal: body.Proposal, proposalID: ComputeProposalID(d.chain, body.Proposal)}, cmp.Or(
		protocol.ValidateName("operator", body.Operator),
		protocol.CheckSize("description", len(body.Proposal.GetDescription()), protocol.MaxDescriptionBytes),
		protocol.CheckBounds("action_count", len(body.Proposal.GetActions()), 1, protocol.MaxProposalActions),
	)
}

func (b *ballot) getPoolKey() poolKey {
	return poolKey{group: poolGroup{kind: kindBallot, name: b.operator}, variant: b.proposalID}
}

func (b *ballot) findOperator(*transition) string { return b.operator }

func (b *ballot) check(t *transition) (verificationTask, error) {
	operator, status := t.readOperator(b.operator), t.readProposal(b.proposalID)
	switch {
	case operator == nil:
		return verificationTask{}, fmt.Errorf("operator=%q is not registered", b.operator)
	case status.EnactedHeight != 0:
		return verificationTask{}, fmt.Errorf("proposal=%s was enacted at height=%d", b.proposalID, status.EnactedHeight)
	case hasApproval(status.Approvals, operator.PublicKey) && !t.isAwaitingEnactment(status):
		return verificationTask{}, fmt.Errorf("operator=%q has already approved proposal=%s", b.operator, b.proposalID)
	}
	return b.buildSignatureTask(operator.PublicKey), nil
}

func hasApproval(approvals []*pb.Approval, publicKey []byte) bool {
	return slices.ContainsFunc(approvals, func(approval *pb.Approval) bool { return bytes.Equal(approval.PublicKey, publicKey) })
}

func (t *transition) isAwaitingEnactment(status *pb.ProposalStatus) bool {
	return t.hasProtocol3() && HasEnoughApprovals(status, t.readRegistry(protocol.TableOperators).Operators)
}

// include refuses the first and the deciding ballot while the actions are invalid. The proposal
// then stays open, and the ballot can be sent again once they are valid.
func (b *ballot) include(t *transition) error {
	if err := CheckProposalTiming(b.proposal, t.height, t.timeUnixMs); err != nil {
		return err
	}
	operators, status := t.readRegistry(protocol.TableOperators).Operators, t.readProposal(b.proposalID)
	status.Approvals = ListValidApprovals(status, operators)
	if publicKey := operators[b.operator].GetPublicKey(); !hasApproval(status.Approvals, publicKey) {
		status.Approvals = append(status.Approvals, &pb.Approval{Operator: b.operator, PublicKey: publicKey})
	}
	isFirst := status.Proposal == nil
	if isFirst && !t.isProtocol1() {
		status.BaseRegistryVersion = t.summary.RegistryVersion
		if base := b.proposal.BaseRegistryVersion; base != nil {
			status.BaseRegistryVersion = min(*base, t.summary.RegistryVersion)
		}
	}
	err := CheckNotSuperseded(b.proposal, status.BaseRegistryVersion, t.readDecision)
	if err != nil {
		return err
	}
	switch {
	case len(status.Approvals) >= ComputeRequiredApprovals(len(operators)):
		status.EnactedHeight = t.height
		err = b.enactByMajority(t, status.BaseRegistryVersion)
	case b.concernsOnlyVoter(t):
		status.EnactedHeight = t.height
		err = b.enactAlone(t)
	case isFirst:
		err = b.openProposal(t, status.BaseRegistryVersion, operators)
	}
	if err != nil {
		return t.deferChange(err)
	}
	status.Proposal = b.proposal
	t.writeRow(protocol.TableProposals.Key(b.proposalID), status)
	return nil
}

func (b *ballot) enactByMajority(t *transition, baseVersion uint64) error {
	t.addActionCost(b.proposal, 2)
	if err := t.changeRegistry(func(t *transition) error { return b.applyActions(t, baseVersion) }); err != nil {
		return err
	}
	t.recordDecisions(b.proposal)
	return nil
}

// enactAlone records no decision, or one member could supersede every proposal that concerns it.
func (b *ballot) enactAlone(t *transition) error {
	err := t.changeRegistry(func(t *transition) error {
		if err := t.countChange(b.operator); err != nil {
			return err
		}
		return b.applyActions(t, t.summary.RegistryVersion)
	})
	if node := b.proposal.Actions[0].GetRemoveNode(); err == nil && node != "" {
		t.recordNameUse(node, b.operator)
	}
	return err
}

// concernsOnlyVoter reports whether the proposal replaces the voter's key or removes one of its
// compute nodes, and does nothing else. That needs no other member's approval.
func (b *ballot) concernsOnlyVoter(t *transition) bool {
	if len(b.proposal.Actions) != 1 {
		return false
	}
	switch kind := b.proposal.Actions[0].Kind.(type) {
	case *pb.GovernanceAction_UpdateMember:
		contribution, err := t.getDecoder().decodeContribution(kind.UpdateMember)
		// A region affects elections, so its member cannot choose it alone.
		return err == nil && contribution.Operator.Name == b.operator && contribution.Operator.Region == t.readOperator(b.operator).GetRegion()
	case *pb.GovernanceAction_RemoveNode:
		node := t.readNode(kind.RemoveNode)
		// The removal would end a suspension that the members have decided.
		if node.Suspended && !t.isProtocol1() {
			return false
		}
		return node.Registration.GetOperator() == b.operator && node.Registration.Validator == nil
	default:
		return false
	}
}

// openProposal checks the actions, and deletes the expired proposals of the same operator.
func (b *ballot) openProposal(t *transition, baseVersion uint64, operators map[string]*pb.Operator) error {
	// unapproved lists the unexpired proposals whose approvals are all of replaced or removed keys.
	var unexpired, expired, unapproved []string
	openCount := 0
	for _, id := range t.readUsage(b.operator).OpenProposals {
		status := t.readProposal(id)
		t.workCost += uint64(proto.Size(status) / passBytesPerCost)
		switch {
		case status.EnactedHeight != 0:
		case status.Proposal.GetExpiryUnixMs() < t.timeUnixMs:
			expired = append(expired, id)
		default:
			// A superseded proposal keeps its row, without which anyone could replay its ballots.
			unexpired = append(unexpired, id)
			if t.hasProtocol3() && len(ListValidApprovals(status, operators)) == 0 {
				unapproved = append(unapproved, id)
			} else if !t.hasProtocol3() || t.canEnactProposal(status) {
				openCount++
			}
		}
	}
	// A leaked key chooses the expiry, and must not exhaust the limit of its successor. Its ballots cannot be replayed.
	if len(unexpired) >= protocol.MaxUnexpiredProposals && len(unapproved) > 0 {
		expired = append(expired, unapproved[0])
		unexpired = slices.DeleteFunc(unexpired, func(id string) bool { return id == unapproved[0] })
	}
	if len(unexpired) >= protocol.MaxUnexpiredProposals {
		return fmt.Errorf("operator=%q has reached max_unexpired_proposals=%d", b.operator, protocol.MaxUnexpiredProposals)
	}
	if openCount >= protocol.MaxOpenProposals {
		return fmt.Errorf("operator=%q has reached max_open_proposals=%d", b.operator, protocol.MaxOpenProposals)
	}
	t.addActionCost(b.proposal, 1)
	err := t.checkChange(func(t *transition) error { return b.applyActions(t, baseVersion) })
	// Only the deciding ballot needs a probe.
	if _, isDeferred := errors.AsType[*probeError](err); err != nil && !isDeferred {
		return err
	}
	if err := t.countChange(b.operator); err != nil {
		return err
	}
	for _, id := range expired {
		t.buffer.Delete(protocol.TableProposals.Key(id))
	}
	usage := t.readUsage(b.operator)
	usage.OpenProposals = slices.Concat(unexpired, []string{b.proposalID})
	t.writeRow(tableUsage.Key(b.operator), usage)
	return nil
}

// canEnactProposal is false once a proposal is superseded, or its halt height has passed.
func (t *transition) canEnactProposal(status *pb.ProposalStatus) bool {
	return CheckProposalTiming(status.Proposal, t.height, t.timeUnixMs) == nil &&
		CheckNotSuperseded(status.Proposal, status.BaseRegistryVersion, t.readDecision) == nil
}

func (b *ballot) applyActions(t *transition, baseVersion uint64) error {
	var removedNames []string
	for index, action := range b.proposal.Actions {
		// The removal of a validator whose suspension is enacted must not wait for a successor.
		if name := action.GetRemoveNode(); slices.Contains(t.summary.Validators, name) && !t.readNextNode(name).Suspended {
			removedNames = append(removedNames, name)
		}
		if t.isRemovalDone(action, baseVersion) {
			continue
		}
		t.releaseNames(action, baseVersion)
		if err := t.checkSizeCoversNewHosts(action.GetUpgradeRuntime(), baseVersion); err != nil {
			return fmt.Errorf("actions[%d]: %w", index, err)
		}
		if err := t.applyAction(action); err != nil {
			return fmt.Errorf("actions[%d]: %w", index, err)
		}
	}
	t.recordSuccessors(removedNames)
	return cmp.Or(
		protocol.CheckBounds("operator_count", len(t.listRows(protocol.TableOperators)), 1, protocol.MaxOperators),
		protocol.CheckBounds("runtime_count", len(t.listRows(protocol.TableRuntimes)), 0, protocol.MaxRuntimes),
	)
}

// readProposal returns an empty status for an unknown ID.
func (t *transition) readProposal(id string) *pb.ProposalStatus {
	status := &pb.ProposalStatus{}
	t.readRow(protocol.TableProposals.Key(id), status)
	return status
}
