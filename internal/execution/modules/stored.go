package modules

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"os"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// ListStoredModules returns the intact modules in the directory of a Set that is not running.
func ListStoredModules(chain *protocol.Chain, directory string) (stored []*pb.BackupModule, _ error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	set := NewSet(Config{Chain: chain, Directory: directory})
	for _, entry := range entries {
		if hash, err := hex.DecodeString(entry.Name()); err == nil && len(hash) == protocol.HashSize {
			if code, found := set.ReadCode(protocol.Hash(hash)); found {
				stored = append(stored, &pb.BackupModule{WasmHash: hash, Code: code})
			}
		}
	}
	return stored, nil
}
