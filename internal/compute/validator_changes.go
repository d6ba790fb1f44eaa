package compute

import (
	"slices"
	"sync"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/verify"
)

// validatorChangeFile keeps a copy of a light client's validator-set changes, so that a backup of the node
// verifies when no validator is left.
type validatorChangeFile struct {
	mutex sync.Mutex
	saved []*pb.ValidatorSetChange
}

// loadChanges adds none of a damaged file's changes. The validators then supply them, and the next save
// replaces the file.
func (f *validatorChangeFile) loadChanges(directory *nodedir.Directory, lightClient *verify.LightClient) {
	if changes := directory.LoadValidatorChanges(); lightClient.AddValidatorSetChanges(changes) == nil {
		f.saved = lightClient.ListValidatorSetChanges()
		f.saved = f.saved[:min(len(f.saved), len(changes))]
	}
}

func (f *validatorChangeFile) saveChanges(directory *nodedir.Directory, lightClient *verify.LightClient) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	changes := lightClient.ListValidatorSetChanges()
	// A recovery can supersede a change, which leaves their number unchanged.
	if slices.Equal(changes, f.saved) {
		return nil
	}
	if err := directory.SaveValidatorChanges(changes); err != nil {
		return err
	}
	f.saved = changes
	return nil
}
