package cli

import (
	"fmt"

	"github.com/spf13/cobra"
)

// RequireArguments is cobra.ExactArgs with an error that shows the expected arguments.
func RequireArguments(count int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) != count {
			return fmt.Errorf("got %d arguments, expected %d: %s", len(arguments), count, command.UseLine())
		}
		return nil
	}
}

func addRequiredFlag(command *cobra.Command, name, usage string) *string {
	value := command.Flags().String(name, "", usage)
	cobra.CheckErr(command.MarkFlagRequired(name))
	return value
}

func addOutputFlag(command *cobra.Command) *string {
	return addRequiredFlag(command, "output", "`file` to write")
}
