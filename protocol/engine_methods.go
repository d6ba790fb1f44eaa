package protocol

const (
	// GetEntryMethod is the engine's method whose outcome holds one row of the application. Its receipt proves that row
	// and, unlike a RangeProof, holds no hash against which a guess of another row can be tested.
	GetEntryMethod = "maren.get"
	// RoleGrantedEvent is the role_event of grant_role. No application can emit a name with a dot.
	RoleGrantedEvent = "maren.role_granted"
	// RoleRevokedEvent is that of revoke_role.
	RoleRevokedEvent = "maren.role_revoked"
	// MinAuditEngineVersion is the first engine version with GetEntryMethod and role events, and whose hosts all prove
	// the list of roles.
	MinAuditEngineVersion = 4
	// MaxEntryReaderRoles bounds the roles of an account that calls GetEntryMethod without auditor or admin.
	MaxEntryReaderRoles = 10_000
)

// EntryArgs are the arguments of GetEntryMethod. JSON has Key as base64.
type EntryArgs struct {
	Key []byte `json:"key" sdk:"key"`
}

// RoleChange is the data of a role event. Accounts are hexadecimal.
type RoleChange struct {
	// Grantor is the admin that has signed the change, also for a revocation.
	Grantor string `json:"grantor"`
	Target  string `json:"target"`
	Role    string `json:"role"`
}
