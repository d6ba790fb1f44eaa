package cli

import "github.com/spf13/cobra"

func newRuntimeCommand() *cobra.Command {
	return NewGroupCommand("runtime", "Develop, deploy and inspect runtimes",
		newRuntimeAccountCommand(),
		newRuntimeBackupCommand(),
		newRuntimeBuildCommand(),
		newRuntimeDeployCommand(),
		newRuntimeExportBackupCommand(),
		newRuntimeExportCallsCommand(),
		newRuntimeExportRolesCommand(),
		newRuntimeImportCommand(),
		newRuntimeNewCommand(),
		newRuntimeRestoreCommand(),
		newRuntimeShowCommand(),
		newRuntimeUpdateSDKCommand(),
		newRuntimeUpgradeCommand(),
	)
}
