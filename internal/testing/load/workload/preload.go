package workload

import (
	"fmt"
	"iter"
	"strconv"

	"github.com/maren-ledger/maren/internal/testing/load/trace"
)

const (
	// preloadedPercent is the share of life cycles, and of reads, that use a preloaded record.
	preloadedPercent = 20
	maxPreloadCount  = 1_000_000_000
	// preloadStride is a prime above maxPreloadCount, so its multiples modulo any count are a permutation.
	preloadStride = 2_654_435_761
	// preloadedStock is the quantity of a preloaded lot.
	preloadedStock = 1000
	// amendmentBytes is the size of the text that the timed phase appends to a preloaded document.
	amendmentBytes = 40
)

// preloadedRecord is a function of its index alone, so the generator stores none.
type preloadedRecord struct {
	// sample is the record's main row.
	sample keySample
	// newCreation returns the setup transaction, and newLifeCycle the timed ones that depend on it.
	newCreation  func() trace.Request
	newLifeCycle func() lifeCycle
}

// generatePreload starts with a barrier, because a record may depend on the application's other setup lines.
func (r *runtime) generatePreload() iter.Seq[trace.Request] {
	return func(yield func(trace.Request) bool) {
		for index := range r.PreloadCount {
			record := r.application.getPreloaded(r, index)
			r.recordSample(record.sample)
			request := record.newCreation()
			request.IsBarrier = index == 0
			if !yield(request) {
				return
			}
		}
	}
}

// takePreloadedLifeCycle continues each record once, in a scattered order, so that its rows are not cached.
func (r *runtime) takePreloadedLifeCycle() lifeCycle {
	r.continuedCount++
	record := r.application.getPreloaded(r, int(int64(r.continuedCount)*preloadStride%int64(r.PreloadCount)))
	r.recordSample(record.sample)
	return record.newLifeCycle()
}

// formatPreloadedID has a prefix that allocateID is never called with.
func formatPreloadedID(index int) string { return "old" + strconv.Itoa(index) }

func (r *runtime) getPreloadedClaim(index int) preloadedRecord {
	id := formatPreloadedID(index)
	c := claim{
		provider: r.getMember(index), id: id, payer: r.getMember(index + 1),
		// The days precede those of timed claims, and no two indexes have the same service key.
		patient: fmt.Sprintf("p%06d", index%patientCount), day: today - 365 - index/patientCount, code: fmt.Sprintf("S%03d", index%codeCount),
		amount: 1000, noteJSON: formatText(id, r.PreloadTextBytes),
	}
	return preloadedRecord{
		sample:       keySample{key: "claim/" + c.provider + "/" + id, payer: c.payer},
		newCreation:  c.newSubmission,
		newLifeCycle: func() lifeCycle { return lifeCycle{{c.newAdjudication(c.amount)}, {c.newSettlement()}} },
	}
}

func (r *runtime) getPreloadedLot(index int) preloadedRecord {
	s := stock{
		site: r.getMember(index), product: formatProduct(index % productCount), lot: formatPreloadedID(index),
		expiry: today + 365, day: today,
	}
	return preloadedRecord{
		sample:       keySample{key: "lot/" + s.product + "/" + s.lot},
		newCreation:  func() trace.Request { return s.newDelivery(preloadedStock) },
		newLifeCycle: func() lifeCycle { return lifeCycle{{r.newFill(s, 1+r.random.IntN(90))}} },
	}
}

func (r *runtime) getPreloadedSubject(index int) preloadedRecord {
	s := subject{member: r.getMember(index), cohort: formatStudy(index % studyCount), id: formatPreloadedID(index)}
	return preloadedRecord{
		sample:       keySample{key: "subject/" + s.cohort + "/" + s.id},
		newCreation:  func() trace.Request { return s.newConsent(today + 365) },
		newLifeCycle: func() lifeCycle { return lifeCycle{{s.newEnrollment(today)}} },
	}
}

func (r *runtime) getPreloadedDocument(index int) preloadedRecord {
	id := formatPreloadedID(index)
	document := keyWriter{account: r.getMember(index), key: "document/" + id}
	return preloadedRecord{
		sample:       keySample{key: document.key},
		newCreation:  func() trace.Request { return document.newPut(formatText(id, r.PreloadTextBytes)) },
		newLifeCycle: func() lifeCycle { return lifeCycle{{document.newAppend(formatText(document.key, amendmentBytes))}} },
	}
}
