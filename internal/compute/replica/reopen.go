package replica

import (
	"context"
	"errors"

	"github.com/maren-ledger/maren/internal/compute/state"
)

// Reopen closes the replica, installs a synced state or sets a damaged one aside, and returns the successor.
func (r *Replica) Reopen(ctx context.Context) (*Replica, error) {
	if err := r.Close(); err != nil {
		return nil, err
	}
	if err := r.changeDirectory(); err != nil {
		return nil, err
	}
	opened, err := Open(r.env, r.runtime)
	if errors.Is(err, state.ErrDiskFull) {
		opened, err = ResumeOpening(ctx, r.env, r.runtime, err)
	}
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
	case r.follower.HasNextInitialState():
		return r.storage.Directory.InstallNextState()
	case r.storage.IsDamaged():
		return r.storage.QuarantineDamage()
	}
	return r.storage.Directory.DeleteNextState()
}

// ResumeOpening repeats an Open that has failed with openErr: after the migration of its databases, and whenever the
// disk has space again. It returns an error for which state.IsPostponed holds only if ctx has ended.
func ResumeOpening(ctx context.Context, env *Environment, runtime string, openErr error) (opened *Replica, _ error) {
	logger := env.Logger.With("runtime", runtime)
	if errors.Is(openErr, state.ErrMigrationPending) {
		if err := state.MigrateDatabases(ctx, env.getStateConfig(runtime, logger)); ctx.Err() != nil {
			return nil, openErr
		} else if err != nil {
			return nil, err
		}
		opened, openErr = Open(env, runtime)
	}
	disk := state.NewDiskGuard(env.Directory.GetRuntimeDirectory(runtime), logger)
	for errors.Is(openErr, state.ErrDiskFull) {
		logger.Error("runtime waits for disk space", "error", openErr)
		if err := disk.WaitForSpace(ctx); ctx.Err() != nil {
			break
		} else if err != nil {
			return nil, err
		}
		opened, openErr = Open(env, runtime)
	}
	return opened, openErr
}
