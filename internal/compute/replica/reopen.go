package replica

// Reopen closes the replica, installs a synced state or sets a damaged one aside, and returns the successor.
func (r *Replica) Reopen() (*Replica, error) {
	if err := r.Close(); err != nil {
		return nil, err
	}
	if err := r.changeDirectory(); err != nil {
		return nil, err
	}
	opened, err := Open(r.env, r.runtime)
	if err != nil {
		return nil, err
	}
	// The startup nonce is old by now, and the verified tip must include every round that was served.
	servedHeight := r.getTip().Proof.GetBlock().GetHeader().GetHeight()
	opened.minViewHeight.Store(max(opened.minViewHeight.Load(), servedHeight+1))
	return opened, nil
}

// changeDirectory leaves the intact state with the highest round. The replica must be closed.
func (r *Replica) changeDirectory() error {
	switch {
	case r.follower.GetSyncedRound() > r.getTip().Round && !r.storage.IsLogDamaged():
		return r.storage.Directory.InstallNextState()
	case r.storage.IsDamaged():
		return r.storage.QuarantineDamage()
	}
	return r.storage.Directory.DeleteNextState()
}
