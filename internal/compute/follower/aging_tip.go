package follower

import "time"

// agingTipRetryInterval is the longest time between two requests for the same empty round.
const agingTipRetryInterval = 15 * time.Second

// ReplaceAgingTip asks for an empty round once the newest one has used half of its retention. Recovery and syncs need
// the newest round, so an idle runtime could never erase it otherwise. Calls must not overlap.
func (f *Follower) ReplaceAgingTip(blockTime time.Time) {
	deadline := f.Storage.GetErasureDeadline()
	if deadline == 0 || time.Since(f.agingTipRequestTime) < min(deadline/4, agingTipRetryInterval) {
		return
	}
	f.agingTipRequestTime = time.Now()
	progress := f.Replica.GetProgress()
	tipTime := time.UnixMilli(progress.LedgerTip.Header.GetInput().GetTimeUnixMs())
	isCurrent := progress.IsSynced && progress.AppliedRound > 0 && progress.AppliedRound == progress.LedgerTip.GetRound()
	if isCurrent && !progress.LedgerTip.IsLast && blockTime.Sub(tipTime) >= deadline/2 {
		if err := f.requestEmptyRound(tipTime.UnixMilli()); err != nil {
			f.Logger.Debug("empty round not requested", "error", err)
		}
	}
}
