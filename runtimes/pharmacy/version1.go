package pharmacy

import "github.com/maren-ledger/maren/sdk"

// NewVersion1 returns version 1 of the application, whose outcomes and writes must never change. Its lot
// numbers have the type id, it lacks correct_expiry, and two of its events lack arguments.
func NewVersion1() sdk.Application {
	received := sdk.NewEvent[discardArgsV1]("received")
	dispensed := sdk.NewEvent[discardArgsV1]("dispensed")
	return sdk.Application{
		"receive": sdk.NewMethod(siteRole, func(tx *sdk.Transaction, args receiveArgsV1) (stockResult, error) {
			// expiry_mismatch precedes recalled.
			record, found := lots.Get(tx, formatLotKey(args.Product, args.Lot))
			if found && record.Expiry != args.Expiry {
				return stockResult{}, errExpiryMismatch
			}
			received.Emit(tx, discardArgsV1{args.Site, args.Product, args.Lot, args.Quantity})
			return receiveStock(tx, receiveArgs(args))
		}),
		"transfer": newMethod(siteRole, func(tx *sdk.Transaction, args transferArgsV1) (transferResult, error) {
			return transferStock(tx, transferArgs(args))
		}, sdk.NewEvent[transferArgsV1]("transferred")),
		"dispense": sdk.NewMethod(siteRole, func(tx *sdk.Transaction, args dispenseArgsV1) (stockResult, error) {
			dispensed.Emit(tx, discardArgsV1{args.Site, args.Product, args.Lot, args.Quantity})
			return dispenseStock(tx, dispenseArgs(args))
		}),
		"discard": newMethod(siteRole, func(tx *sdk.Transaction, args discardArgsV1) (stockResult, error) {
			return discardStock(tx, discardArgs(args))
		}, sdk.NewEvent[discardArgsV1]("discarded")),
		"recall": newMethod(regulatorRole, func(tx *sdk.Transaction, args recallArgsV1) (recallResult, error) {
			if !lots.Has(tx, formatLotKey(args.Product, args.Lot)) {
				return recallResult{}, errNotFound
			}
			return recallLot(tx, recallArgs(args))
		}, sdk.NewEvent[recallArgsV1]("recalled")),
	}
}

type discardArgsV1 struct {
	Site     string `sdk:"site,id"`
	Product  string `sdk:"product,id"`
	Lot      string `sdk:"lot,id"`
	Quantity int64  `sdk:"quantity,pos"`
}

type receiveArgsV1 struct {
	Site     string `sdk:"site,id"`
	Product  string `sdk:"product,id"`
	Lot      string `sdk:"lot,id"`
	Quantity int64  `sdk:"quantity,pos"`
	Expiry   int64  `sdk:"expiry,nat"`
	Day      int64  `sdk:"day,nat"`
}

type transferArgsV1 struct {
	Site     string `sdk:"site,id"`
	To       string `sdk:"to,id"`
	Product  string `sdk:"product,id"`
	Lot      string `sdk:"lot,id"`
	Quantity int64  `sdk:"quantity,pos"`
	Day      int64  `sdk:"day,nat"`
}

type dispenseArgsV1 struct {
	Site     string `sdk:"site,id"`
	Fill     string `sdk:"fill,id"`
	Product  string `sdk:"product,id"`
	Lot      string `sdk:"lot,id"`
	Quantity int64  `sdk:"quantity,pos"`
	Day      int64  `sdk:"day,nat"`
}

type recallArgsV1 struct {
	Product string `sdk:"product,id"`
	Lot     string `sdk:"lot,id"`
}
