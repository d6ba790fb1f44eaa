package pharmacy

import "github.com/maren-ledger/maren/sdk"

var (
	bills       = sdk.NewTable[bill]("bill/", sdk.Key("{site}/{fill}"), sdk.ReadableBy(siteRole))
	billChanged = sdk.NewEvent[billChange]("bill_changed", sdk.ReadableBy(siteRole))

	submitDispensing = sdk.NewCall[dispensingClaim]("submit_dispensing")
)

const (
	billPending   = "pending"
	billSubmitted = "submitted"
	billFailed    = "failed"

	recordClaimHandler = "record_claim"
)

// bill is the latest attempt to claim the price of a fill.
type bill struct {
	Runtime string `sdk:"runtime"`
	Payer   string `sdk:"payer"`
	Amount  int64  `sdk:"amount"`
	Status  string `sdk:"status"`
	Error   string `sdk:"error"`
}

type billChange struct {
	Site   string `sdk:"site"`
	Fill   string `sdk:"fill"`
	Status string `sdk:"status"`
	Error  string `sdk:"error"`
}

// dispensingClaim holds the arguments of the method of the claims application.
type dispensingClaim struct {
	Provider string `sdk:"provider"`
	Claim    string `sdk:"claim"`
	Payer    string `sdk:"payer"`
	Patient  string `sdk:"patient"`
	Day      int64  `sdk:"day"`
	Code     string `sdk:"code"`
	Amount   int64  `sdk:"amount"`
}

type billingTerms struct {
	// Runtime names the peer that runs the claims application.
	Runtime string `sdk:"runtime,id"`
	Payer   string `sdk:"payer,id"`
	Patient string `sdk:"patient,id"`
	Amount  int64  `sdk:"amount,pos"`
}

type billedDispenseArgs struct {
	Site     string       `sdk:"site,id"`
	Fill     string       `sdk:"fill,id"`
	Product  string       `sdk:"product,id"`
	Lot      string       `sdk:"lot,gs1"`
	Quantity int64        `sdk:"quantity,pos"`
	Day      int64        `sdk:"day,nat"`
	Bill     billingTerms `sdk:"bill"`
}

// dispenseAndBill dispenses only if the claim is sent too.
func dispenseAndBill(tx *sdk.Transaction, args billedDispenseArgs) (result stockResult, err error) {
	dispensing := dispenseArgs{args.Site, args.Fill, args.Product, args.Lot, args.Quantity, args.Day}
	dispensed.Emit(tx, dispensing)
	if result, err = dispenseStock(tx, dispensing); err != nil {
		return result, err
	}
	_, err = billFill(tx, billArgs{args.Site, args.Fill, args.Bill})
	return result, err
}

type billArgs struct {
	Site string       `sdk:"site,id"`
	Fill string       `sdk:"fill,id"`
	Bill billingTerms `sdk:"bill"`
}

// billFill claims a fill that has no bill, or whose bill has failed.
func billFill(tx *sdk.Transaction, args billArgs) (result struct{}, err error) {
	key, terms := args.Site+"/"+args.Fill, args.Bill
	record, found := fills.Get(tx, key)
	if !found {
		return result, errNotFound
	}
	if earlier, isBilled := bills.Get(tx, key); isBilled && earlier.Status != billFailed {
		return result, sdk.Error("duplicate_bill")
	}
	claim := dispensingClaim{args.Site, args.Fill, terms.Payer, terms.Patient, record.Day, record.Product, terms.Amount}
	if _, err := submitDispensing.Send(tx, terms.Runtime, claim, sdk.SendOptions{ReplyHandler: recordClaimHandler}); err != nil {
		return result, err
	}
	storeBill(tx, claim, bill{Runtime: terms.Runtime, Status: billPending})
	return result, nil
}

// recordClaim leaves the dispensing in place after a failure, since the drugs have left the site.
func recordClaim(tx *sdk.Transaction, reply sdk.Reply[dispensingClaim, struct{}]) error {
	record := bill{Runtime: reply.Runtime, Status: billSubmitted}
	if reply.Error != "" {
		record.Status, record.Error = billFailed, string(reply.Error)
	}
	storeBill(tx, reply.Args, record)
	return nil
}

func storeBill(tx *sdk.Transaction, claim dispensingClaim, record bill) {
	record.Payer, record.Amount = claim.Payer, claim.Amount
	bills.Set(tx, claim.Provider+"/"+claim.Claim, record)
	billChanged.Emit(tx, billChange{claim.Provider, claim.Claim, record.Status, record.Error})
}
