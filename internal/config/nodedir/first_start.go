package nodedir

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/protocol"
)

const (
	firstStartFileName      = "first-start.toml"
	firstStartFormatVersion = 1
)

// firstStart is a validator's first signing state: its consensus key has never signed. Only Create
// knows that. An empty data/ may have been wiped, and validators that took it for a first start
// would begin a second chain.
type firstStart struct {
	configfile.Header
	ConsensusKey string `toml:"consensus_key" comment:"This key has never signed. The first start deletes this file.\nNever back it up or restore it."`
}

func writeFirstStart(path string, consensusKey protocol.PublicKey) error {
	dataPath := filepath.Join(path, dataDirectoryName)
	if err := configfile.CreateDirectory(dataPath); err != nil {
		return err
	}
	content := firstStart{configfile.Header{FormatVersion: firstStartFormatVersion}, consensusKey.String()}
	return configfile.WriteTOML(filepath.Join(dataPath, firstStartFileName), content, configfile.PublicMode)
}

// IsFirstStart reports whether the validator has not run since Create wrote its consensus key.
func (d *Directory) IsFirstStart() (bool, error) {
	var content firstStart
	err := configfile.ReadTOML(filepath.Join(d.DataPath, firstStartFileName), firstStartFormatVersion, &content)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return strings.EqualFold(content.ConsensusKey, d.Keys.Consensus.Public().String()), err
}

// EndFirstStart durably makes IsFirstStart false. The validator must call it before it signs.
func (d *Directory) EndFirstStart() error {
	if err := configfile.Remove(filepath.Join(d.DataPath, firstStartFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
