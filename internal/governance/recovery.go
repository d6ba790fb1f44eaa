package governance

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/config/configfile"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// recoveryDirectoryName holds what a member has signed for recoveries: its latest reports, and the hash
// of one plan for each recovery.
const (
	recoveryDirectoryName = "recovery-v1"
	ownReportsFileName    = "reports.json"
)

func (m *Member) getRecoveryPath(name string) string {
	return filepath.Join(m.homePath, recoveryDirectoryName, name)
}

// SignReports approves the reports of the member's nodes, with their new keys. The member then signs only a
// plan that includes them.
func (m *Member) SignReports(reports []*pb.RecoveryReport) (_ *pb.Document, err error) {
	signed := &pb.SignedRecoveryReports{}
	for _, report := range reports {
		if report = proto.CloneOf(report); report.Registration != nil {
			if report.Registration, err = m.ApproveRegistration(report.Registration); err != nil {
				return nil, err
			}
		}
		signed.Reports = append(signed.Reports, m.Chain.SignMessage(m.key, protocol.DomainRecoveryReport, report))
	}
	if err := configfile.CreateDirectory(m.getRecoveryPath("")); err != nil {
		return nil, err
	}
	document := &pb.Document{Kind: &pb.Document_MemberReport{MemberReport: signed}}
	return document, WriteDocument(m.getRecoveryPath(ownReportsFileName), m.ChainID, document)
}

// SignRecovery signs a plan that the caller has verified. number counts the chain's recoveries from 1. It refuses
// a second plan with that number, since two certificates would fork the chain.
func (m *Member) SignRecovery(plan *pb.RecoveryPlan, number int) (_ *pb.RecoverySignature, err error) {
	if err := configfile.CreateDirectory(m.getRecoveryPath("")); err != nil {
		return nil, err
	}
	lock, err := configfile.AcquireLock(m.getRecoveryPath("lock"))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	if err := m.checkOwnReports(plan); err != nil {
		return nil, err
	}
	hash := protocol.Hash(plan.RecoveryHash)
	path, record := m.getRecoveryPath(fmt.Sprint("signed-plan-", number)), fmt.Appendln(nil, hash)
	switch earlier, err := os.ReadFile(path); {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return nil, err
	case err == nil && !bytes.Equal(earlier, record):
		return nil, fmt.Errorf("operator=%q has signed recovery_hash=%s, and this plan has recovery_hash=%s: complete the earlier plan; "+
			"if that can get no two thirds of the members, found a new network", m.Name, bytes.TrimSpace(earlier), hash)
	}
	if err := configfile.Write(path, record, configfile.PublicMode); err != nil {
		return nil, err
	}
	return &pb.RecoverySignature{Operator: m.Name, Signature: m.key.Sign(hash)}, nil
}

func (m *Member) checkOwnReports(plan *pb.RecoveryPlan) error {
	path := m.getRecoveryPath(ownReportsFileName)
	own, err := ReadDocument(path, m.ChainID, "member_report")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, report := range own.GetMemberReport().GetReports() {
		if !slices.ContainsFunc(plan.Reports, func(included *pb.Signed) bool { return proto.Equal(included, report) }) {
			return fmt.Errorf("the plan lacks a report that operator=%q has signed: assemble it with %s, "+
				"or delete that file if it belongs to an earlier recovery", m.Name, path)
		}
	}
	return nil
}
