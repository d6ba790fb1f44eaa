package claims

import "github.com/maren-ledger/maren/sdk"

// An erased claim stays as a tombstone with its payer, amounts and status, so its ID is never paid twice and its
// payment can still be settled or reversed. Its patient is empty, which no submission allows.

var claimErased = sdk.NewEvent[claimReference]("claim_erased", readableByParties)

type eraseArgs struct {
	Provider string   `sdk:"provider,id"`
	Claims   []string `sdk:"claims,id"`
}

type eraseResult struct {
	// Erased omits the claims that were erased before.
	Erased int64 `sdk:"erased"`
}

// These keep a call within a module's fuel, however its notes are escaped, so that both engines give the same result.
const (
	maxErasedClaims    = 100
	maxErasedNoteBytes = 2 * sdk.MaxTextBytes
)

// eraseClaims has its own role: it frees a service for another claim, so a provider must not call it at will.
func eraseClaims(tx *sdk.Transaction, args eraseArgs) (result eraseResult, err error) {
	if len(args.Claims) > maxErasedClaims {
		return result, sdk.Error("too_many")
	}
	noteBytes := 0
	for _, claimID := range args.Claims {
		reference := claimReference{Provider: args.Provider, Claim: claimID}
		record, found := claims.Get(tx, reference.formatKey())
		if !found {
			return result, sdk.Error("not_found")
		}
		if noteBytes += len(record.Note); noteBytes > maxErasedNoteBytes {
			return result, sdk.Error("too_large")
		}
		if record.Patient == "" {
			continue
		}
		// The service of a denied or reversed claim may belong to a later one.
		serviceKey := record.formatServiceKey(args.Provider)
		if liveClaimID, _ := services.Get(tx, serviceKey); liveClaimID == claimID {
			services.Delete(tx, serviceKey)
		}
		// Set alone would keep the fields that an import has added.
		claims.Delete(tx, reference.formatKey())
		claims.Set(tx, reference.formatKey(), claim{Payer: record.Payer, Amount: record.Amount, Status: record.Status, Approved: record.Approved})
		reference.Payer = record.Payer
		claimErased.Emit(tx, reference)
		result.Erased++
	}
	return result, nil
}
