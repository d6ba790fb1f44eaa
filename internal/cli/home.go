package cli

import (
	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/config/home"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// ResolveHomePath returns the directory that --home, the environment or the default names.
func ResolveHomePath(command *cobra.Command) (string, error) {
	return home.ResolvePath(command.Flag(homeFlagName).Value.String())
}

// OpenHome opens the home at ResolveHomePath.
func OpenHome(command *cobra.Command) (*home.Home, error) {
	path, err := ResolveHomePath(command)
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
	homePath, err := ResolveHomePath(command)
	if err != nil {
		return nil, err
	}
	return home.ReadGenesis(homePath)
}
