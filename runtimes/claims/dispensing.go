package claims

import "github.com/maren-ledger/maren/sdk"

type dispensingArgs struct {
	Provider string `sdk:"provider,id"`
	Claim    string `sdk:"claim,id"`
	Payer    string `sdk:"payer,id"`
	Patient  string `sdk:"patient,id"`
	Day      int64  `sdk:"day,nat"`
	Code     string `sdk:"code,id"`
	Amount   int64  `sdk:"amount,pos"`
}

// submitDispensing takes the word of another runtime that a provider has dispensed. No signer can call it, so the role
// gives no person the power to claim for every provider.
func (v version) submitDispensing(tx *sdk.Transaction, args dispensingArgs) (result statusResult, err error) {
	source := tx.GetCallingRuntime()
	if source == "" {
		return result, sdk.ErrForbidden
	}
	return v.submitClaim(tx, submitArgs{args.Provider, args.Claim, args.Payer, args.Patient, args.Day, args.Code, args.Amount, "dispensed in " + source})
}
