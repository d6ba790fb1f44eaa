package nodedir

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/ledger"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const lockFileName = "node.lock"

// Directory is an open node directory. No other process can open it until Close.
type Directory struct {
	Path string
	// DataPath exists, and belongs to this node and genesis.
	DataPath string
	Config   Config
	Genesis  *pb.Genesis
	Keys     ledger.NodeKeys
	// RuntimeFS replaces vfs.Default for the runtime directories, in tests.
	RuntimeFS vfs.FS

	lock          io.Closer
	savedRegistry *protocol.Registry
}

// Create writes a new node directory. It never replaces the keys of an existing one. If genesis is
// nil, the caller adds the genesis file. A consensus key must never have signed.
func Create(path string, config Config, genesis *pb.Genesis, keys ledger.NodeKeys) error {
	if err := config.validate(); err != nil {
		return fmt.Errorf("create node directory %s: %w", path, err)
	}
	if _, err := os.Stat(filepath.Join(path, keysDirectoryName)); err == nil {
		return fmt.Errorf("create node directory %s: it already holds keys", path)
	}
	if err := writeKeys(path, keys); err != nil {
		return err
	}
	if keys.Consensus != nil {
		if err := writeFirstStart(path, keys.Consensus.Public()); err != nil {
			return err
		}
	}
	if genesis != nil {
		if err := configfile.WriteGenesis(GetGenesisPath(path), genesis); err != nil {
			return err
		}
	}
	return writeConfig(path, config)
}

// Open reads and locks a node directory. It fails without writing to data/ if that belongs to
// another genesis, node or format version.
func Open(path string) (*Directory, error) { return openDirectory(path, readSigningKeys) }

// openDirectory calls readKeys under the lock.
func openDirectory(path string, readKeys func(path string) (ledger.NodeKeys, error)) (*Directory, error) {
	directory := &Directory{Path: path, DataPath: filepath.Join(path, dataDirectoryName)}
	var err error
	if directory.Config, err = ReadConfig(path); err != nil {
		return nil, err
	}
	if directory.Genesis, err = configfile.ReadGenesis(GetGenesisPath(path)); err != nil {
		return nil, err
	}
	if directory.lock, err = configfile.AcquireLock(GetLockPath(path)); err != nil {
		return nil, err
	}
	if directory.Keys, err = readKeys(path); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	if err := directory.prepareData(); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

// IsValidator reports whether the directory holds a validator's keys.
func (d *Directory) IsValidator() bool { return d.Keys.Consensus != nil }

// GetRuntimePaths returns the directories of a runtime's round log and state.
func (d *Directory) GetRuntimePaths(runtime string) (logPath, statePath string) {
	directory := d.GetRuntimeDirectory(runtime)
	return directory.GetLogPath(), directory.GetStatePath()
}

// Close releases the lock.
func (d *Directory) Close() error { return d.lock.Close() }

// GetLockPath returns the file whose filelock owner is the process that has the directory open.
func GetLockPath(path string) string { return filepath.Join(path, lockFileName) }

// GetGenesisPath returns the genesis file of the node directory at path.
func GetGenesisPath(path string) string { return filepath.Join(path, configfile.GenesisFileName) }
