package cli

import (
	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/configfile"
	"github.com/maren-ledger/maren/internal/home"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func resolveHomePath(command *cobra.Command) (string, error) {
	return home.ResolvePath(command.Flag(homeFlagName).Value.String())
}

func openHome(command *cobra.Command) (*home.Home, error) {
	path, err := resolveHomePath(command)
	if err != nil {
		return nil, err
	}
	return home.Open(path)
}

// readGenesis reads the file at path, or that of the home if path is empty.
func readGenesis(command *cobra.Command, path string) (*pb.Genesis, error) {
	if path != "" {
		return configfile.ReadGenesis(path)
	}
	homePath, err := resolveHomePath(command)
	if err != nil {
		return nil, err
	}
	return home.ReadGenesis(homePath)
}
