// Package claims settles insurance claims between providers and payers. The sum of all balances
// always equals the total of all deposits. docs/applications.md has the contract.
package claims

import (
	"slices"
	"strconv"

	"github.com/maren-ledger/maren/sdk"
)

// Application is the claims runtime.
var Application = newVersion3()

// version2 holds the rules from version 2 on.
var version2 = version{emitChange: claimChanged.Emit}

// NewVersion2 returns version 2 of the application, whose outcomes and writes must never change.
func NewVersion2() sdk.Application {
	return newApplication(version2,
		func(after partyBalances) settleResult { return settleResult{after.Payer} },
		func(after partyBalances) reverseResult { return reverseResult{after.Provider} })
}

// newVersion3 only adds methods.
func newVersion3() sdk.Application {
	application := NewVersion2()
	application["submit_dispensing"] = sdk.NewMethod("dispenser", version2.submitDispensing)
	application["erase"] = sdk.NewMethod("eraser|eraser:{provider}", eraseClaims)
	return application
}

// version holds what differs between the versions of the application, apart from the types of results.
type version struct {
	emitChange func(*sdk.Transaction, claimChange)
}

func newApplication[SettleResult, ReverseResult any](
	v version, reportSettlement func(partyBalances) SettleResult, reportReversal func(partyBalances) ReverseResult,
) sdk.Application {
	return sdk.Application{
		"deposit":    sdk.NewMethod("treasurer", depositFunds),
		"submit":     sdk.NewMethod("provider:{provider}", v.submitClaim),
		"adjudicate": sdk.NewMethod("payer:{payer}", v.adjudicateClaim),
		"settle":     newPaymentMethod("payer:{payer}", v.settleClaim, reportSettlement),
		"reverse":    newPaymentMethod("provider:{provider}", v.reverseClaim, reportReversal),
	}
}

// newPaymentMethod returns a method whose result is the part of the balances that its caller may see.
func newPaymentMethod[Result any](
	role string, pay func(*sdk.Transaction, claimReference) (partyBalances, error), report func(partyBalances) Result,
) sdk.Method {
	return sdk.NewMethod(role, func(tx *sdk.Transaction, args claimReference) (Result, error) {
		after, err := pay(tx, args)
		return report(after), err
	})
}

var (
	balances = sdk.NewTable[int64]("balance/",
		sdk.Key("{party}"), sdk.ReadableBy("treasurer", "provider:{party}", "payer:{party}"))
	total    = sdk.NewTable[int64]("total", sdk.ReadableBy("treasurer"))
	deposits = sdk.NewTable[deposit]("deposit/", sdk.ReadableBy("treasurer"))
	claims   = sdk.NewTable[claim]("claim/", sdk.Key("{provider}/{claim}"), readableByParties)
	// services holds the ID of the live claim for each service, which prevents double billing.
	services = sdk.NewTable[string]("service/",
		sdk.Key("{provider}/{patient}/{day}/{code}"), sdk.ReadableBy("provider:{provider}"))

	deposited    = sdk.NewEvent[deposit]("deposited", sdk.ReadableBy("treasurer", "provider:{party}", "payer:{party}"))
	claimChanged = sdk.NewEvent[claimChange]("claim_changed", readableByParties)

	readableByParties = sdk.ReadableBy("provider:{provider}", "payer:{payer}")
)

// Schema lists the declarations of the latest version, for the builtin engine.
var Schema = slices.Concat(Version2Schema, []sdk.Declaration{claimErased})

// Version2Schema lists the declarations above.
var Version2Schema = []sdk.Declaration{balances, total, deposits, claims, services, deposited, claimChanged}

const (
	statusSubmitted = "submitted"
	statusApproved  = "approved"
	statusDenied    = "denied"
	statusSettled   = "settled"
	statusReversed  = "reversed"
)

type deposit struct {
	Party  string `sdk:"party"`
	Amount int64  `sdk:"amount"`
}

type claim struct {
	Payer    string `sdk:"payer"`
	Patient  string `sdk:"patient"`
	Day      int64  `sdk:"day"`
	Code     string `sdk:"code"`
	Amount   int64  `sdk:"amount"`
	Note     string `sdk:"note"`
	Status   string `sdk:"status"`
	Approved int64  `sdk:"approved"`
}

type claimChange struct {
	Provider string `sdk:"provider"`
	Claim    string `sdk:"claim"`
	Payer    string `sdk:"payer"`
	Status   string `sdk:"status"`
}

type depositArgs struct {
	Deposit string `sdk:"deposit,id"`
	Party   string `sdk:"party,id"`
	Amount  int64  `sdk:"amount,pos"`
}

type depositResult struct {
	Balance int64 `sdk:"balance"`
}

func depositFunds(tx *sdk.Transaction, args depositArgs) (result depositResult, err error) {
	if deposits.Has(tx, args.Deposit) {
		return result, sdk.Error("duplicate_deposit")
	}
	sum, _ := total.Get(tx, "")
	if sum+args.Amount > sdk.MaxInt {
		return result, sdk.Error("overflow")
	}
	balance, _ := balances.Get(tx, args.Party)
	record := deposit{args.Party, args.Amount}
	deposits.Set(tx, args.Deposit, record)
	balances.Set(tx, args.Party, balance+args.Amount)
	total.Set(tx, "", sum+args.Amount)
	deposited.Emit(tx, record)
	return depositResult{balance + args.Amount}, nil
}

type submitArgs struct {
	Provider string `sdk:"provider,id"`
	Claim    string `sdk:"claim,id"`
	Payer    string `sdk:"payer,id"`
	Patient  string `sdk:"patient,id"`
	Day      int64  `sdk:"day,nat"`
	Code     string `sdk:"code,id"`
	Amount   int64  `sdk:"amount,pos"`
	Note     string `sdk:"note"`
}

type statusResult struct {
	Status string `sdk:"status"`
}

func (v version) submitClaim(tx *sdk.Transaction, args submitArgs) (result statusResult, err error) {
	reference := claimReference{args.Provider, args.Claim, args.Payer}
	record := claim{Payer: args.Payer, Patient: args.Patient, Day: args.Day, Code: args.Code, Amount: args.Amount, Note: args.Note}
	serviceKey := record.formatServiceKey(args.Provider)
	switch {
	case args.Provider == args.Payer:
		return result, sdk.Error("same_party")
	case claims.Has(tx, reference.formatKey()):
		return result, sdk.Error("duplicate_claim")
	case services.Has(tx, serviceKey):
		return result, sdk.Error("duplicate_service")
	}
	services.Set(tx, serviceKey, args.Claim)
	v.storeClaim(tx, reference, record, statusSubmitted)
	return statusResult{statusSubmitted}, nil
}

type adjudicateArgs struct {
	Provider string `sdk:"provider,id"`
	Claim    string `sdk:"claim,id"`
	Payer    string `sdk:"payer,id"`
	Approved int64  `sdk:"approved,nat"`
}

func (v version) adjudicateClaim(tx *sdk.Transaction, args adjudicateArgs) (result statusResult, err error) {
	reference := claimReference{args.Provider, args.Claim, args.Payer}
	record, err := loadClaim(tx, reference, statusSubmitted)
	if err != nil {
		return result, err
	}
	if args.Approved > record.Amount {
		return result, sdk.Error("exceeds_amount")
	}
	record.Approved, result.Status = args.Approved, statusApproved
	if args.Approved == 0 {
		result.Status = statusDenied
		services.Delete(tx, record.formatServiceKey(args.Provider))
	}
	v.storeClaim(tx, reference, record, result.Status)
	return result, nil
}

type claimReference struct {
	Provider string `sdk:"provider,id"`
	Claim    string `sdk:"claim,id"`
	Payer    string `sdk:"payer,id"`
}

type partyBalances struct {
	Payer, Provider int64
}

type settleResult struct {
	Balance int64 `sdk:"payer_balance"`
}

type reverseResult struct {
	Balance int64 `sdk:"provider_balance"`
}

func (v version) settleClaim(tx *sdk.Transaction, args claimReference) (result partyBalances, err error) {
	record, err := loadClaim(tx, args, statusApproved)
	if err != nil {
		return result, err
	}
	if result.Payer, result.Provider, err = moveFunds(tx, args.Payer, args.Provider, record.Approved); err != nil {
		return result, err
	}
	v.storeClaim(tx, args, record, statusSettled)
	return result, nil
}

func (v version) reverseClaim(tx *sdk.Transaction, args claimReference) (result partyBalances, err error) {
	record, err := loadClaim(tx, args, statusSettled)
	if err != nil {
		return result, err
	}
	if result.Provider, result.Payer, err = moveFunds(tx, args.Provider, args.Payer, record.Approved); err != nil {
		return result, err
	}
	services.Delete(tx, record.formatServiceKey(args.Provider))
	v.storeClaim(tx, args, record, statusReversed)
	return result, nil
}

// moveFunds requires distinct parties. No balance overflows, because none exceeds the total.
func moveFunds(tx *sdk.Transaction, from, to string, amount int64) (fromBalance, toBalance int64, err error) {
	if fromBalance, _ = balances.Get(tx, from); fromBalance < amount {
		return 0, 0, sdk.Error("insufficient_funds")
	}
	toBalance, _ = balances.Get(tx, to)
	balances.Set(tx, from, fromBalance-amount)
	balances.Set(tx, to, toBalance+amount)
	return fromBalance - amount, toBalance + amount, nil
}

func loadClaim(tx *sdk.Transaction, reference claimReference, expectedStatus string) (claim, error) {
	record, found := claims.Get(tx, reference.formatKey())
	switch {
	case !found:
		return record, sdk.Error("not_found")
	case record.Payer != reference.Payer:
		return record, sdk.Error("wrong_payer")
	case record.Status != expectedStatus:
		return record, sdk.Error("wrong_status")
	}
	return record, nil
}

func (v version) storeClaim(tx *sdk.Transaction, reference claimReference, record claim, status string) {
	record.Status = status
	claims.Set(tx, reference.formatKey(), record)
	v.emitChange(tx, claimChange{reference.Provider, reference.Claim, reference.Payer, status})
}

func (r claimReference) formatKey() string { return r.Provider + "/" + r.Claim }

func (c *claim) formatServiceKey(provider string) string {
	return provider + "/" + c.Patient + "/" + strconv.FormatInt(c.Day, 10) + "/" + c.Code
}
