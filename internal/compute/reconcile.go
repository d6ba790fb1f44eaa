package compute

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// reopening closes a replica, changes its directory and opens it again. That takes seconds for a
// large state, so it runs beside the feed of the other runtimes. So does an opening that waits for disk space.
type reopening struct {
	cancel context.CancelFunc
	// done is closed once opened and err are set.
	done   chan struct{}
	opened *replica
	err    error
}

// needsReopening reports whether a sync has completed the next state, or the storage is damaged.
func (r *replica) needsReopening() bool {
	return r.syncedRound.Load() > 0 || r.storage.isDamaged.Load()
}

// changeDirectory leaves the intact state with the highest round. The replica must be closed.
func (r *replica) changeDirectory() error {
	switch {
	case r.syncedRound.Load() > r.getTip().round && !r.storage.isLogDamaged.Load():
		return r.storage.directory.InstallNextState()
	case r.storage.isDamaged.Load():
		return r.storage.quarantineDamage()
	}
	return r.storage.directory.DeleteNextState()
}

func startReopening(open func(context.Context) (*replica, error)) *reopening {
	ctx, cancel := context.WithCancel(context.Background())
	task := &reopening{cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(task.done)
		defer cancel()
		task.opened, task.err = open(ctx)
	}()
	return task
}

// resumeOpening repeats an openReplica that has failed with openErr, whenever the disk has space again. It
// returns errDiskFull only if ctx has ended.
func resumeOpening(ctx context.Context, n *node, runtime string, openErr error) (opened *replica, _ error) {
	logger := n.logger.With("runtime", runtime)
	disk := newDiskGuard(n.directory.GetRuntimeDirectory(runtime), logger)
	for errors.Is(openErr, errDiskFull) {
		logger.Error("runtime waits for disk space", "error", openErr)
		if err := disk.waitForSpace(ctx); ctx.Err() != nil {
			break
		} else if err != nil {
			return nil, err
		}
		opened, openErr = openReplica(n, runtime)
	}
	return opened, openErr
}

func reopenReplica(ctx context.Context, outdated *replica) (*replica, error) {
	if err := outdated.close(); err != nil {
		return nil, err
	}
	if err := outdated.changeDirectory(); err != nil {
		return nil, err
	}
	opened, err := openReplica(outdated.node, outdated.runtime)
	if errors.Is(err, errDiskFull) {
		opened, err = resumeOpening(ctx, outdated.node, outdated.runtime, err)
	}
	if err != nil {
		return nil, err
	}
	// The startup nonce is old by now, and the verified tip must include every round that was served.
	opened.mutex.Lock()
	defer opened.mutex.Unlock()
	opened.minViewHeight = max(opened.minViewHeight, outdated.getTip().proof.GetBlock().GetHeader().GetHeight()+1)
	return opened, nil
}

func (t *reopening) isDone() bool { return isClosed(t.done) }

func (t *reopening) close() error {
	t.cancel()
	<-t.done
	if errors.Is(t.err, errDiskFull) {
		return nil
	} else if t.err != nil {
		return t.err
	}
	return t.opened.close()
}

// isReconciliationDue reports whether a runtime's reopening must begin, or has ended.
func (n *node) isReconciliationDue(runtime string) bool {
	if task := n.reopenings[runtime]; task != nil {
		return task.isDone()
	}
	return n.listReplicas()[runtime].needsReopening()
}

// reconcileReplicas gives each of runtimes a replica or a reopening. It keeps the data of a runtime
// that the node no longer hosts.
func (n *node) reconcileReplicas(runtimes []string) error {
	replicas := maps.Clone(n.listReplicas())
	defer n.replicas.Store(&replicas)
	if err := closeOthers(replicas, runtimes); err != nil {
		return err
	}
	if err := closeOthers(n.reopenings, runtimes); err != nil {
		return err
	}
	for _, runtime := range runtimes {
		hosted, err := n.reconcileReplica(runtime, replicas[runtime])
		if err != nil {
			return fmt.Errorf("open runtime=%s: %w", runtime, err)
		}
		if hosted == nil {
			delete(replicas, runtime)
		} else {
			replicas[runtime] = hosted
		}
	}
	return nil
}

// reconcileReplica returns the successor of current, or nil during a reopening.
func (n *node) reconcileReplica(runtime string, current *replica) (*replica, error) {
	task := n.reopenings[runtime]
	switch {
	case task != nil && task.isDone():
		delete(n.reopenings, runtime)
		return task.opened, task.err
	case task != nil:
		return nil, nil
	case current == nil:
		opened, err := openReplica(n, runtime)
		if !errors.Is(err, errDiskFull) {
			return opened, err
		}
		n.reopenings[runtime] = startReopening(func(ctx context.Context) (*replica, error) { return resumeOpening(ctx, n, runtime, err) })
		return nil, nil
	case current.needsReopening():
		n.reopenings[runtime] = startReopening(func(ctx context.Context) (*replica, error) { return reopenReplica(ctx, current) })
		return nil, nil
	}
	return current, nil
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

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
