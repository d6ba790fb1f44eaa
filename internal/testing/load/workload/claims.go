package workload

import (
	"fmt"
	"iter"
	"strconv"
	"strings"

	"github.com/maren-ledger/maren/internal/testing/load/trace"
)

const (
	patientCount = 1_000_000
	codeCount    = 500
	// openingBalance times maxRuntimeMembers stays below maxInteger.
	openingBalance int64 = 500_000_000_000
)

var claims = application{
	adminRoles:      []string{"admin", "treasurer"},
	listMemberRoles: func(member string) []string { return []string{"provider:" + member, "payer:" + member} },
	tablePrefixes:   []string{"balance/", "claim/", "deposit/", "service/", "total"},
	generateSetup:   (*runtime).generateOpeningDeposits,
	drawLifeCycle:   (*runtime).drawClaimsLifeCycle,
	listCoverage:    (*runtime).listClaimsCoverage,
	drawReader:      (*runtime).drawClaimsReader,
	getPreloaded:    (*runtime).getPreloadedClaim,
	drawLarge:       (*runtime).drawLargeClaim,
	newProbe: func(r *runtime, account string) (trace.Request, string) {
		request := r.newDeposit(r.drawMember(), 1)
		request.Account = account
		return request, "treasurer"
	},
}

// drawClaimsReader returns an account with a scoped role for half of the reads, and otherwise an auditor.
func (r *runtime) drawClaimsReader(read *trace.Read, sample keySample) string {
	table, rest, _ := strings.Cut(read.Key, "/")
	party, _, _ := strings.Cut(rest, "/")
	switch {
	case sample.key == absentKey || r.drawPercent(50):
		return r.drawAuditor()
	case table == "deposit" || party == "":
		return treasurerAccount
	case table == "claim" && !read.IsPrefix && r.drawPercent(50):
		return sample.payer
	}
	return party
}

// newDeposit takes the amount as a number or as JSON text.
func (r *runtime) newDeposit(party string, amount any) trace.Request {
	id := r.allocateID("d")
	r.recordKey("deposit", id)
	return newCall(adminAccount, "deposit", `{"deposit":%q,"party":%q,"amount":%v}`, id, party, amount)
}

func (r *runtime) generateOpeningDeposits() iter.Seq[trace.Request] {
	return func(yield func(trace.Request) bool) {
		for _, member := range r.members {
			if !yield(r.newDeposit(member, openingBalance)) {
				return
			}
		}
	}
}

type claim struct {
	provider, id, payer, patient, code string
	day                                int
	amount                             int64
	noteJSON                           string
}

func (r *runtime) drawClaim(provider, payer string) claim {
	c := claim{
		provider: provider, id: r.allocateID("c"), payer: payer,
		patient: fmt.Sprintf("p%06d", r.drawZipf(patientCount)), code: fmt.Sprintf("S%03d", r.drawZipf(codeCount)),
		day: today - r.random.IntN(365), amount: 100 + r.random.Int64N(50_000),
	}
	c.noteJSON = formatText(c.id, r.random.IntN(160))
	r.recordSample(keySample{key: "claim/" + provider + "/" + c.id, payer: payer})
	r.recordKey("balance", payer)
	r.recordKey("service", provider, c.patient, strconv.Itoa(c.day), c.code)
	return c
}

func (r *runtime) drawLargeClaim() trace.Request {
	c := r.drawClaim(r.drawMemberPair())
	c.noteJSON = formatText(c.id, r.LargeTextBytes)
	return c.newSubmission()
}

func (c claim) newSubmission() trace.Request {
	return newCall(c.provider, "submit", `{"provider":%q,"claim":%q,"payer":%q,"patient":%q,"day":%d,"code":%q,"amount":%d,"note":%s}`,
		c.provider, c.id, c.payer, c.patient, c.day, c.code, c.amount, c.noteJSON)
}

func (c claim) newAdjudication(approved int64) trace.Request {
	return newCall(c.payer, "adjudicate", `{"provider":%q,"claim":%q,"payer":%q,"approved":%d}`, c.provider, c.id, c.payer, approved)
}

func (c claim) newSettlement() trace.Request {
	return newCall(c.payer, "settle", `{"provider":%q,"claim":%q,"payer":%q}`, c.provider, c.id, c.payer)
}

func (c claim) newReversal() trace.Request {
	return newCall(c.provider, "reverse", `{"provider":%q,"claim":%q,"payer":%q}`, c.provider, c.id, c.payer)
}

func (r *runtime) drawClaimsLifeCycle() lifeCycle {
	if r.drawPercent(2) {
		return lifeCycle{{r.newDeposit(r.drawMember(), 1+r.random.IntN(2_000_000))}}
	}
	c := r.drawClaim(r.drawMemberPair())
	if r.drawPercent(8) {
		return lifeCycle{{c.newSubmission()}, {c.newAdjudication(0)}}
	}
	stages := lifeCycle{{c.newSubmission()}, {c.newAdjudication(c.amount - r.random.Int64N(c.amount/4))}, {c.newSettlement()}}
	if r.drawPercent(3) {
		stages = append(stages, stage{c.newReversal()})
	}
	return stages
}

func (r *runtime) listClaimsCoverage() []lifeCycle {
	c, unaffordable := r.drawClaim(r.drawMemberPair()), r.drawClaim(r.drawMemberPair())
	c.noteJSON = `"quote \" backslash \\ null \u0000 <markup> é \ud83d\ude00"`
	unaffordable.amount = maxInteger
	sameService, otherPayer := c, c
	sameService.id, otherPayer.payer = r.allocateID("c"), c.provider
	deposit := r.newDeposit(c.payer, 1000)
	return []lifeCycle{
		{
			{c.newSubmission()},
			{
				c.newSubmission(),               // duplicate_claim
				sameService.newSubmission(),     // duplicate_service
				sameService.newSettlement(),     // not_found
				otherPayer.newSubmission(),      // same_party
				otherPayer.newAdjudication(1),   // wrong_payer
				c.newSettlement(),               // wrong_status
				c.newAdjudication(c.amount + 1), // exceeds_amount
			},
			{c.newAdjudication(c.amount)},
			{c.newSettlement(), c.newSettlement()},
			{c.newReversal()},
			{sameService.newSubmission()},
		},
		{
			{unaffordable.newSubmission()},
			{unaffordable.newAdjudication(maxInteger)},
			{unaffordable.newSettlement()}, // insufficient_funds
		},
		{{
			deposit,
			deposit,                           // duplicate_deposit
			r.newDeposit(c.payer, maxInteger), // overflow
			r.newDeposit(c.payer, "1.0"),      // invalid_args
		}},
	}
}
