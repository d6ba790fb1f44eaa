package execution

import (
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
	_, hadRole := h.readRow(key)
	if !hadRole {
		h.state.setRow(key, nil)
	}
	return roleResult{Changed: !hadRole}, nil
}

func revokeRole(tx *sdk.Transaction, args roleArgs) (roleResult, error) {
	h := tx.Host.(*host)
	target := protocol.PublicKey(h.body.Target)
	if target == protocol.PublicKey(h.body.Account) && args.Role == adminRole {
		return roleResult{}, sdk.Error("self_revoke")
	}
	key := protocol.EncodeRoleKey(target, args.Role)
	_, hadRole := h.readRow(key)
	if hadRole {
		h.state.deleteRow(key)
	}
	return roleResult{Changed: hadRole}, nil
}

// ListRoles returns the account's roles in ascending order.
func ListRoles(state store.Reader, account protocol.PublicKey) (roles []string, err error) {
	prefix := protocol.EncodeRoleKey(account, "")
	err = state.Scan(protocol.NewPrefixRange(prefix), func(key, _ []byte) bool {
		roles = append(roles, string(key[len(prefix):]))
		return true
	})
	return roles, err
}

// HasAnyRole reports whether the account has a role.
func HasAnyRole(state store.Reader, account protocol.PublicKey) (found bool, err error) {
	err = state.Scan(protocol.NewPrefixRange(protocol.EncodeRoleKey(account, "")), func(_, _ []byte) bool {
		found = true
		return false
	})
	return found, err
}
