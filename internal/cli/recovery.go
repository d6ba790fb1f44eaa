package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/recovery"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

const snapshotFlagUsage = "`file` that \"recovery report --snapshot\" wrote on a validator with the highest block"

func newRecoveryCommand() *cobra.Command {
	return NewGroupCommand("recovery", "Resume a chain that has lost a third or more of its validators; no command needs the network",
		newRecoveryReportCommand(), newRecoveryAssembleCommand(), newRecoverySignCommand(), newRecoveryInstallCommand())
}

func newRecoveryReportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "report DIRECTORY --output FILE",
		Short:   "Write what a node holds; a validator gets new keys, and cannot run until \"recovery install\"",
		Example: "  maren recovery report validator --output validator.json --snapshot ledger.snapshot\n  maren recovery report compute --output compute.json",
		Args:    RequireArguments(1),
	}
	outputPath, options := addOutputFlag(command), recovery.ReportOptions{UpdateRegistration: addRegistrationFlags(command)}
	cobra.CheckErr(command.Flags().MarkHidden("runtimes"))
	command.Flags().StringVar(&options.SnapshotPath, "snapshot", "", "`file` for a validator's ledger state and latest blocks")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if options.Requested, err = readRequest(arguments[0]); err != nil {
			return err
		}
		report, err := recovery.BuildReport(arguments[0], options)
		if err != nil {
			return err
		}
		printLines(command, recovery.DescribeReport(report.RecoveryReport))
		if report.Damage != nil {
			printLines(command, fmt.Sprintf("The report gives new keys, but does not count towards the threshold: %v", report.Damage))
		}
		return governance.WriteDocument(*outputPath, report.ChainID, &pb.Document{Kind: &pb.Document_NodeReport{NodeReport: report.RecoveryReport}})
	}
	return command
}

// readRequest returns nil if the node directory at path holds no request.
func readRequest(path string) (*pb.NodeRegistration, error) {
	genesis, err := configfile.ReadGenesis(nodedir.GetGenesisPath(path))
	if err != nil {
		return nil, err
	}
	document, err := governance.ReadDocument(filepath.Join(path, requestFileName), genesis.ChainId, "registration")
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return governance.DecodeRegistration(document.GetRegistration())
}

func readHomeGenesis(command *cobra.Command) (*pb.Genesis, error) {
	path, err := ResolveHomePath(command)
	if err != nil {
		return nil, err
	}
	return home.ReadGenesis(path)
}

func readDocuments(paths []string, chainID string, expectedKinds ...string) (documents []*pb.Document, err error) {
	for _, path := range paths {
		document, err := governance.ReadDocument(path, chainID, expectedKinds...)
		if err != nil {
			return nil, err
		}
		documents = append(documents, document)
	}
	return documents, nil
}

func newRecoveryAssembleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "assemble SIGNED_REPORTS_FILE... --snapshot FILE --output FILE",
		Short:   "Select the last block and the new validators; the same reports give the same plan in any order",
		Example: "  maren recovery assemble reports/*.json --snapshot ledger.snapshot --output plan.json",
		Args:    cobra.MinimumNArgs(1),
	}
	outputPath, snapshotPath := addOutputFlag(command), addRequiredFlag(command, "snapshot", snapshotFlagUsage)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		genesis, err := readHomeGenesis(command)
		if err != nil {
			return err
		}
		documents, err := readDocuments(arguments, genesis.ChainId, "member_report")
		if err != nil {
			return err
		}
		var reports []*pb.Signed
		for _, document := range documents {
			reports = append(reports, document.GetMemberReport().GetReports()...)
		}
		plan, description, err := recovery.AssemblePlan(command.Context(), genesis, reports, *snapshotPath)
		if err != nil {
			return err
		}
		printLines(command, description...)
		return governance.WriteDocument(*outputPath, genesis.ChainId, &pb.Document{Kind: &pb.Document_RecoveryPlan{RecoveryPlan: plan}})
	}
	return command
}

func newRecoverySignCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sign (REPORT_FILE... | PLAN_FILE --snapshot FILE) --output FILE",
		Short: "Sign the reports of all the member's nodes, or check a plan and sign it; a member signs only one plan",
		Example: "  maren recovery sign validator.json compute.json --output reports/north-clinic.json\n" +
			"  maren recovery sign plan.json --snapshot ledger.snapshot --output signatures/north-clinic.json",
		Args: cobra.MinimumNArgs(1),
	}
	outputPath, snapshotPath := addOutputFlag(command), command.Flags().String("snapshot", "", snapshotFlagUsage)
	return runAsMember(command, func(arguments []string, member *governance.Member) error {
		documents, err := readDocuments(arguments, member.ChainID, "node_report", "recovery_plan")
		if err != nil {
			return err
		}
		var signed *pb.Document
		if plan := documents[0].GetRecoveryPlan(); plan != nil && len(documents) == 1 && *snapshotPath != "" {
			signed, err = signRecoveryPlan(command, member, plan, *snapshotPath)
		} else {
			signed, err = signRecoveryReports(command, member, documents)
		}
		if err != nil {
			return err
		}
		return governance.WriteDocument(*outputPath, member.ChainID, signed)
	})
}

func signRecoveryReports(command *cobra.Command, member *governance.Member, documents []*pb.Document) (*pb.Document, error) {
	var reports []*pb.RecoveryReport
	for _, document := range documents {
		report := document.GetNodeReport()
		if report == nil {
			return nil, errors.New("a plan must be the only file, and needs --snapshot")
		}
		reports = append(reports, report)
		printLines(command, recovery.DescribeReport(report))
		if report.Registration != nil {
			printLines(command, governance.DescribeRegistration(report.Registration))
		}
	}
	return member.SignReports(reports)
}

func signRecoveryPlan(command *cobra.Command, member *governance.Member, plan *pb.RecoveryPlan, snapshotPath string) (*pb.Document, error) {
	genesis, err := readHomeGenesis(command)
	if err != nil {
		return nil, err
	}
	signature, description, err := recovery.SignPlan(command.Context(), genesis, member, plan, snapshotPath)
	if err != nil {
		return nil, err
	}
	printLines(command, description...)
	return &pb.Document{Kind: &pb.Document_RecoverySignature{RecoverySignature: signature}}, nil
}

func newRecoveryInstallCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "install DIRECTORY PLAN_FILE SIGNATURE_FILE... --snapshot FILE",
		Short:   "Give a validator that has reported the plan's state and its new keys; repeat it after an interruption",
		Example: "  maren recovery install validator plan.json signatures/*.json --snapshot ledger.snapshot",
		Args:    cobra.MinimumNArgs(3),
	}
	snapshotPath := addRequiredFlag(command, "snapshot", snapshotFlagUsage)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		genesis, err := configfile.ReadGenesis(nodedir.GetGenesisPath(arguments[0]))
		if err != nil {
			return err
		}
		plan, planErr := governance.ReadDocument(arguments[1], genesis.ChainId, "recovery_plan")
		documents, signaturesErr := readDocuments(arguments[2:], genesis.ChainId, "recovery_signature")
		if err := errors.Join(planErr, signaturesErr); err != nil {
			return err
		}
		var signatures []*pb.RecoverySignature
		for _, document := range documents {
			signatures = append(signatures, document.GetRecoverySignature())
		}
		if err := recovery.InstallPlan(command.Context(), arguments[0], plan.GetRecoveryPlan(), signatures, *snapshotPath); err != nil {
			return err
		}
		printLines(command, fmt.Sprintf("installed recovery_hash=%x", plan.GetRecoveryPlan().RecoveryHash), "Start the validator.")
		return nil
	}
	return command
}
