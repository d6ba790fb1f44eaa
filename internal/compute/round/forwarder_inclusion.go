package round

import (
	"slices"

	"github.com/maren-ledger/maren/internal/compute/round/txpool"
)

// inclusion holds the pool's entries that a certified round of the branch has executed.
type inclusion struct {
	certified *result
	entries   []*txpool.Entry
}

// updateInclusions keeps transactions that wait only for the validators from being forwarded, alerted or
// proposed again. They are most of a pool when the proposer changes.
func (f *forwarder) updateInclusions() {
	certified, _ := f.window.splitBranch()
	f.inclusions = slices.DeleteFunc(f.inclusions, func(included inclusion) bool {
		if slices.Contains(certified, included.certified) {
			return false
		}
		f.releaseInclusion(included)
		return true
	})
	if f.pool.Usage().Count == 0 {
		return
	}
	for _, result := range certified {
		isRecorded := slices.ContainsFunc(f.inclusions, func(other inclusion) bool { return other.certified == result })
		// The entries of a proposer's own rounds are scheduled already.
		isOwn := f.leadership.isProposer() && f.membership.isOwn(result.header.Input)
		if isRecorded || isOwn || result.data == nil {
			continue
		}
		// Invalid outcomes halt the runtime if their round is finalized.
		if err := f.window.decodeOutcomes(result); err == nil {
			f.inclusions = append(f.inclusions, inclusion{result, f.pool.MarkCertified(result.outcomes)})
		}
	}
}

// extendInclusions adds the transactions that have arrived after their round was certified.
func (f *forwarder) extendInclusions() {
	for index := range f.inclusions {
		included := &f.inclusions[index]
		included.entries = append(included.entries, f.pool.MarkCertified(included.certified.outcomes)...)
	}
}

// releaseInclusion takes a round that has left the branch. Its entries are removed if it was applied.
func (f *forwarder) releaseInclusion(included inclusion) {
	for _, entry := range included.entries {
		if !entry.IsRemoved() {
			f.pool.UnmarkCertified(entry)
			f.enqueueEntry(entry)
		}
	}
}
