package compute

import (
	"sync"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/verify"
)

// validatorChangeFile keeps a copy of a light client's validator-set changes, so that a backup of the node
// verifies when no validator is left.
type validatorChangeFile struct {
	mutex      sync.Mutex
	savedCount int
}

// loadChanges adds none of a damaged file's changes. The validators then supply them, and the next save
// replaces the file.
func (f *validatorChangeFile) loadChanges(directory *nodedir.Directory, lightClient *verify.LightClient) {
	if changes := directory.LoadValidatorChanges(); lightClient.AddValidatorSetChanges(changes) == nil {
		f.savedCount = len(changes)
	}
}

func (f *validatorChangeFile) saveChanges(directory *nodedir.Directory, lightClient *verify.LightClient) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	changes := lightClient.ListValidatorSetChanges()
	if len(changes) == f.savedCount {
		return nil
	}
	if err := directory.SaveValidatorChanges(changes); err != nil {
		return err
	}
	f.savedCount = len(changes)
	return nil
}
