package validator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/readiness"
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
	if err := configfile.Write(filepath.Join(v.directory.DataPath, syncRequestFileName), nil, configfile.PublicMode); err != nil {
		return err
	}
	return ErrSyncRequested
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
	archive   archive
}

func (s *ledgerSync) getMarkerPath() string {
	return filepath.Join(s.directory.DataPath, syncMarkerFileName)
}

func (s *ledgerSync) isIncomplete() bool {
	_, err := os.Stat(s.getMarkerPath())
	return !errors.Is(err, fs.ErrNotExist)
}

// run makes one attempt if it is requested, and further ones while the data is incomplete. A validator
// whose data is intact thus returns to consensus, which may need its vote, if the others do not answer.
func (s *ledgerSync) run(ctx context.Context, probe *readiness.Probe) (err error) {
	isRequested := os.Remove(filepath.Join(s.directory.DataPath, syncRequestFileName)) == nil
	if !isRequested && !s.isIncomplete() {
		return nil
	}
	probe.SetCheck(func() error { return fmt.Errorf("%w: syncing %s", readiness.ErrNotReady, s.progress) })
	s.archive, err = openArchive(filepath.Join(s.directory.DataPath, archiveDirectoryName), store.Options{Logger: s.logger})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.archive.Close()) }()
	stopServer, err := s.serveSurveys()
	if err != nil {
		return err
	}
	defer stopServer()
	var backoff transport.Backoff
	for backoff.Wait(ctx) == nil {
		if err := s.syncOnce(ctx); errors.Is(err, errPeersUnavailable) {
			s.logger.Warn("checkpoint sync failed", "error", err)
		} else if err != nil && ctx.Err() == nil {
			return err
		}
		if !s.isIncomplete() {
			break
		}
	}
	return nil
}

func (s *ledgerSync) serveSurveys() (stop func(), err error) {
	registry, err := protocol.NewBootstrapRegistry(s.directory.LoadEntryPoints())
	if err != nil {
		return nil, err
	}
	server, listener, err := listenForCalls(s.directory, func() *protocol.Registry { return registry })
	if err != nil {
		return nil, err
	}
	pb.RegisterLedgerServiceServer(server, surveyService{records: s.archive})
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := server.Serve(listener); err != nil {
			s.logger.Warn("surveys are not answered during checkpoint sync", "error", err)
		}
	})
	return func() {
		server.Stop()
		serving.Wait()
	}, nil
}

func (s *ledgerSync) syncOnce(ctx context.Context) error {
	client, err := ledgerclient.New(s.directory.LoadEntryPoints(), ledgerclient.Options{})
	if err != nil {
		return err
	}
	defer client.Close()
	connections := transport.NewConnections(s.directory.Keys.Node, client.GetRegistry)
	defer connections.Close()
	held, err := s.loadHeldEvidence()
	if err != nil {
		return err
	}
	target, err := fetchSyncTarget(ctx, client, connections, held)
	if err != nil {
		return err
	}
	// The sources may have been unable to compare a block above the one that proves the target.
	if target.height+1 < s.archive.blocks.GetHeight() {
		return errPeersUnavailable
	}
	restorer, err := store.OpenRestorer(filepath.Join(s.directory.DataPath, stateDirectoryName), client.LightClient().Chain(), store.Options{Logger: s.logger})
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

// loadHeldEvidence returns the blocks that the chain of the sync's sources must not contradict.
func (s *ledgerSync) loadHeldEvidence() (heldEvidence, error) {
	reported, err := readEvidenceFile(s.directory, s.archive, s.logger)
	if err != nil {
		return heldEvidence{}, err
	}
	held, err := s.archive.listEvidence(reported)
	if err != nil && s.isIncomplete() {
		// An interrupted import has deleted the compared blocks, and stored another without its validator set.
		return heldEvidence{}, nil
	}
	return heldEvidence{blocks: held, reported: reported}, err
}

func (s *ledgerSync) restoreTarget(ctx context.Context, restorer *store.Restorer, target syncTarget, download statesync.Config) error {
	if target.height < restorer.FindNewestNumber(nil) {
		return errPeersUnavailable
	}
	s.logger.Info("checkpoint sync started", "height", target.height)
	for _, change := range target.changes {
		if err := s.archive.saveValidatorSetChange(change); err != nil {
			return err
		}
	}
	if err := configfile.Write(s.getMarkerPath(), nil, configfile.PublicMode); err != nil {
		return err
	}
	// Blocks do not prove write logs, so ranges of an earlier attempt can only spare their download.
	if err := restorer.ForgetRanges(); err != nil {
		return err
	}
	var watchdog sync.WaitGroup
	defer watchdog.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog.Go(func() { s.cancelWhenIdle(ctx, cancel) })
	if err := statesync.Download(ctx, restorer, download); err != nil {
		return err
	}
	state, err := restorer.Finish(target.height, target.root, nil)
	if err != nil {
		return err
	}
	if err := state.Close(); err != nil {
		return err
	}
	// The import deletes all blocks.
	if err := s.archive.pruneRounds(math.MaxUint64, false, s.archive.loadCommitments); err != nil {
		return err
	}
	if err := s.archive.blocks.ImportState(target.consensus); err != nil {
		return err
	}
	if err := s.archive.syncLog(); err != nil {
		return err
	}
	s.logger.Info("synced", "height", target.height, "downloaded_bytes", s.progress.GetDownloadedBytes())
	return configfile.Remove(s.getMarkerPath())
}

func (s *ledgerSync) cancelWhenIdle(ctx context.Context, cancel context.CancelCauseFunc) {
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
