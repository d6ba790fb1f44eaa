package validator

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/storage/statesync"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// A validator replays blocks up to these lags, the second of which applies to an empty disk.
	maxReplayBlocks        = 4096
	maxInitialReplayBlocks = 64
	// replayTimeout is how long a validator that knows of later blocks waits for the next one.
	replayTimeout = 15 * time.Second
	// syncIdleTimeout ends an attempt whose height the other validators no longer serve.
	syncIdleTimeout = 15 * time.Second
	// syncRequestFileName passes the decision to sync from one Run to the next.
	syncRequestFileName = "sync-requested"
	// syncMarkerFileName exists while the ledger state and CometBFT's data may not match.
	syncMarkerFileName = "syncing"
)

// ErrSyncRequested reports that Run has closed everything, and must be called again to sync.
var ErrSyncRequested = errors.New("the validator restarts for checkpoint sync")

// lagDetector decides when replaying blocks is too slow, or impossible because peers have pruned them.
type lagDetector struct {
	// stallTime is when the validator, still at stallHeight, first knew of a later block.
	stallTime   time.Time
	stallHeight uint64
}

func (d *lagDetector) requiresSync(now time.Time, localHeight, networkHeight uint64) bool {
	// The newest state that a block proves is that of the block before it.
	if networkHeight <= localHeight+1 {
		return false
	}
	if d.stallTime.IsZero() || d.stallHeight != localHeight {
		d.stallTime, d.stallHeight = now, localHeight
	}
	return networkHeight-localHeight > maxReplayBlocks || localHeight == 0 && networkHeight > maxInitialReplayBlocks || now.Sub(d.stallTime) >= replayTimeout
}

func (v *validator) requestSync() error {
	return cmp.Or(configfile.Write(filepath.Join(v.directory.DataPath, syncRequestFileName), nil, configfile.PublicMode), ErrSyncRequested)
}

func (v *validator) getStateHeight() uint64 {
	state := v.state.AcquireLatest()
	defer state.Release()
	return state.Number()
}

// ledgerSync replaces the data of a stopped validator with a recent state from the others.
type ledgerSync struct {
	directory *nodedir.Directory
	logger    *slog.Logger
	progress  *statesync.Progress
}

func (s ledgerSync) getMarkerPath() string {
	return filepath.Join(s.directory.DataPath, syncMarkerFileName)
}

func (s ledgerSync) isIncomplete() bool {
	_, err := os.Stat(s.getMarkerPath())
	return !errors.Is(err, fs.ErrNotExist)
}

// run makes one attempt if it is requested, and further ones while the data is incomplete. A validator
// whose data is intact thus returns to consensus, which may need its vote, if the others do not answer.
func (s ledgerSync) run(ctx context.Context) error {
	isRequested := os.Remove(filepath.Join(s.directory.DataPath, syncRequestFileName)) == nil
	var backoff transport.Backoff
	for ; (isRequested || s.isIncomplete()) && backoff.Wait(ctx) == nil; isRequested = false {
		if err := s.syncOnce(ctx); errors.Is(err, errPeersUnavailable) {
			s.logger.Warn("checkpoint sync failed", "error", err)
		} else if err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

func (s ledgerSync) syncOnce(ctx context.Context) error {
	client, err := ledgerclient.New(s.directory.LoadEntryPoints(), ledgerclient.Options{})
	if err != nil {
		return err
	}
	defer client.Close()
	connections := transport.NewConnections(s.directory.Keys.Node, client.GetRegistry)
	defer connections.Close()
	target, err := fetchSyncTarget(ctx, client, connections)
	if err != nil {
		return err
	}
	restorer, err := store.OpenRestorer(filepath.Join(s.directory.DataPath, "state"), client.LightClient().Chain(), store.Options{Logger: s.logger})
	if err != nil {
		return err
	}
	rand.Shuffle(len(target.sources), func(i, j int) { target.sources[i], target.sources[j] = target.sources[j], target.sources[i] })
	err = s.restoreTarget(ctx, restorer, target, statesync.Config{
		Chain: client.LightClient().Chain(), MinVersion: target.height, IsExact: true, Connect: connections.Get, Progress: s.progress, Logger: s.logger,
		ListPeers: func() []string { return target.sources },
		GetRoot:   func(context.Context, uint64) (protocol.Hash, error) { return target.root, nil },
	})
	return errors.Join(err, restorer.Close())
}

func (s ledgerSync) restoreTarget(ctx context.Context, restorer *store.Restorer, target syncTarget, download statesync.Config) error {
	if target.height < restorer.FindNewestNumber(nil) {
		return errPeersUnavailable
	}
	s.logger.Info("checkpoint sync started", "height", target.height)
	// Blocks do not prove write logs, so ranges of an earlier attempt can only spare their download.
	if err := errors.Join(s.saveChanges(target.changes), configfile.Write(s.getMarkerPath(), nil, configfile.PublicMode), restorer.ForgetRanges()); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go s.cancelWhenIdle(ctx, cancel)
	if err := statesync.Download(ctx, restorer, download); err != nil {
		return err
	}
	state, err := restorer.Finish(target.height, target.root, nil)
	if err != nil {
		return err
	}
	if err := errors.Join(state.Close(), s.importState(target.consensus)); err != nil {
		return err
	}
	s.logger.Info("synced", "height", target.height, "downloaded_bytes", s.progress.GetDownloadedBytes())
	return configfile.Remove(s.getMarkerPath())
}

func (s ledgerSync) cancelWhenIdle(ctx context.Context, cancel context.CancelCauseFunc) {
	for ctx.Err() == nil {
		restoredBytes := s.progress.GetRestoredBytes()
		select {
		case <-time.After(syncIdleTimeout):
			if s.progress.GetRestoredBytes() == restoredBytes {
				cancel(errPeersUnavailable)
			}
		case <-ctx.Done():
		}
	}
}

func (s ledgerSync) saveChanges(changes map[uint64]*pb.ValidatorSetChange) error {
	return s.updateArchive(func(records archive) (err error) {
		for _, change := range changes {
			err = errors.Join(err, records.saveValidatorSetChange(change))
		}
		return err
	})
}

// updateArchive returns once the writes of update are durable.
func (s ledgerSync) updateArchive(update func(archive) error) error {
	database, err := pebble.Open(filepath.Join(s.directory.DataPath, "archive"), store.NewPebbleOptions(store.Options{Logger: s.logger}))
	if err != nil {
		return err
	}
	records := archive{database}
	return errors.Join(update(records), records.syncLog(), records.Close())
}
