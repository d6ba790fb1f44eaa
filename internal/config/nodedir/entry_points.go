package nodedir

import (
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/config/configfile"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// entryPointsFileName holds a Genesis with nothing but its format version and entry points.
const entryPointsFileName = "entry-points.json"

// SaveEntryPoints records the registry's validators, so that the node finds the network after a
// restart even if no validator of the genesis is left. Calls must not overlap.
func (d *Directory) SaveEntryPoints(registry *protocol.Registry) error {
	if registry == d.savedRegistry {
		return nil
	}
	d.savedRegistry = registry
	path := filepath.Join(d.DataPath, entryPointsFileName)
	current := &pb.Genesis{FormatVersion: protocol.GenesisFormatVersion, EntryPoints: registry.ListValidators()}
	if saved, err := configfile.ReadDraftGenesis(path); err == nil && proto.Equal(saved, current) {
		return nil
	}
	return configfile.WriteGenesis(path, current)
}

// LoadEntryPoints returns a copy of the genesis with the saved entry points. It ignores a missing
// or damaged file, which is only a cache.
func (d *Directory) LoadEntryPoints() *pb.Genesis { return AddEntryPoints(d.Path, d.Genesis) }

// AddEntryPoints is LoadEntryPoints for the node directory at path, whose node may be running.
func AddEntryPoints(path string, genesis *pb.Genesis) *pb.Genesis {
	saved, _ := configfile.ReadDraftGenesis(filepath.Join(path, dataDirectoryName, entryPointsFileName))
	genesis = proto.CloneOf(genesis)
	genesis.EntryPoints = append(genesis.EntryPoints, saved.GetEntryPoints()...)
	return genesis
}
