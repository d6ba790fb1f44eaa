package txpool

import (
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// maxAdmissionSamples makes the cost of SampleAdmissionTimes independent of the round's size.
const maxAdmissionSamples = 16

// AdmissionTimes summarizes Entry.EligibleAt over a sample. It is zero if the pool held none of the sample.
type AdmissionTimes struct {
	First, Mean time.Time
}

// SampleAdmissionTimes samples a round's outcomes evenly, including the first and the last.
func (p *Pool) SampleAdmissionTimes(outcomes []*pb.Outcome) AdmissionTimes {
	var times AdmissionTimes
	var foundCount int64
	sampleCount := min(len(outcomes), maxAdmissionSamples)
	for index := range sampleCount {
		outcome := outcomes[index*(len(outcomes)-1)/max(1, sampleCount-1)]
		entry := p.entries[protocol.Hash(outcome.TransactionId)]
		if entry == nil || entry.eligibleAt.IsZero() {
			continue
		}
		foundCount++
		if foundCount == 1 {
			times = AdmissionTimes{First: entry.eligibleAt, Mean: entry.eligibleAt}
		}
		if entry.eligibleAt.Before(times.First) {
			times.First = entry.eligibleAt
		}
		times.Mean = times.Mean.Add(entry.eligibleAt.Sub(times.Mean) / time.Duration(foundCount))
	}
	return times
}
