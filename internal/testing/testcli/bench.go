package testcli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/shirou/gopsutil/v4/process"
	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/cli"
	"github.com/maren-ledger/maren/internal/testing/devnet"
	"github.com/maren-ledger/maren/internal/testing/load/checker"
	"github.com/maren-ledger/maren/internal/testing/load/report"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
)

// roleGenerator stands for this process, beside the roles of the nodes.
const roleGenerator devnet.Role = "generator"

type benchResult struct {
	Report *report.Report  `json:"report"`
	Check  *checker.Result `json:"check"`
	// CPUUs is the CPU time of the timed phase, reads included, per finalized transaction.
	CPUUs map[devnet.Role]float64 `json:"cpu_us_per_transaction"`
}

func (b *benchResult) writeText(output io.Writer) {
	transactions, validatorUs, computeUs := b.Report.Transactions, b.CPUUs[devnet.RoleValidator], b.CPUUs[devnet.RoleCompute]
	fmt.Fprintf(output, "%s\n%s\n", b.Report, b.Check)
	fmt.Fprintf(output, "%.0f tx/s, p50 %s ms, p99 %s ms, worst runtime's p99 %s ms, CPU %.0f us/tx (validators %.0f, compute nodes %.0f, load generator %.0f)\n",
		transactions.PerSecond, transactions.P50, transactions.P99, b.Report.WorstP99,
		validatorUs+computeUs+b.CPUUs[roleGenerator], validatorUs, computeUs, b.CPUUs[roleGenerator])
}

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Start a temporary network, apply load, check every answer and print the figures",
		Example: `  maren bench --rate 2000 --duration 60s
  maren bench --rate 500 --validators 16 --compute-nodes 40 --plot latency.svg`,
		Args: cobra.NoArgs,
	}
	runWithNetwork, writePlot := addLoadNetworkFlags(command), addPlotFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return runWithNetwork(func(network loadNetwork) error {
			result, err := runBenchmark(command, network)
			if err != nil {
				return err
			}
			return errors.Join(writePlot(result.Report), cli.PrintReport(command, result, result.writeText), requireFinalizedAndCorrect(result.Check))
		})
	}
	return cli.AddJSONFlag(command)
}

func runBenchmark(command *cobra.Command, network loadNetwork) (result *benchResult, err error) {
	secondsBefore := map[trace.Phase]map[devnet.Role]float64{}
	network.options.ObservePhase = func(phase trace.Phase) (err error) {
		secondsBefore[phase], err = readCPUSeconds(network.Network)
		return err
	}
	result = &benchResult{CPUUs: map[devnet.Role]float64{}}
	if result.Report, err = runLoad(command, network.Home, network.options); err != nil {
		return nil, err
	}
	for role, seconds := range secondsBefore[trace.PhaseAudit] {
		result.CPUUs[role] = 1e6 * (seconds - secondsBefore[trace.PhaseTimed][role]) / float64(max(1, result.Report.Transactions.FinalizedCount))
	}
	result.Check, err = network.checkHistory()
	return result, err
}

// readCPUSeconds sums the user and system time of the processes of each role.
func readCPUSeconds(network *devnet.Network) (map[devnet.Role]float64, error) {
	nodes, err := network.ListNodes()
	if err != nil {
		return nil, err
	}
	rolesByPID := map[int]devnet.Role{os.Getpid(): roleGenerator}
	for _, node := range nodes {
		pid, err := node.FindPID()
		if err != nil || pid == 0 {
			return nil, cmp.Or(err, fmt.Errorf("node=%s exited during the benchmark", node.Name))
		}
		role, _, _ := strings.Cut(node.Name, "-")
		rolesByPID[pid] = devnet.Role(role)
	}
	seconds := map[devnet.Role]float64{}
	for pid, role := range rolesByPID {
		times, err := (&process.Process{Pid: int32(pid)}).Times()
		if err != nil {
			return nil, fmt.Errorf("read the CPU time of pid=%d: %w", pid, err)
		}
		seconds[role] += times.User + times.System
	}
	return seconds, nil
}
