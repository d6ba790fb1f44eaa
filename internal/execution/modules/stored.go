package modules

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// ListStoredModules returns the modules in the directory of a Set that is not running. Without the ledger, any
// of them may be the one in force, so a damaged one is an error.
func ListStoredModules(chain *protocol.Chain, directory string) (stored []*pb.BackupModule, _ error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	set := NewSet(Config{Chain: chain, Directory: directory})
	for _, entry := range entries {
		if hash, err := hex.DecodeString(entry.Name()); err == nil && len(hash) == protocol.HashSize {
			code, found := set.ReadCode(protocol.Hash(hash))
			if !found {
				return nil, fmt.Errorf("directory=%s holds no intact module: copy its module.wasm from another host, or delete the directory to omit it",
					filepath.Join(directory, entry.Name()))
			}
			stored = append(stored, &pb.BackupModule{WasmHash: hash, Code: code})
		}
	}
	return stored, nil
}

// ListPrunedHashes returns the hexadecimal hashes of the modules that the Set in directory has deleted as obsolete.
func ListPrunedHashes(directory string) (hashes []string, _ error) {
	entries, err := os.ReadDir(filepath.Join(directory, prunedDirectoryName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		hashes = append(hashes, entry.Name())
	}
	return hashes, nil
}

// StoreModules adds verified modules to the directory of a Set that is not running.
func StoreModules(directory string, verified []*pb.BackupModule) error {
	set := NewSet(Config{Directory: directory})
	for _, module := range verified {
		if err := set.writeCode(protocol.Hash(module.WasmHash), module.Code); err != nil {
			return err
		}
	}
	return nil
}
