// Package pharmacy tracks drug lots across sites. A lot's stock at all sites always equals
// received − dispensed − discarded. docs/applications.md has the contract.
package pharmacy

import (
	"slices"
	"strings"

	"github.com/maren-ledger/maren/sdk"
)

// Application is the pharmacy runtime.
var Application = newVersion3()

// NewVersion2 returns version 2 of the application, whose outcomes and writes must never change.
func NewVersion2() sdk.Application {
	return sdk.Application{
		"receive":        newMethod(siteRole, receiveStock, received),
		"transfer":       newMethod(siteRole, transferStock, transferred),
		"dispense":       newMethod(siteRole, dispenseStock, dispensed),
		"discard":        newMethod(siteRole, discardStock, discarded),
		"recall":         newMethod(regulatorRole, recallLot, recalled),
		"correct_expiry": newMethod(regulatorRole, correctExpiry, expiryCorrected),
	}
}

// newVersion3 only adds methods.
func newVersion3() sdk.Application {
	application := NewVersion2()
	application["dispense_and_bill"] = sdk.NewMethod(siteRole, dispenseAndBill)
	application["bill"] = sdk.NewMethod(siteRole, billFill)
	application[recordClaimHandler] = sdk.NewReplyHandler(recordClaim)
	return application
}

// newMethod returns a method whose event holds its arguments. A failure discards the event.
func newMethod[Args, Result any](
	role string, handle func(*sdk.Transaction, Args) (Result, error), event *sdk.Event[Args],
) sdk.Method {
	return sdk.NewMethod(role, func(tx *sdk.Transaction, args Args) (Result, error) {
		event.Emit(tx, args)
		return handle(tx, args)
	})
}

var (
	fullReaders     = sdk.AllowFullRead(regulatorRole)
	readableBySites = sdk.ReadableBy("site:*")

	lots   = sdk.NewTable[lot]("lot/", readableBySites)
	stocks = sdk.NewTable[int64]("stock/", readableBySites)
	fills  = sdk.NewTable[fill]("fill/", sdk.Key("{site}/{fill}"), sdk.ReadableBy(siteRole))

	received        = sdk.NewEvent[receiveArgs]("received", readableBySites)
	transferred     = sdk.NewEvent[transferArgs]("transferred", readableBySites)
	dispensed       = sdk.NewEvent[dispenseArgs]("dispensed", sdk.ReadableBy(siteRole))
	discarded       = sdk.NewEvent[discardArgs]("discarded", readableBySites)
	recalled        = sdk.NewEvent[recallArgs]("recalled", readableBySites)
	expiryCorrected = sdk.NewEvent[correctionArgs]("expiry_corrected", readableBySites)
)

// Schema lists the declarations of the latest version, for the builtin engine.
var Schema = slices.Concat(Version2Schema, []sdk.Declaration{bills, billChanged})

// Version2Schema lists the declarations above.
var Version2Schema = []sdk.Declaration{
	fullReaders, lots, stocks, fills, received, transferred, dispensed, discarded, recalled, expiryCorrected,
}

const (
	siteRole      = "site:{site}"
	regulatorRole = "regulator"

	errNotFound       sdk.Error = "not_found"
	errExpiryMismatch sdk.Error = "expiry_mismatch"
	errRecalled       sdk.Error = "recalled"
)

type lot struct {
	Expiry    int64 `sdk:"expiry"`
	Recalled  bool  `sdk:"recalled"`
	Received  int64 `sdk:"received"`
	Dispensed int64 `sdk:"dispensed"`
	Discarded int64 `sdk:"discarded"`
}

type fill struct {
	Product  string `sdk:"product"`
	Lot      string `sdk:"lot"`
	Quantity int64  `sdk:"quantity"`
	Day      int64  `sdk:"day"`
}

type discardArgs struct {
	Site     string `sdk:"site,id"`
	Product  string `sdk:"product,id"`
	Lot      string `sdk:"lot,gs1"`
	Quantity int64  `sdk:"quantity,pos"`
}

type stockResult struct {
	Stock int64 `sdk:"stock"`
}

type receiveArgs struct {
	Site     string `sdk:"site,id"`
	Product  string `sdk:"product,id"`
	Lot      string `sdk:"lot,gs1"`
	Quantity int64  `sdk:"quantity,pos"`
	Expiry   int64  `sdk:"expiry,nat"`
	Day      int64  `sdk:"day,nat"`
}

func receiveStock(tx *sdk.Transaction, args receiveArgs) (result stockResult, err error) {
	lotKey := formatLotKey(args.Product, args.Lot)
	record, found := lots.Get(tx, lotKey)
	if record.Recalled {
		return result, errRecalled
	}
	if found && record.Expiry != args.Expiry {
		return result, errExpiryMismatch
	}
	record.Expiry = args.Expiry
	if err := record.checkUsable(args.Day); err != nil {
		return result, err
	}
	if record.Received += args.Quantity; record.Received > sdk.MaxInt {
		return result, sdk.Error("overflow")
	}
	lots.Set(tx, lotKey, record)
	return adjustStock(tx, lotKey, args.Site, args.Quantity)
}

type transferArgs struct {
	Site     string `sdk:"site,id"`
	To       string `sdk:"to,id"`
	Product  string `sdk:"product,id"`
	Lot      string `sdk:"lot,gs1"`
	Quantity int64  `sdk:"quantity,pos"`
	Day      int64  `sdk:"day,nat"`
}

type transferResult struct {
	Stock   int64 `sdk:"stock"`
	ToStock int64 `sdk:"to_stock"`
}

func transferStock(tx *sdk.Transaction, args transferArgs) (result transferResult, err error) {
	if args.Site == args.To {
		return result, sdk.Error("same_site")
	}
	lotKey := formatLotKey(args.Product, args.Lot)
	if _, err := loadUsableLot(tx, lotKey, args.Day); err != nil {
		return result, err
	}
	source, err := adjustStock(tx, lotKey, args.Site, -args.Quantity)
	if err != nil {
		return result, err
	}
	destination, err := adjustStock(tx, lotKey, args.To, args.Quantity)
	return transferResult{source.Stock, destination.Stock}, err
}

type dispenseArgs struct {
	Site     string `sdk:"site,id"`
	Fill     string `sdk:"fill,id"`
	Product  string `sdk:"product,id"`
	Lot      string `sdk:"lot,gs1"`
	Quantity int64  `sdk:"quantity,pos"`
	Day      int64  `sdk:"day,nat"`
}

func dispenseStock(tx *sdk.Transaction, args dispenseArgs) (result stockResult, err error) {
	fillKey := args.Site + "/" + args.Fill
	lotKey := formatLotKey(args.Product, args.Lot)
	if fills.Has(tx, fillKey) {
		return result, sdk.Error("duplicate_fill")
	}
	record, err := loadUsableLot(tx, lotKey, args.Day)
	if err != nil {
		return result, err
	}
	record.Dispensed += args.Quantity
	lots.Set(tx, lotKey, record)
	fills.Set(tx, fillKey, fill{args.Product, args.Lot, args.Quantity, args.Day})
	return adjustStock(tx, lotKey, args.Site, -args.Quantity)
}

func discardStock(tx *sdk.Transaction, args discardArgs) (result stockResult, err error) {
	lotKey := formatLotKey(args.Product, args.Lot)
	record, found := lots.Get(tx, lotKey)
	if !found {
		return result, errNotFound
	}
	record.Discarded += args.Quantity
	lots.Set(tx, lotKey, record)
	return adjustStock(tx, lotKey, args.Site, -args.Quantity)
}

type recallArgs struct {
	Product string `sdk:"product,id"`
	Lot     string `sdk:"lot,gs1"`
}

type recallResult struct {
	Remaining int64 `sdk:"remaining"`
}

// recallLot also recalls a lot that no site has received yet, such as one in transit.
func recallLot(tx *sdk.Transaction, args recallArgs) (result recallResult, err error) {
	lotKey := formatLotKey(args.Product, args.Lot)
	record, _ := lots.Get(tx, lotKey)
	if record.Recalled {
		return result, errRecalled
	}
	record.Recalled = true
	lots.Set(tx, lotKey, record)
	return recallResult{record.Received - record.Dispensed - record.Discarded}, nil
}

type correctionArgs struct {
	Product string `sdk:"product,id"`
	Lot     string `sdk:"lot,gs1"`
	Expiry  int64  `sdk:"expiry,nat"`
}

func correctExpiry(tx *sdk.Transaction, args correctionArgs) (result struct{}, err error) {
	lotKey := formatLotKey(args.Product, args.Lot)
	record, found := lots.Get(tx, lotKey)
	if !found {
		return result, errNotFound
	}
	record.Expiry = args.Expiry
	lots.Set(tx, lotKey, record)
	return result, nil
}

func formatLotKey(product, lotNumber string) string { return product + "/" + escapeSegment(lotNumber) }

// escapeSegment makes text one segment of a key.
func escapeSegment(text string) string {
	return strings.ReplaceAll(strings.ReplaceAll(text, "%", "%25"), "/", "%2F")
}

func loadUsableLot(tx *sdk.Transaction, lotKey string, day int64) (lot, error) {
	record, found := lots.Get(tx, lotKey)
	if !found {
		return record, errNotFound
	}
	return record, record.checkUsable(day)
}

func (l lot) checkUsable(day int64) error {
	switch {
	case l.Recalled:
		return errRecalled
	case day > l.Expiry:
		return sdk.Error("expired")
	}
	return nil
}

// adjustStock adds delta to a site's stock. Its error, like any, discards the earlier writes.
func adjustStock(tx *sdk.Transaction, lotKey, site string, delta int64) (stockResult, error) {
	key := lotKey + "/" + site
	stock, _ := stocks.Get(tx, key)
	switch stock += delta; {
	case stock < 0:
		return stockResult{}, sdk.Error("insufficient_stock")
	case stock == 0:
		stocks.Delete(tx, key)
	default:
		stocks.Set(tx, key, stock)
	}
	return stockResult{stock}, nil
}
