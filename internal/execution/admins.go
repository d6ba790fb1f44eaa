package execution

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// rolePrefixes covers all roles and the counters of their quota, in ascending order.
var rolePrefixes = [][]byte{{protocol.RoleSpace}, []byte(roleUsagePrefix)}

// replaceAdmins grants the admin role to the descriptor's admins in the first round of its admin_generation. That voids
// the other admins' rows without visiting them, since an admin can create any number.
func (r *roundExecution) replaceAdmins(writeLog *pb.WriteLog) error {
	generationKey := []byte(protocol.AdminGenerationKey)
	value, found, err := r.state.Get(generationKey)
	if err != nil {
		return err
	}
	var stored uint64
	if _, err := binary.Decode(value, binary.BigEndian, &stored); err != nil && found {
		return fmt.Errorf("decode admin_generation: %w", err)
	}
	if r.descriptor.AdminGeneration <= stored {
		return nil
	}
	if r.descriptor.RoleResetGeneration > stored {
		writeLog.DeletedPrefixes = append(writeLog.DeletedPrefixes, rolePrefixes...)
		r.state = stateWithoutRoles{r.state}
	}
	generation := binary.BigEndian.AppendUint64(nil, r.descriptor.AdminGeneration)
	r.prelude = []*pb.Write{{Key: generationKey, Value: generation}}
	for _, admin := range r.descriptor.Admins {
		r.prelude = append(r.prelude, &pb.Write{Key: protocol.EncodeRoleKey(protocol.PublicKey(admin), adminRole), Value: generation})
	}
	return nil
}

// stateWithoutRoles is a parent state after the deletion of rolePrefixes.
type stateWithoutRoles struct{ parent store.Reader }

func hasRolePrefix(key []byte) bool {
	return slices.ContainsFunc(rolePrefixes, func(prefix []byte) bool { return bytes.HasPrefix(key, prefix) })
}

// Get implements store.Reader.
func (s stateWithoutRoles) Get(key []byte) (value []byte, found bool, err error) {
	if hasRolePrefix(key) {
		return nil, false, nil
	}
	return s.parent.Get(key)
}

// Scan implements store.Reader. No scan of the engine crosses the boundary of a space.
func (s stateWithoutRoles) Scan(keys protocol.KeyRange, visit func(key, value []byte) bool) error {
	if hasRolePrefix(keys.Start) {
		return nil
	}
	return s.parent.Scan(keys, visit)
}
