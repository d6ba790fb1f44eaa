package nodedir

import (
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/config/configfile"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// validatorChangesFileName ends with the version of its format: an encoded GetValidatorSetChangesResponse.
const validatorChangesFileName = "validator-changes-v1"

// SaveValidatorChanges stores the changes that tie the node's proofs to the genesis, which otherwise only
// validators hold.
func (d *Directory) SaveValidatorChanges(changes []*pb.ValidatorSetChange) error {
	content := protocol.Marshal(&pb.GetValidatorSetChangesResponse{Changes: changes})
	return configfile.Write(filepath.Join(d.DataPath, validatorChangesFileName), content, configfile.PublicMode)
}

// LoadValidatorChanges returns unverified changes, and none for a missing or undecodable file.
func (d *Directory) LoadValidatorChanges() []*pb.ValidatorSetChange {
	saved := &pb.GetValidatorSetChangesResponse{}
	if content, err := os.ReadFile(filepath.Join(d.DataPath, validatorChangesFileName)); err != nil || proto.Unmarshal(content, saved) != nil {
		return nil
	}
	return saved.Changes
}
