package cli

import (
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/fault"
)

// releaseVersion is set by "make release". Other builds report the version that Go derives from the commit.
var releaseVersion string

type versionReport struct {
	Version   string `json:"version"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
	Faults    bool   `json:"faults"`
}

func newVersionCommand() *cobra.Command {
	return addJSONFlag(&cobra.Command{
		Use:     "version",
		Short:   "Print the version of this binary",
		Example: "  maren version --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			report := versionReport{Version: releaseVersion, GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH, Faults: fault.Enabled}
			if build, found := debug.ReadBuildInfo(); found && releaseVersion == "" {
				report.Version = build.Main.Version
			}
			return printReport(command, report, func(output io.Writer) {
				fmt.Fprintln(output, "maren", report.Version, report.GoVersion, report.Platform)
				if report.Faults {
					fmt.Fprintln(output, "Built with -tags faults: for test networks only.")
				}
			})
		},
	})
}
