package nodedir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/protocol"
)

const (
	dataDirectoryName = "data"
	identityFileName  = "identity.toml"
	// dataFormatVersion is the version of the layout of data/.
	dataFormatVersion = 1
)

// identity binds data/ to one node of one network.
type identity struct {
	configfile.Header
	Node        string `toml:"node"`
	ChainID     string `toml:"chain_id"`
	GenesisHash string `toml:"genesis_hash"`
}

// GetDataPath returns Directory.DataPath for the node directory at path.
func GetDataPath(path string) string { return filepath.Join(path, dataDirectoryName) }

// WipeData deletes everything that a stopped node has stored, and keeps its keys and settings.
func WipeData(path string) error {
	lock, err := configfile.AcquireLock(GetLockPath(path))
	if err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(filepath.Join(path, dataDirectoryName)), lock.Close())
}

func (d *Directory) prepareData() error {
	expected := identity{
		Header:      configfile.Header{FormatVersion: dataFormatVersion},
		Node:        d.Config.Name,
		ChainID:     d.Genesis.ChainId,
		GenesisHash: protocol.HashGenesis(d.Genesis).String(),
	}
	var stored identity
	switch err := configfile.ReadTOML(filepath.Join(d.DataPath, identityFileName), dataFormatVersion, &stored); {
	case errors.Is(err, fs.ErrNotExist):
		return initializeData(d.DataPath, expected)
	case err != nil:
		return err
	case !strings.EqualFold(stored.GenesisHash, expected.GenesisHash):
		return fmt.Errorf("%s belongs to another genesis: chain_id=%q genesis_hash=%s, expected chain_id=%q genesis_hash=%s",
			d.DataPath, stored.ChainID, stored.GenesisHash, expected.ChainID, expected.GenesisHash)
	case stored.Node != expected.Node:
		return fmt.Errorf("%s belongs to node=%q, expected %q", d.DataPath, stored.Node, expected.Node)
	}
	return nil
}

// initializeData makes the identity durable before the node stores anything, so data without an
// identity was not written by this node.
func initializeData(dataPath string, owner identity) error {
	if err := configfile.CreateDirectory(dataPath); err != nil {
		return err
	}
	entries, err := os.ReadDir(dataPath)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		// data/ may be the root of a new file system.
		if name := entry.Name(); name != "lost+found" && name != firstStartFileName && name != identityFileName+configfile.TemporarySuffix {
			return fmt.Errorf("%s holds %q but no %s, so its network is unknown", dataPath, name, identityFileName)
		}
	}
	return configfile.WriteTOML(filepath.Join(dataPath, identityFileName), owner, configfile.PublicMode)
}
