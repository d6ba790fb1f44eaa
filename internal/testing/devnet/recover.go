package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/recovery"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// recoveryDirectoryName holds the members' records, and the plan and the snapshot of a recovery in progress.
const recoveryDirectoryName = "recovery"

func (n *Network) getRecoveryPath(names ...string) string {
	return filepath.Join(n.Path, recoveryDirectoryName, filepath.Join(names...))
}

// Recover takes the steps of all members in a recovery, with the disks that the home's nodes have now. It then
// starts every node, and waits until they are ready. A repeated call completes an interrupted one.
func (n *Network) Recover(ctx context.Context, progress io.Writer) error {
	nodes, err := n.ListNodes()
	if err != nil {
		return err
	}
	var validators []Node
	for _, node := range nodes {
		if nodedir.HoldsValidator(node.Path) {
			validators = append(validators, node)
		}
	}
	if err := errors.Join(ApplyToNodes(validators, Node.Stop), configfile.CreateDirectory(n.getRecoveryPath())); err != nil {
		return err
	}
	planPath, snapshotPath := n.getRecoveryPath("plan.json"), n.getRecoveryPath("ledger.snapshot")
	document, err := governance.ReadDocument(planPath, n.Genesis.ChainId, "recovery_plan")
	if errors.Is(err, fs.ErrNotExist) {
		if document, err = n.assemblePlan(ctx, nodes, snapshotPath, progress); err == nil {
			err = governance.WriteDocument(planPath, n.Genesis.ChainId, document)
		}
	}
	if err != nil {
		return err
	}
	if err := n.installPlan(ctx, validators, document.GetRecoveryPlan(), snapshotPath); err != nil {
		return err
	}
	if err := StartNodes(ctx, nodes); err != nil {
		return err
	}
	if err := WaitUntilReady(ctx, validators); err != nil {
		return err
	}
	if err := cmp.Or(configfile.Remove(planPath), os.Remove(snapshotPath)); err != nil {
		return err
	}
	return WaitUntilReady(ctx, nodes)
}

func (n *Network) openMember(operator string) *governance.Member {
	return governance.NewMember(n.getRecoveryPath(operator), governance.Identity{ChainID: n.Genesis.ChainId, Name: operator}, n.GetOperatorKey(operator))
}

func (n *Network) assemblePlan(ctx context.Context, nodes []Node, snapshotPath string, progress io.Writer) (*pb.Document, error) {
	reports, err := mapInParallel(nodes, func(node Node) (recovery.Report, error) {
		return recovery.BuildReport(node.Path, recovery.ReportOptions{})
	})
	if err != nil {
		return nil, err
	}
	reportsByOperator := map[string][]*pb.RecoveryReport{}
	var source Node
	var sourceHeight uint64
	for index, report := range reports {
		registration, err := governance.DecodeRegistration(report.Registration)
		if err != nil {
			return nil, err
		}
		// Any member may sign a compute node's report.
		operator := cmp.Or(registration.Operator, n.Genesis.Operators[0].Name)
		reportsByOperator[operator] = append(reportsByOperator[operator], report.RecoveryReport)
		if height := report.HighestBlock.GetHeader().GetHeight(); report.Registration != nil && height > sourceHeight {
			source, sourceHeight = nodes[index], height
		}
	}
	if sourceHeight == 0 {
		return nil, errors.New(`no validator holds a block: delete the home, and run "maren devnet up"`)
	}
	if _, err := recovery.BuildReport(source.Path, recovery.ReportOptions{SnapshotPath: snapshotPath}); err != nil {
		return nil, err
	}
	var signed []*pb.Signed
	for _, operator := range n.Genesis.Operators {
		document, err := n.openMember(operator.Name).SignReports(reportsByOperator[operator.Name])
		if err != nil {
			return nil, err
		}
		signed = append(signed, document.GetMemberReport().Reports...)
	}
	plan, description, err := recovery.AssemblePlan(ctx, n.Genesis, signed, snapshotPath)
	if err != nil {
		return nil, err
	}
	fmt.Fprintln(progress, strings.Join(description, "\n"))
	return &pb.Document{Kind: &pb.Document_RecoveryPlan{RecoveryPlan: plan}}, nil
}

func (n *Network) installPlan(ctx context.Context, validators []Node, plan *pb.RecoveryPlan, snapshotPath string) error {
	signatures, err := mapInParallel(n.Genesis.Operators, func(operator *pb.Operator) (*pb.RecoverySignature, error) {
		signature, _, err := recovery.SignPlan(ctx, n.Genesis, n.openMember(operator.Name), plan, snapshotPath)
		return signature, err
	})
	if err != nil {
		return err
	}
	_, err = mapInParallel(validators, func(node Node) (struct{}, error) {
		if err := recovery.InstallPlan(ctx, node.Path, plan, signatures, snapshotPath); err != nil {
			return struct{}{}, fmt.Errorf("install the plan on node=%s: %w", node.Name, err)
		}
		return struct{}{}, nil
	})
	return err
}

// mapInParallel makes one call of convert for each core at a time, since each opens a database.
func mapInParallel[Input, Output any](inputs []Input, convert func(Input) (Output, error)) ([]Output, error) {
	outputs := make([]Output, len(inputs))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, input := range inputs {
		group.Go(func() (err error) {
			outputs[index], err = convert(input)
			return err
		})
	}
	return outputs, group.Wait()
}
