package cli

import (
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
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
	return AddJSONFlag(&cobra.Command{
		Use:     "version",
		Short:   "Print the version of this binary",
		Example: "  maren version --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			report := versionReport{Version: releaseVersion, GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH, Faults: getTestTools(command).HasFaults}
			if build, found := debug.ReadBuildInfo(); found && releaseVersion == "" {
				report.Version = build.Main.Version
			}
			return PrintReport(command, report, func(output io.Writer) {
				fmt.Fprintln(output, "maren", report.Version, report.GoVersion, report.Platform)
				if report.Faults {
					fmt.Fprintln(output, "Built with -tags faults: for test networks only.")
				}
			})
		},
	})
}
