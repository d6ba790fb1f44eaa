package nodedir

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/pvss"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	keysDirectoryName    = "keys"
	nodeKeyFileName      = "node.key"
	consensusKeyFileName = "consensus.key"
	beaconKeyFileName    = "beacon.key"
	stagedSuffix         = ".next"
)

// KeyKinds names the keys of a validator. A compute node has only the first.
var KeyKinds = []string{"node", "consensus", "beacon"}

// GenerateKeys returns random keys.
func GenerateKeys(isValidator bool) ledger.NodeKeys {
	keys := ledger.NodeKeys{Node: protocol.GeneratePrivateKey()}
	if isValidator {
		keys.Consensus, keys.Beacon = protocol.GeneratePrivateKey(), pvss.NewSecretKey(configfile.GenerateSeed())
	}
	return keys
}

// ReadKeys reads the keys of the node directory at path, without locking it.
func ReadKeys(path string) (ledger.NodeKeys, error) { return readKeys(path, configfile.ReadSeed) }

// ReadNextKeys returns the keys that the directory has once all staged keys are promoted.
func ReadNextKeys(path string) (ledger.NodeKeys, error) { return readKeys(path, readNextSeed) }

func readNextSeed(keyPath string) (configfile.Seed, error) {
	if seed, err := configfile.ReadSeed(keyPath + stagedSuffix); !errors.Is(err, fs.ErrNotExist) {
		return seed, err
	}
	return configfile.ReadSeed(keyPath)
}

// ReadOwnKeys returns the results of ReadKeys and ReadNextKeys. A damaged key that has a successor, or gets one
// as one of rotatedKinds, is given as a random one, and so matches no registration.
func ReadOwnKeys(path string, rotatedKinds []string) ([]ledger.NodeKeys, error) {
	readKeySet := func(readSeed func(string) (configfile.Seed, error), replacedKinds []string) (ledger.NodeKeys, error) {
		return readKeys(path, func(keyPath string) (configfile.Seed, error) {
			seed, err := readSeed(keyPath)
			isReplaced := slices.ContainsFunc(replacedKinds, func(kind string) bool { return getKeyPath(path, kind) == keyPath })
			if err != nil && isReplaced && !errors.Is(err, fs.ErrNotExist) {
				return configfile.GenerateSeed(), nil
			}
			return seed, err
		})
	}
	current, currentErr := readKeySet(configfile.ReadSeed, append(ListStagedKeys(path), rotatedKinds...))
	next, nextErr := readKeySet(readNextSeed, rotatedKinds)
	return []ledger.NodeKeys{current, next}, cmp.Or(currentErr, nextErr)
}

// StageKey writes a successor beside one of KeyKinds. It keeps an existing successor, which the
// ledger may already expect.
func StageKey(path, kind string) error {
	keyPath := getKeyPath(path, kind)
	if _, err := os.Stat(keyPath); err != nil || !slices.Contains(KeyKinds, kind) {
		return fmt.Errorf("%s has no key of kind=%q; a validator has %v, and a compute node the first", path, kind, KeyKinds)
	}
	if _, err := os.Stat(keyPath + stagedSuffix); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return configfile.WriteSeed(keyPath+stagedSuffix, configfile.GenerateSeed())
}

// CheckNotStaged refuses to rotate a kind that has a successor. That key may have leaked with the current one,
// and cannot be overwritten, because a signed registration may name it.
func CheckNotStaged(path string, kinds []string) error {
	for _, kind := range ListStagedKeys(path) {
		if slices.Contains(kinds, kind) {
			return fmt.Errorf("%s is left from an earlier rotation: omit --rotate to request that key again; "+
				"for a new key, let the node switch to it first, or delete the file if no request that names it was published", getKeyPath(path, kind)+stagedSuffix)
		}
	}
	return nil
}

// ListStagedKeys returns the kinds of the keys that have a successor.
func ListStagedKeys(path string) []string {
	return slices.DeleteFunc(slices.Clone(KeyKinds), func(kind string) bool {
		_, err := os.Stat(getKeyPath(path, kind) + stagedSuffix)
		return err != nil
	})
}

// PromoteKeys replaces each key whose successor registration holds. The other successors belong to a
// later request, and stay staged. ReadNextKeys gives the same result at every step, so a promotion
// that a crash interrupts or undoes is repeated.
func PromoteKeys(path string, registration *pb.NodeRegistration) (promotedCount int, err error) {
	stagedKinds := ListStagedKeys(path)
	next, err := ReadNextKeys(path)
	if err != nil {
		return 0, err
	}
	for _, kind := range stagedKinds {
		if !isKeyRegistered(next, kind, registration) {
			continue
		}
		if err := os.Rename(getKeyPath(path, kind)+stagedSuffix, getKeyPath(path, kind)); err != nil {
			return promotedCount, err
		}
		promotedCount++
	}
	return promotedCount, nil
}

func isKeyRegistered(keys ledger.NodeKeys, kind string, registration *pb.NodeRegistration) bool {
	switch kind {
	case "consensus":
		return bytes.Equal(keys.Consensus.PublicBytes(), registration.GetValidator().GetConsensusKey())
	case "beacon":
		return bytes.Equal(keys.Beacon.PublicBytes(), registration.GetValidator().GetBeaconKey())
	}
	return bytes.Equal(keys.Node.PublicBytes(), registration.GetNodeKey())
}

func getKeyPath(path, kind string) string { return filepath.Join(path, keysDirectoryName, kind+".key") }

func readKeys(path string, readSeed func(keyPath string) (configfile.Seed, error)) (ledger.NodeKeys, error) {
	keysPath := filepath.Join(path, keysDirectoryName)
	nodeSeed, nodeErr := readSeed(filepath.Join(keysPath, nodeKeyFileName))
	consensusSeed, consensusErr := readSeed(filepath.Join(keysPath, consensusKeyFileName))
	beaconSeed, beaconErr := readSeed(filepath.Join(keysPath, beaconKeyFileName))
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
