package workload

import (
	"fmt"
	"iter"
	"strings"

	"github.com/maren-ledger/maren/internal/testing/load/trace"
)

const (
	productCount = 2000
	// Every site opens with one shared lot of each of the most used products. All sites then
	// contend for these lots' counters.
	stockedProductCount = 4
	openingLot          = "opening"
	openingStock        = 1_000_000_000
)

var pharmacy = application{
	adminRoles:      []string{"admin", "regulator"},
	listMemberRoles: func(member string) []string { return []string{"site:" + member} },
	tablePrefixes:   []string{"fill/", "lot/", "stock/"},
	generateSetup:   (*runtime).generateOpeningStock,
	drawLifeCycle:   (*runtime).drawPharmacyLifeCycle,
	listCoverage:    (*runtime).listPharmacyCoverage,
	getPreloaded:    (*runtime).getPreloadedLot,
	newProbe: func(r *runtime, account string) (trace.Request, string) {
		return r.drawStock(account).newDelivery(1), "site:" + account
	},
}

var lotEscaper = strings.NewReplacer("%", "%25", "/", "%2F")

func formatProduct(index int) string { return fmt.Sprintf("drug-%04d", index) }

// stock is one lot at one site, as used on one day.
type stock struct {
	site, product, lot string
	expiry, day        int
}

func (r *runtime) newStock(site string, productIndex int, lot string) stock {
	s := stock{site: site, product: formatProduct(productIndex), lot: lot, expiry: today + 365, day: today}
	segment := lotEscaper.Replace(lot)
	r.recordKey("lot", s.product, segment)
	r.recordKey("stock", s.product, segment, site)
	return s
}

// drawStock returns the stock of a lot that does not exist yet.
func (r *runtime) drawStock(site string) stock {
	return r.newStock(site, r.drawZipf(productCount), r.allocateID("l"))
}

// newDelivery takes the quantity as a number or as JSON text.
func (s stock) newDelivery(quantity any) trace.Request {
	return newCall(s.site, "receive", `{"site":%q,"product":%q,"lot":%q,"quantity":%v,"expiry":%d,"day":%d}`,
		s.site, s.product, s.lot, quantity, s.expiry, s.day)
}

func (s stock) newTransfer(to string, quantity int) trace.Request {
	return newCall(s.site, "transfer", `{"site":%q,"to":%q,"product":%q,"lot":%q,"quantity":%d,"day":%d}`,
		s.site, to, s.product, s.lot, quantity, s.day)
}

func (s stock) newDiscard(quantity int) trace.Request {
	return newCall(s.site, "discard", `{"site":%q,"product":%q,"lot":%q,"quantity":%d}`, s.site, s.product, s.lot, quantity)
}

func (s stock) newRecall() trace.Request {
	return newCall(adminAccount, "recall", `{"product":%q,"lot":%q}`, s.product, s.lot)
}

func (s stock) newCorrection() trace.Request {
	return newCall(adminAccount, "correct_expiry", `{"product":%q,"lot":%q,"expiry":%d}`, s.product, s.lot, s.expiry)
}

func (r *runtime) newFill(s stock, quantity int) trace.Request {
	id := r.allocateID("f")
	r.recordKey("fill", s.site, id)
	return newCall(s.site, "dispense", `{"site":%q,"fill":%q,"product":%q,"lot":%q,"quantity":%d,"day":%d}`,
		s.site, id, s.product, s.lot, quantity, s.day)
}

func (r *runtime) generateOpeningStock() iter.Seq[trace.Request] {
	return func(yield func(trace.Request) bool) {
		for index := range len(r.members) * stockedProductCount {
			s := r.newStock(r.getMember(index/stockedProductCount), index%stockedProductCount, openingLot)
			if !yield(s.newDelivery(openingStock)) {
				return
			}
		}
	}
}

func (r *runtime) drawPharmacyLifeCycle() lifeCycle {
	site, otherSite := r.drawMemberPair()
	quantity := 1 + r.random.IntN(90)
	if r.drawPercent(80) {
		return lifeCycle{{r.newFill(r.newStock(site, r.drawZipf(stockedProductCount), openingLot), quantity)}}
	}
	source := r.drawStock(site)
	destination := source
	destination.site = otherSite
	stages := lifeCycle{
		{source.newDelivery(4 * quantity)},
		{r.newFill(source, quantity), source.newTransfer(otherSite, 2*quantity)},
		{r.newFill(source, quantity), r.newFill(destination, quantity)},
	}
	if r.drawPercent(10) {
		stages = append(stages, stage{source.newRecall(), destination.newDiscard(quantity)})
	}
	return stages
}

func (r *runtime) listPharmacyCoverage() []lifeCycle {
	site, otherSite := r.drawMemberPair()
	s, absent := r.drawStock(site), r.drawStock(site)
	lastDay, expired, otherExpiry := s, s, s
	lastDay.day, expired.day, otherExpiry.expiry = s.expiry, s.expiry+1, s.expiry+1
	fill := r.newFill(lastDay, 10)
	inTransit := r.drawStock(site)
	corrected := r.newStock(site, 0, r.allocateID(`(10)"A/B+%2F`))
	mistyped := corrected
	mistyped.expiry++
	return []lifeCycle{{
		{inTransit.newRecall()},
		{inTransit.newDelivery(1)}, // recalled
	}, {
		{mistyped.newDelivery(1)},
		{corrected.newCorrection()},
		{corrected.newDelivery(1), r.newFill(corrected, 1)},
	}, {
		{s.newDelivery(100)},
		{
			s.newTransfer(otherSite, 20),
			fill,
			fill,                       // duplicate_fill
			otherExpiry.newDelivery(1), // expiry_mismatch
			s.newDelivery(maxInteger),  // overflow
			s.newDelivery("1e3"),       // invalid_args
			s.newTransfer(site, 1),     // same_site
			r.newFill(expired, 1),      // expired
			s.newDiscard(101),          // insufficient_stock
			absent.newCorrection(),     // not_found
		},
		{s.newRecall()},
		{
			r.newFill(s, 1), // recalled
			s.newDiscard(70),
		},
	}}
}
