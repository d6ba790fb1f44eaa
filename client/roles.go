package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"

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

// Grant is one role of one account.
type Grant struct {
	Account protocol.PublicKey
	Role    string
}

// RoleList holds every role that is in force after one round, in ascending order of account and role.
type RoleList struct {
	Snapshot
	Grants []Grant
}

// ListRoles reads all roles with range proofs, so no host can omit one. key needs the role auditor or admin.
func (c *Client) ListRoles(ctx context.Context, key *protocol.PrivateKey, runtime string, minRound uint64) (*RoleList, error) {
	if err := c.checkAuditSupport(ctx, runtime, "the list of roles"); err != nil {
		return nil, err
	}
	page, err := c.ReadPrefix(ctx, key, PrefixQuery{Runtime: runtime, MinRound: minRound, readsRoles: true})
	if err != nil {
		return nil, err
	}
	list := &RoleList{Snapshot: page.Snapshot}
	var adminGeneration []byte
	// An entry's key lacks the first byte of the row's, which is all of protocol.AdminGenerationKey.
	for _, entry := range page.Entries {
		switch {
		case entry.Key == "":
			adminGeneration = entry.Value
		case len(entry.Key) < protocol.PublicKeySize:
			return nil, fmt.Errorf("runtime=%s has a role with key=%q, which names no account", runtime, entry.Key)
		case entry.Key[protocol.PublicKeySize:] != "admin" || bytes.Equal(entry.Value, adminGeneration):
			list.Grants = append(list.Grants, Grant{Account: protocol.PublicKey([]byte(entry.Key)), Role: entry.Key[protocol.PublicKeySize:]})
		}
	}
	return list, nil
}
