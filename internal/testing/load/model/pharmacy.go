package model

type lotRow struct {
	Expiry    int64 `json:"expiry"`
	Recalled  bool  `json:"recalled"`
	Received  int64 `json:"received"`
	Dispensed int64 `json:"dispensed"`
	Discarded int64 `json:"discarded"`
}

type fillRow struct {
	Product  string `json:"product"`
	Lot      string `json:"lot"`
	Quantity int64  `json:"quantity"`
	Day      int64  `json:"day"`
}

var pharmacyMethods = map[string]method{
	"receive": {"site:", "site", fieldTypes{
		"site": parseID, "product": parseID, "lot": parseLot, "quantity": parsePositive, "expiry": parseNatural, "day": parseNatural,
	}, receiveStock},
	"transfer": {"site:", "site", fieldTypes{
		"site": parseID, "to": parseID, "product": parseID, "lot": parseLot, "quantity": parsePositive, "day": parseNatural,
	}, transferStock},
	"dispense": {"site:", "site", fieldTypes{
		"site": parseID, "fill": parseID, "product": parseID, "lot": parseLot, "quantity": parsePositive, "day": parseNatural,
	}, dispenseStock},
	"discard":        {"site:", "site", fieldTypes{"site": parseID, "product": parseID, "lot": parseLot, "quantity": parsePositive}, discardStock},
	"recall":         {"regulator", "", fieldTypes{"product": parseID, "lot": parseLot}, recallLot},
	"correct_expiry": {"regulator", "", fieldTypes{"product": parseID, "lot": parseLot, "expiry": parseNatural}, correctExpiry},
}

// movement is what the methods that change a site's stock read.
type movement struct {
	lotKey, stockKey string
	lot              lotRow
	lotExists        bool
	stock, quantity  int64
}

func loadMovement(s *state, args arguments) movement {
	m := movement{lotKey: args.buildKey("lot", "product", "lot"), stockKey: args.buildKey("stock", "product", "lot", "site")}
	m.lot, m.lotExists = getRow[lotRow](s, m.lotKey)
	m.stock, m.quantity = s.getInteger(m.stockKey), args.getInteger("quantity")
	return m
}

func (m movement) checkUsable(args arguments) (errorCode string) {
	switch {
	case !m.lotExists:
		return "not_found"
	case m.lot.Recalled:
		return "recalled"
	case args.getInteger("day") > m.lot.Expiry:
		return "expired"
	}
	return ""
}

func setStock(s *state, key string, stock int64) int64 {
	if stock == 0 {
		s.deleteRow(key)
	} else {
		s.setRow(key, stock)
	}
	return stock
}

func receiveStock(s *state, args arguments) Outcome {
	m, expiry := loadMovement(s, args), args.getInteger("expiry")
	if !m.lotExists {
		m.lot, m.lotExists = lotRow{Expiry: expiry}, true
	}
	switch errorCode := m.checkUsable(args); {
	case s.version > 1 && m.lot.Recalled:
		return newError("recalled")
	case m.lot.Expiry != expiry:
		return newError("expiry_mismatch")
	case errorCode != "":
		return newError(errorCode)
	case m.lot.Received+m.quantity > maxInteger:
		return newError("overflow")
	}
	m.lot.Received += m.quantity
	s.setRow(m.lotKey, m.lot)
	return newResult(`{"stock":%d}`, setStock(s, m.stockKey, m.stock+m.quantity))
}

func transferStock(s *state, args arguments) Outcome {
	m, toKey := loadMovement(s, args), args.buildKey("stock", "product", "lot", "to")
	switch errorCode := m.checkUsable(args); {
	case toKey == m.stockKey:
		return newError("same_site")
	case errorCode != "":
		return newError(errorCode)
	case m.stock < m.quantity:
		return newError("insufficient_stock")
	}
	return newResult(`{"stock":%d,"to_stock":%d}`,
		setStock(s, m.stockKey, m.stock-m.quantity), setStock(s, toKey, s.getInteger(toKey)+m.quantity))
}

func dispenseStock(s *state, args arguments) Outcome {
	m, fillKey := loadMovement(s, args), args.buildKey("fill", "site", "fill")
	switch errorCode := m.checkUsable(args); {
	case s.hasRow(fillKey):
		return newError("duplicate_fill")
	case errorCode != "":
		return newError(errorCode)
	case m.stock < m.quantity:
		return newError("insufficient_stock")
	}
	m.lot.Dispensed += m.quantity
	s.setRow(m.lotKey, m.lot)
	s.setRow(fillKey, fillRow{Product: args.getString("product"), Lot: args.getString("lot"), Quantity: m.quantity, Day: args.getInteger("day")})
	return newResult(`{"stock":%d}`, setStock(s, m.stockKey, m.stock-m.quantity))
}

func discardStock(s *state, args arguments) Outcome {
	m := loadMovement(s, args)
	switch {
	case !m.lotExists:
		return newError("not_found")
	case m.stock < m.quantity:
		return newError("insufficient_stock")
	}
	m.lot.Discarded += m.quantity
	s.setRow(m.lotKey, m.lot)
	return newResult(`{"stock":%d}`, setStock(s, m.stockKey, m.stock-m.quantity))
}

func recallLot(s *state, args arguments) Outcome {
	key := args.buildKey("lot", "product", "lot")
	lot, found := getRow[lotRow](s, key)
	switch {
	case s.version == 1 && !found:
		return newError("not_found")
	case lot.Recalled:
		return newError("recalled")
	}
	lot.Recalled = true
	s.setRow(key, lot)
	return newResult(`{"remaining":%d}`, lot.Received-lot.Dispensed-lot.Discarded)
}

func correctExpiry(s *state, args arguments) Outcome {
	key := args.buildKey("lot", "product", "lot")
	lot, found := getRow[lotRow](s, key)
	if !found {
		return newError("not_found")
	}
	lot.Expiry = args.getInteger("expiry")
	s.setRow(key, lot)
	return newResult(`{}`)
}
