package testcli

import (
	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/testing/devnet"
)

func newDevnetGenerateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "generate --hosts HOST[=SITE],... --output DIRECTORY",
		Short: "Write a network for several machines: a home for each host and one for clients",
		Example: `  maren devnet generate --output net --hosts h0=east,h1=east,h2=west,h3=west \
      --validators 16 --compute-nodes 40
  maren devnet start --all --home net/h0    # on each host
  maren devnet wait --home net/client`,
		Args: cobra.NoArgs,
	}
	topology := addTopologyFlags(command)
	hostList := command.Flags().String("hosts", "", "`list` of HOST or HOST=SITE, separated by commas or white space")
	outputDirectory := command.Flags().String("output", "devnet", "empty `directory` for the homes")
	basePort := command.Flags().Int("base-port", devnet.DefaultBasePort, "the first of the network's consecutive ports")
	command.RunE = func(*cobra.Command, []string) error {
		hosts, err := devnet.ParseHosts(*hostList)
		if err != nil {
			return err
		}
		return devnet.Generate(*outputDirectory, *topology, hosts, *basePort)
	}
	return command
}
