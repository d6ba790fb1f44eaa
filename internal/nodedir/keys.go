package nodedir

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/maren-ledger/maren/internal/configfile"
	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/pvss"
	"github.com/maren-ledger/maren/protocol"
)

const (
	keysDirectoryName    = "keys"
	nodeKeyFileName      = "node.key"
	consensusKeyFileName = "consensus.key"
	beaconKeyFileName    = "beacon.key"
)

// ReadKeys reads the keys of the node directory at path, without locking it.
func ReadKeys(path string) (ledger.NodeKeys, error) {
	keysPath := filepath.Join(path, keysDirectoryName)
	nodeSeed, nodeErr := configfile.ReadSeed(filepath.Join(keysPath, nodeKeyFileName))
	consensusSeed, consensusErr := configfile.ReadSeed(filepath.Join(keysPath, consensusKeyFileName))
	beaconSeed, beaconErr := configfile.ReadSeed(filepath.Join(keysPath, beaconKeyFileName))
	if nodeErr == nil && errors.Is(consensusErr, fs.ErrNotExist) && errors.Is(beaconErr, fs.ErrNotExist) {
		return ledger.NodeKeys{Node: protocol.NewPrivateKey(nodeSeed)}, nil
	}
	if err := cmp.Or(nodeErr, consensusErr, beaconErr); err != nil {
		return ledger.NodeKeys{}, err
	}
	return ledger.NodeKeys{
		Node:      protocol.NewPrivateKey(nodeSeed),
		Consensus: protocol.NewPrivateKey(consensusSeed),
		Beacon:    pvss.NewSecretKey(beaconSeed),
	}, nil
}

func writeKeys(path string, keys ledger.NodeKeys) error {
	keysPath := filepath.Join(path, keysDirectoryName)
	if err := configfile.CreateDirectory(keysPath); err != nil {
		return err
	}
	seeds := map[string]configfile.Seed{nodeKeyFileName: keys.Node.Seed()}
	if keys.Consensus != nil {
		seeds[consensusKeyFileName], seeds[beaconKeyFileName] = keys.Consensus.Seed(), keys.Beacon.Seed()
	}
	for name, seed := range seeds {
		if err := configfile.WriteSeed(filepath.Join(keysPath, name), seed); err != nil {
			return err
		}
	}
	return nil
}
