package nodedir

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/pvss"
	"github.com/maren-ledger/maren/protocol"
)

const (
	recoveryFileName      = "recovery.toml"
	recoveryFormatVersion = 1
)

// ErrNotStopped reports a directory without a recovery in progress.
var ErrNotStopped = errors.New("the validator has not stopped for a recovery")

// recoveryFile exists from a validator's report until its installation is complete. It is under keys/, so
// that neither an old nor an empty data/ lets the validator sign again.
type recoveryFile struct {
	configfile.Header
	StoppedKeys []hexKey `toml:"stopped_keys" comment:"The public consensus keys that sign nothing more."`
	Node        hexKey   `toml:"node_seed" comment:"The secret keys after the recovery. Never back this file up or restore it."`
	Consensus   hexKey   `toml:"consensus_seed"`
	Beacon      hexKey   `toml:"beacon_seed"`
}

// hexKey is a seed or a public key.
type hexKey [protocol.SeedSize]byte

func (k hexKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

func (k *hexKey) UnmarshalText(text []byte) error {
	if err := protocol.CheckLength("hexadecimal key", text, hex.EncodedLen(len(k))); err != nil {
		return err
	}
	_, err := hex.Decode(k[:], text)
	return err
}

func (f *recoveryFile) getKeys() ledger.NodeKeys {
	return ledger.NodeKeys{Node: protocol.NewPrivateKey(f.Node), Consensus: protocol.NewPrivateKey(f.Consensus), Beacon: pvss.NewSecretKey(f.Beacon)}
}

func getRecoveryPath(path string) string {
	return filepath.Join(path, keysDirectoryName, recoveryFileName)
}

func readRecoveryFile(path string) (*recoveryFile, error) {
	file := &recoveryFile{}
	err := configfile.ReadTOML(getRecoveryPath(path), recoveryFormatVersion, file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNotStopped
	}
	return file, err
}

// readSigningKeys is ReadKeys for a node that may run.
func readSigningKeys(path string) (ledger.NodeKeys, error) {
	if _, err := os.Stat(getRecoveryPath(path)); !errors.Is(err, fs.ErrNotExist) {
		return ledger.NodeKeys{}, errors.Join(fmt.Errorf(
			`%s has stopped for a recovery: complete it with "maren recovery install", or replace the directory with "maren node init"`, path), err)
	}
	return ReadKeys(path)
}

// HoldsValidator reports whether the directory at path has any key that only a validator has.
func HoldsValidator(path string) bool {
	for _, keyPath := range []string{getKeyPath(path, "consensus"), getKeyPath(path, "beacon"), getRecoveryPath(path)} {
		if _, err := os.Stat(keyPath); err == nil {
			return true
		}
	}
	return false
}

// StoppedDirectory is the open directory of a validator that cannot run before EndRecovery. Keys holds
// the keys that it has afterwards.
type StoppedDirectory struct {
	*Directory
	// StoppedKeys are the consensus keys that the directory held, as far as they were readable.
	StoppedKeys []protocol.PublicKey
}

// StopSigning durably ends all signing with the validator's present consensus keys, by deleting them, and draws
// new consensus and beacon keys. The present keys may be lost. A repeated call has no further effect.
func StopSigning(path string) (*StoppedDirectory, error) {
	return openStopped(path, func(path string) (*recoveryFile, error) {
		file, err := readRecoveryFile(path)
		if errors.Is(err, ErrNotStopped) {
			file, err = createRecoveryFile(path)
		}
		if err != nil {
			return nil, err
		}
		// A binary of an earlier release ignores the file, but cannot start without these.
		keyPath := getKeyPath(path, "consensus")
		return file, removeExisting(keyPath, keyPath+stagedSuffix)
	})
}

// OpenStopped opens a directory after StopSigning, and otherwise returns ErrNotStopped.
func OpenStopped(path string) (*StoppedDirectory, error) { return openStopped(path, readRecoveryFile) }

func openStopped(path string, getFile func(path string) (*recoveryFile, error)) (_ *StoppedDirectory, err error) {
	stopped := &StoppedDirectory{}
	stopped.Directory, err = openDirectory(path, func(path string) (ledger.NodeKeys, error) {
		file, err := getFile(path)
		if err != nil {
			return ledger.NodeKeys{}, err
		}
		for _, key := range file.StoppedKeys {
			stopped.StoppedKeys = append(stopped.StoppedKeys, protocol.PublicKey(key))
		}
		return file.getKeys(), nil
	})
	return stopped, err
}

// createRecoveryFile keeps a readable node key, with which clients recognize the validator.
func createRecoveryFile(path string) (*recoveryFile, error) {
	file := &recoveryFile{
		Header: configfile.Header{FormatVersion: recoveryFormatVersion},
		Node:   configfile.GenerateSeed(), Consensus: configfile.GenerateSeed(), Beacon: configfile.GenerateSeed(),
	}
	if seed, err := readNextSeed(getKeyPath(path, "node")); err == nil {
		file.Node = seed
	}
	for _, suffix := range []string{"", stagedSuffix} {
		if seed, err := configfile.ReadSeed(getKeyPath(path, "consensus") + suffix); err == nil {
			file.StoppedKeys = append(file.StoppedKeys, hexKey(protocol.NewPrivateKey(seed).Public()))
		}
	}
	if err := configfile.CreateDirectory(filepath.Join(path, keysDirectoryName)); err != nil {
		return nil, err
	}
	return file, configfile.WriteTOML(getRecoveryPath(path), file, configfile.SecretMode)
}

// EndRecovery puts the new keys in force, and lets the validator run. The caller has made its data durable.
func (d *StoppedDirectory) EndRecovery() error {
	if err := writeKeys(d.Path, d.Keys); err != nil {
		return err
	}
	for _, kind := range KeyKinds {
		if err := removeExisting(getKeyPath(d.Path, kind) + stagedSuffix); err != nil {
			return err
		}
	}
	return configfile.Remove(getRecoveryPath(d.Path))
}

func removeExisting(paths ...string) error {
	for _, path := range paths {
		if err := configfile.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
