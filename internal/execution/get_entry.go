package execution

import (
	"github.com/maren-ledger/maren/internal/execution/scopes"
	"github.com/maren-ledger/maren/internal/execution/wasm"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/sdk"
)

const (
	// roleScanFuel is what a module pays for a seek.
	roleScanFuel = 20_000
	// rowReadFuel is what a module pays for the bytes of the largest value. A charge by size would reveal a hidden row.
	rowReadFuel = 16 * protocol.MaxValueBytes
)

// entryReader executes protocol.GetEntryMethod in the engine, so no runtime's code can misreport a row.
type entryReader struct{ readScopes *scopes.Scopes }

var entryMethods = sdk.Application{protocol.GetEntryMethod: sdk.NewMethod("", getEntry)}

// Execute implements application.
func (r entryReader) Execute(engineVersion uint32, tx *sdk.Transaction, method string, args []byte) (wasm.Result, error) {
	h := tx.Host.(*host)
	h.readScopes = r.readScopes
	result, err := builtin(entryMethods).Execute(engineVersion, tx, method, args)
	result.Fuel = h.engineFuel
	return result, err
}

// getEntry admits the accounts that an attested read would. If the decision depends on the value, an absent row is as
// forbidden as a hidden one, because a proof of absence would be false for the latter.
func getEntry(tx *sdk.Transaction, args protocol.EntryArgs) (struct{}, error) {
	h := tx.Host.(*host)
	roles := h.listReaderRoles()
	canReadKey := h.readScopes.CanReadKey(roles, args.Key)
	if !canReadKey {
		if !h.readScopes.DependsOnValue(roles, args.Key) {
			return struct{}{}, sdk.ErrForbidden
		}
		h.engineFuel += rowReadFuel
	}
	value, found := h.Get(args.Key)
	if !canReadKey && !h.readScopes.CanReadRow(roles, args.Key, value) {
		return struct{}{}, sdk.ErrForbidden
	}
	// The entry of an absent empty key has no bytes, and must still be present.
	entry := protocol.Marshal(&pb.OutcomeEntry{Key: args.Key, Found: found, Value: value})
	h.engineFields.BeginElement(13, len(entry))
	h.engineFields = append(h.engineFields, entry...)
	return struct{}{}, nil
}

// listReaderRoles returns the signer's roles, or only one that reads everything.
func (h *host) listReaderRoles() (roles []string) {
	for _, role := range []string{"auditor", adminRole} {
		if h.HasRole([]byte(role)) {
			return []string{role}
		}
	}
	h.reading = true
	h.finishRead(scanRoles(&h.state, protocol.PublicKey(h.body.Account), func(role []byte) bool {
		roles = append(roles, string(role))
		return len(roles) <= protocol.MaxEntryReaderRoles
	}))
	h.engineFuel += roleScanFuel * int64(1+len(roles))
	checkLimit(len(roles), protocol.MaxEntryReaderRoles)
	return roles
}
