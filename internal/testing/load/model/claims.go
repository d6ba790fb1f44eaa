package model

import "fmt"

type depositRow struct {
	Party  string `json:"party"`
	Amount int64  `json:"amount"`
}

type claimRow struct {
	Payer   string `json:"payer"`
	Patient string `json:"patient"`
	Day     int64  `json:"day"`
	Code    string `json:"code"`
	Amount  int64  `json:"amount"`
	// Note is a string or a trace.Text.
	Note     any    `json:"note"`
	Status   string `json:"status"`
	Approved int64  `json:"approved"`
}

func (c claimRow) buildServiceKey(args arguments) string {
	return fmt.Sprintf("service/%s/%s/%d/%s", args.getString("provider"), c.Patient, c.Day, c.Code)
}

var claimsMethods = map[string]method{
	"deposit": {"treasurer", "", fieldTypes{"deposit": parseID, "party": parseID, "amount": parsePositive}, depositFunds},
	"submit": {"provider:", "provider", fieldTypes{
		"provider": parseID, "claim": parseID, "payer": parseID, "patient": parseID,
		"day": parseNatural, "code": parseID, "amount": parsePositive, "note": parseText,
	}, submitClaim},
	"adjudicate": {"payer:", "payer", fieldTypes{"provider": parseID, "claim": parseID, "payer": parseID, "approved": parseNatural}, adjudicateClaim},
	"settle":     {"payer:", "payer", fieldTypes{"provider": parseID, "claim": parseID, "payer": parseID}, settleClaim},
	"reverse":    {"provider:", "provider", fieldTypes{"provider": parseID, "claim": parseID, "payer": parseID}, reverseClaim},
}

func depositFunds(s *state, args arguments) Outcome {
	key, balanceKey := args.buildKey("deposit", "deposit"), args.buildKey("balance", "party")
	amount := args.getInteger("amount")
	total, balance := s.getInteger("total")+amount, s.getInteger(balanceKey)+amount
	switch {
	case s.hasRow(key):
		return newError("duplicate_deposit")
	case total > maxInteger:
		return newError("overflow")
	}
	s.setRow(key, depositRow{Party: args.getString("party"), Amount: amount})
	s.setRow(balanceKey, balance)
	s.setRow("total", total)
	return newResult(`{"balance":%d}`, balance)
}

func submitClaim(s *state, args arguments) Outcome {
	claim := claimRow{
		Payer: args.getString("payer"), Patient: args.getString("patient"), Day: args.getInteger("day"),
		Code: args.getString("code"), Amount: args.getInteger("amount"), Note: args["note"], Status: "submitted",
	}
	key, serviceKey := args.buildKey("claim", "provider", "claim"), claim.buildServiceKey(args)
	switch {
	case args.getString("provider") == claim.Payer:
		return newError("same_party")
	case s.hasRow(key):
		return newError("duplicate_claim")
	case s.hasRow(serviceKey):
		return newError("duplicate_service")
	}
	s.setRow(key, claim)
	s.setRow(serviceKey, args.getString("claim"))
	return newResult(`{"status":"submitted"}`)
}

func loadClaim(s *state, args arguments, status string) (key string, claim claimRow, errorCode string) {
	key = args.buildKey("claim", "provider", "claim")
	claim, found := getRow[claimRow](s, key)
	switch {
	case !found:
		errorCode = "not_found"
	case claim.Payer != args.getString("payer"):
		errorCode = "wrong_payer"
	case claim.Status != status:
		errorCode = "wrong_status"
	}
	return key, claim, errorCode
}

func adjudicateClaim(s *state, args arguments) Outcome {
	key, claim, errorCode := loadClaim(s, args, "submitted")
	claim.Approved, claim.Status = args.getInteger("approved"), "approved"
	switch {
	case errorCode != "":
		return newError(errorCode)
	case claim.Approved > claim.Amount:
		return newError("exceeds_amount")
	case claim.Approved == 0:
		claim.Status = "denied"
		s.deleteRow(claim.buildServiceKey(args))
	}
	s.setRow(key, claim)
	return newResult(`{"status":"%s"}`, claim.Status)
}

func settleClaim(s *state, args arguments) Outcome {
	key, claim, errorCode := loadClaim(s, args, "approved")
	if errorCode != "" {
		return newError(errorCode)
	}
	outcome := payProvider(s, args, claim.Approved)
	if outcome.Error == "" {
		claim.Status = "settled"
		s.setRow(key, claim)
	}
	return outcome
}

func reverseClaim(s *state, args arguments) Outcome {
	key, claim, errorCode := loadClaim(s, args, "settled")
	if errorCode != "" {
		return newError(errorCode)
	}
	outcome := payProvider(s, args, -claim.Approved)
	if outcome.Error == "" {
		claim.Status = "reversed"
		s.setRow(key, claim)
		s.deleteRow(claim.buildServiceKey(args))
	}
	return outcome
}

// payProvider moves amount, which may be negative, from the payer to the provider.
func payProvider(s *state, args arguments, amount int64) Outcome {
	payerKey, providerKey := args.buildKey("balance", "payer"), args.buildKey("balance", "provider")
	payerBalance, providerBalance := s.getInteger(payerKey)-amount, s.getInteger(providerKey)+amount
	if payerBalance < 0 || providerBalance < 0 {
		return newError("insufficient_funds")
	}
	s.setRow(payerKey, payerBalance)
	s.setRow(providerKey, providerBalance)
	switch {
	case s.version == 1:
		return newResult(`{"payer_balance":%d,"provider_balance":%d}`, payerBalance, providerBalance)
	case amount > 0:
		return newResult(`{"payer_balance":%d}`, payerBalance)
	}
	return newResult(`{"provider_balance":%d}`, providerBalance)
}
