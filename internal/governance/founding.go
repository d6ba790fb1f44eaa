package governance

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/ledger"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// AssembleGenesis returns the valid, unsigned genesis that a settings file and the founders'
// contribution files determine, in whatever order they are given.
func AssembleGenesis(settingsPath string, contributionPaths []string) (*pb.Genesis, error) {
	settings := networkSettings{Parameters: defaultParameters}
	if err := configfile.ReadTOML(settingsPath, tomlFormatVersion, &settings); err != nil {
		return nil, err
	}
	// TOML's own type would accept a time without an offset, and read it in each founder's zone.
	startTime, err := time.Parse(time.RFC3339, settings.StartTime)
	if err != nil {
		return nil, fmt.Errorf("%s: start_time=%q, expected the form \"2027-01-31T09:00:00Z\"", settingsPath, settings.StartTime)
	}
	contributions, err := readContributions(protocol.NewChain(settings.ChainID), contributionPaths)
	if err != nil {
		return nil, err
	}
	genesis := &pb.Genesis{
		FormatVersion:   protocol.GenesisFormatVersion,
		ProtocolVersion: protocol.LatestProtocolVersion,
		ChainId:         settings.ChainID,
		TimeUnixMs:      startTime.UnixMilli(),
		Parameters:      settings.Parameters.buildParameters(),
	}
	var founders []string
	for _, contribution := range contributions {
		genesis.Operators, genesis.Nodes = append(genesis.Operators, contribution.Operator), append(genesis.Nodes, contribution.Nodes...)
		founders = append(founders, contribution.Operator.Name)
	}
	for _, runtime := range settings.Runtimes {
		descriptor, err := runtime.buildDescriptor()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", settingsPath, err)
		}
		if len(descriptor.Hosts) < int(descriptor.PrimarySize) {
			return nil, fmt.Errorf("%s: runtime=%q has host_count=%d, expected at least primary_size=%d among %v",
				settingsPath, descriptor.Name, len(descriptor.Hosts), descriptor.PrimarySize, founders)
		}
		protocol.SetLatestVersions(descriptor)
		protocol.SetDefaultRetention(descriptor)
		genesis.Runtimes = append(genesis.Runtimes, descriptor)
	}
	return genesis, ledger.ValidateGenesis(genesis)
}

// readContributions sorts its result by operator.
func readContributions(chain *protocol.Chain, paths []string) (contributions []*pb.Contribution, err error) {
	for _, path := range paths {
		document, err := ReadDocument(path, chain.ID(), "contribution")
		if err != nil {
			return nil, err
		}
		contribution, err := ledger.DecodeContribution(chain, document.GetContribution())
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		contributions = append(contributions, contribution)
	}
	slices.SortFunc(contributions, func(left, right *pb.Contribution) int { return cmp.Compare(left.Operator.Name, right.Operator.Name) })
	return contributions, nil
}

// AddSignatures completes a draft with the signature files of all its founders.
func AddSignatures(genesis *pb.Genesis, signaturePaths []string) error {
	signatures := map[string][]byte{}
	for _, path := range signaturePaths {
		document, err := ReadDocument(path, genesis.ChainId, "genesis_signature")
		if err != nil {
			return err
		}
		signatures[document.GetGenesisSignature().Operator] = document.GetGenesisSignature().Signature
	}
	genesis.OperatorSignatures = nil
	for _, operator := range genesis.Operators {
		genesis.OperatorSignatures = append(genesis.OperatorSignatures, signatures[operator.Name])
	}
	return CheckGenesis(genesis)
}

// CheckGenesis checks that a genesis is valid, that every founder has signed it, and that its
// trusted changes follow from it.
func CheckGenesis(genesis *pb.Genesis) error {
	if err := cmp.Or(ledger.ValidateGenesis(genesis), protocol.CheckGenesisSignatures(genesis)); err != nil {
		return err
	}
	if _, err := protocol.NewBootstrapRegistry(genesis); err != nil {
		return err
	}
	_, err := verify.NewLightClient(genesis)
	return err
}
