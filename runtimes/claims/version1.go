package claims

import "github.com/maren-ledger/maren/sdk"

// NewVersion1 returns version 1 of the application, whose outcomes and writes must never change. Its
// payments return both balances, and its events lack the payer.
func NewVersion1() sdk.Application {
	type change struct {
		Provider string `sdk:"provider"`
		Claim    string `sdk:"claim"`
		Status   string `sdk:"status"`
	}
	type paymentResult struct {
		Payer    int64 `sdk:"payer_balance"`
		Provider int64 `sdk:"provider_balance"`
	}
	changed := sdk.NewEvent[change]("claim_changed")
	emitChange := func(tx *sdk.Transaction, c claimChange) { changed.Emit(tx, change{c.Provider, c.Claim, c.Status}) }
	reportBoth := func(after partyBalances) paymentResult { return paymentResult(after) }
	return newApplication(version{emitChange}, reportBoth, reportBoth)
}
