package execution

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/sdk"
)

const adminRole = "admin"

// roleMethods run in the engine for every application, so no runtime's code can change a role.
var roleMethods = sdk.Application{
	"grant_role":  sdk.NewMethod(adminRole, grantRole),
	"revoke_role": sdk.NewMethod(adminRole, revokeRole),
}

// hasValidTarget checks the target of a role method. A key of small order can still lose a role that it
// got under engine version 1.
func hasValidTarget(engineVersion uint32, body *pb.TransactionBody) bool {
	if len(body.Target) == 0 {
		return false
	}
	return engineVersion == 1 || body.Method != "grant_role" || !protocol.HasSmallOrder(protocol.PublicKey(body.Target))
}

type roleArgs struct {
	Role string `sdk:"role,path"`
}

type roleResult struct {
	Changed bool `sdk:"changed"`
}

func grantRole(tx *sdk.Transaction, args roleArgs) (roleResult, error) {
	h := tx.Host.(*host)
	key := protocol.EncodeRoleKey(protocol.PublicKey(h.body.Target), args.Role)
	if h.isRoleInForce(key) {
		return roleResult{}, nil
	}
	h.state.setRow(key, h.readRoleValue(key))
	h.emitRoleEvent(protocol.RoleGrantedEvent, args.Role)
	return roleResult{Changed: true}, nil
}

func revokeRole(tx *sdk.Transaction, args roleArgs) (roleResult, error) {
	h := tx.Host.(*host)
	target := protocol.PublicKey(h.body.Target)
	if target == protocol.PublicKey(h.body.Account) && args.Role == adminRole {
		return roleResult{}, sdk.Error("self_revoke")
	}
	key := protocol.EncodeRoleKey(target, args.Role)
	hadRole := h.isRoleInForce(key)
	if hadRole {
		h.state.deleteRow(key)
		h.emitRoleEvent(protocol.RoleRevokedEvent, args.Role)
	}
	return roleResult{Changed: hadRole}, nil
}

// emitRoleEvent records that the transaction has changed role for its target.
func (h *host) emitRoleEvent(name, role string) {
	if h.engineVersion < protocol.MinAuditEngineVersion {
		return
	}
	change := protocol.RoleChange{Grantor: hex.EncodeToString(h.body.Account), Target: hex.EncodeToString(h.body.Target), Role: role}
	data, _ := json.Marshal(change) // Encoding strings cannot fail.
	h.engineFields.WriteBytes(12, protocol.Marshal(&pb.Event{Name: name, Data: data}))
}

func isAdminKey(roleKey []byte) bool { return string(roleKey[1+protocol.PublicKeySize:]) == adminRole }

// readRoleValue returns the value with which the row at roleKey is in force.
func (h *host) readRoleValue(roleKey []byte) (value []byte) {
	if isAdminKey(roleKey) {
		value, _ = h.readRow([]byte(protocol.AdminGenerationKey))
	}
	return value
}

func (h *host) isRoleInForce(roleKey []byte) bool {
	value, found := h.readRow(roleKey)
	return found && bytes.Equal(value, h.readRoleValue(roleKey))
}

// scanRoles visits the account's roles in ascending order, until visit returns false.
func scanRoles(state store.Reader, account protocol.PublicKey, visit func(role []byte) bool) error {
	prefix := protocol.EncodeRoleKey(account, "")
	var generationErr error
	scanErr := state.Scan(protocol.NewPrefixRange(prefix), func(key, value []byte) bool {
		var generation []byte
		if isAdminKey(key) {
			generation, _, generationErr = state.Get([]byte(protocol.AdminGenerationKey))
		}
		return generationErr == nil && (!bytes.Equal(value, generation) || visit(key[len(prefix):]))
	})
	return cmp.Or(scanErr, generationErr)
}

// ListRoles returns the account's roles in ascending order.
func ListRoles(state store.Reader, account protocol.PublicKey) (roles []string, err error) {
	err = scanRoles(state, account, func(role []byte) bool {
		roles = append(roles, string(role))
		return true
	})
	return roles, err
}

// HasAnyRole reports whether the account has a role.
func HasAnyRole(state store.Reader, account protocol.PublicKey) (found bool, err error) {
	err = scanRoles(state, account, func([]byte) bool {
		found = true
		return false
	})
	return found, err
}
