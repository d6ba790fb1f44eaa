package testcli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/cli"
	"github.com/maren-ledger/maren/internal/config/nodedir"
)

type nodeReport struct {
	Name string `json:"name"`
	// PID is 0 if the node is stopped.
	PID          int    `json:"pid"`
	DebugAddress string `json:"debug_address"`
	Log          string `json:"log"`
}

func newDevnetNodesCommand() *cobra.Command {
	return cli.AddJSONFlag(&cobra.Command{
		Use:               "nodes [NODE...]",
		Short:             "List the process ID, debug address and log of the home's nodes",
		Example:           "  maren devnet nodes",
		ValidArgsFunction: completeNodes,
		RunE: func(command *cobra.Command, names []string) error {
			nodes, err := selectNodes(command, names)
			if err != nil {
				return err
			}
			reports := []nodeReport{}
			for _, node := range nodes {
				config, err := nodedir.ReadConfig(node.Path)
				if err != nil {
					return err
				}
				pid, err := node.FindPID()
				if err != nil {
					return err
				}
				reports = append(reports, nodeReport{node.Name, pid, config.DebugAddress, node.GetLogPath()})
			}
			return cli.PrintReport(command, reports, func(output io.Writer) {
				fmt.Fprintln(output, "NODE\tPID\tDEBUG ADDRESS\tLOG")
				for _, report := range reports {
					var process any = report.PID
					if report.PID == 0 {
						process = "stopped"
					}
					fmt.Fprintf(output, "%s\t%v\t%s\t%s\n", report.Name, process, report.DebugAddress, report.Log)
				}
			})
		},
	})
}
