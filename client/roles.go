package client

import (
	"encoding/json"

	"github.com/maren-ledger/maren/protocol"
)

// NewGrantCall returns the call with which an admin gives role to account.
func NewGrantCall(runtime string, account protocol.PublicKey, role string) Call {
	return newRoleCall(runtime, "grant_role", account, role)
}

// NewRevokeCall returns the call with which an admin removes role from account.
func NewRevokeCall(runtime string, account protocol.PublicKey, role string) Call {
	return newRoleCall(runtime, "revoke_role", account, role)
}

func newRoleCall(runtime, method string, account protocol.PublicKey, role string) Call {
	args, _ := json.Marshal(map[string]string{"role": role}) // Encoding strings cannot fail.
	return Call{Runtime: runtime, Method: method, Args: args, Target: account[:]}
}
