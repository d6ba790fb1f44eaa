package recovery

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/governance"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// AssemblePlan returns the plan that the reports determine, and its description. It refuses unless the old
// validators can commit no block above the base, and the base includes the block of every report.
func AssemblePlan(ctx context.Context, genesis *pb.Genesis, reports []*pb.Signed, snapshotPath string) (*pb.RecoveryPlan, []string, error) {
	d, err := deriveInTemporaryDirectory(ctx, genesis, reports, snapshotPath)
	if err != nil {
		return nil, nil, err
	}
	hash := d.computeHash()
	plan := &pb.RecoveryPlan{RecoveryHash: hash[:]}
	for _, report := range d.reports {
		plan.Reports = append(plan.Reports, report.signed)
	}
	return plan, d.describePlan(), nil
}

// SignPlan repeats the checks of AssemblePlan, and returns the member's signature and the plan's description.
func SignPlan(ctx context.Context, genesis *pb.Genesis, member *governance.Member, plan *pb.RecoveryPlan, snapshotPath string) (*pb.RecoverySignature, []string, error) {
	d, err := deriveInTemporaryDirectory(ctx, genesis, plan.Reports, snapshotPath)
	if err != nil {
		return nil, nil, err
	}
	if err := d.checkHash(plan); err != nil {
		return nil, nil, err
	}
	if index := d.findMember(member.Name); index < 0 || !slices.Equal(d.members[index].PublicKey, member.GetOperator().PublicKey) {
		return nil, nil, fmt.Errorf("operator=%q with operator_key=%x is no member at height=%d, so its signature would not count",
			member.Name, member.GetOperator().PublicKey, d.base.Height)
	}
	signature, err := member.SignRecovery(plan, len(d.listEarlierBases())+1)
	return signature, d.describePlan(), err
}

func deriveInTemporaryDirectory(ctx context.Context, genesis *pb.Genesis, reports []*pb.Signed, snapshotPath string) (_ *derivation, err error) {
	directory, err := os.MkdirTemp("", "maren-recovery-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	return deriveRecovery(ctx, genesis, reports, snapshotPath, filepath.Join(directory, "state"))
}

func (d *derivation) computeHash() protocol.Hash {
	return verify.HashRecovery(d.lightClient.Chain(), d.baseBlock.Hash, d.certificate)
}

func (d *derivation) checkHash(plan *pb.RecoveryPlan) error {
	if hash := d.computeHash(); !hash.Equal(plan.RecoveryHash) {
		return fmt.Errorf("the plan states recovery_hash=%.32x, but its reports give %s: assemble it again, with the same release on all machines", plan.RecoveryHash, hash)
	}
	return nil
}

func (d *derivation) findMember(name string) (index int) {
	return slices.IndexFunc(d.members, func(member *pb.Operator) bool { return member.Name == name })
}

// buildChange returns the verified validator-set change that the members' signatures give.
func (d *derivation) buildChange(signatures []*pb.RecoverySignature) (*pb.ValidatorSetChange, error) {
	base := proto.CloneOf(d.baseBlock.Signed)
	base.Recovery = proto.CloneOf(d.certificate)
	base.Recovery.Signatures = make([][]byte, len(d.members))
	for _, signature := range signatures {
		index := d.findMember(signature.Operator)
		if index < 0 {
			return nil, fmt.Errorf("operator=%.80q is no member: omit its signature", signature.Operator)
		}
		base.Recovery.Signatures[index] = signature.Signature
	}
	change := &pb.ValidatorSetChange{Block: base, ConsensusKeys: d.recovered.listConsensusKeys()}
	if err := d.lightClient.AddValidatorSetChange(change); err != nil {
		return nil, fmt.Errorf("%w: give the members' signatures of this plan", err)
	}
	return change, nil
}

func (d *derivation) describePlan() []string {
	lines := []string{
		fmt.Sprintf("recovery_hash=%s", d.computeHash()),
		fmt.Sprintf("base height=%d hash=%s time=%s was_only_locked=%t",
			d.base.Height, d.baseBlock.Hash, d.baseBlock.Time.UTC().Format(time.RFC3339), d.certificate.HasPrevotes),
		fmt.Sprintf("protocol_version=%d member_count=%d required_signature_count=%d",
			d.recovered.summary.ProtocolVersion, len(d.members), 2*len(d.members)/3+1),
	}
	for _, report := range d.reports {
		lines = append(lines, "report "+DescribeReport(report.RecoveryReport))
	}
	for _, node := range d.recovered.registry.ListValidators() {
		if slices.Contains(d.recovered.summary.Validators, node.Name) {
			lines = append(lines, fmt.Sprintf("validator %q operator=%q address=%q consensus_key=%x", node.Name, node.Operator, node.Address, node.Validator.ConsensusKey))
		} else {
			lines = append(lines, fmt.Sprintf("suspended %q operator=%q", node.Name, node.Operator))
		}
	}
	return lines
}
