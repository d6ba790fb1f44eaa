package compute

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/maren-ledger/maren/internal/storage/store"
)

// isSwitchDue reports whether a runtime's replica must give way to a syncer, or the reverse.
func (n *node) isSwitchDue(runtime string) bool {
	if syncing := n.listSyncers()[runtime]; syncing != nil {
		return syncing.isFinished()
	}
	return n.listReplicas()[runtime].needsSync.Load()
}

// reconcileReplicas gives each of runtimes a replica or a syncer. It keeps the data of a runtime
// that the node no longer hosts.
func (n *node) reconcileReplicas(runtimes []string) error {
	replicas, syncers := maps.Clone(n.listReplicas()), maps.Clone(n.listSyncers())
	defer n.replicas.Store(&replicas)
	defer n.syncers.Store(&syncers)
	if err := errors.Join(closeOthers(replicas, runtimes), closeOthers(syncers, runtimes)); err != nil {
		return err
	}
	for _, runtime := range runtimes {
		var synced *store.Store
		if syncing := syncers[runtime]; syncing != nil {
			if !syncing.isFinished() {
				continue
			}
			synced = syncing.state
			syncing.unregisterMetrics()
			delete(syncers, runtime)
		} else if hosted := replicas[runtime]; hosted != nil {
			if hosted.needsSync.Load() {
				delete(replicas, runtime)
				syncers[runtime] = startSyncer(n, runtime, hosted)
			}
			continue
		}
		switch opened, err := openReplica(n, runtime, synced); {
		case errors.Is(err, store.ErrRestoreIncomplete):
			syncers[runtime] = startSyncer(n, runtime, nil)
		case err != nil:
			return fmt.Errorf("open runtime=%s: %w", runtime, err)
		default:
			replicas[runtime] = opened
		}
	}
	return nil
}

func closeOthers[Hosted interface{ close() error }](byRuntime map[string]Hosted, kept []string) error {
	for runtime, hosted := range byRuntime {
		if !slices.Contains(kept, runtime) {
			delete(byRuntime, runtime)
			if err := hosted.close(); err != nil {
				return fmt.Errorf("close runtime=%s: %w", runtime, err)
			}
		}
	}
	return nil
}
