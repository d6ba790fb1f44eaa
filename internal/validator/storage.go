package validator

import (
	"errors"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/validator/comet"
)

// The names of a validator's files under data/.
const (
	archiveDirectoryName = "archive"
	stateDirectoryName   = "state"
	positionFileName     = "signing-position"
)

func (v *validator) openStorage() (err error) {
	config, dataPath := v.directory.Config, v.directory.DataPath
	options := store.Options{Cache: pebble.NewCache(int64(config.CacheMiB) << 20), Logger: v.logger, MemTableBytes: 4 << 20}
	defer options.Cache.Unref()
	if v.archive, err = openArchive(filepath.Join(dataPath, archiveDirectoryName), options); err != nil {
		return err
	}
	options.FS = orderedFS{vfs.Default, v.archive}
	options.PageCacheBytes = config.GetPageCacheBytes()
	state, err := store.Open(filepath.Join(dataPath, stateDirectoryName), v.chain, options)
	if err != nil {
		return err
	}
	v.state = newLedgerState(state)
	return v.openSigner()
}

func (v *validator) openSigner() error {
	isFirstStart, err := v.directory.IsFirstStart()
	if err != nil {
		return err
	}
	v.signer, err = comet.OpenSigner(comet.SignerOptions{
		ChainID: v.chain.ID(), Key: v.directory.Keys.Consensus, Store: v.archive.blocks, IsFirstStart: isFirstStart,
		FS: vfs.Default, PositionPath: filepath.Join(v.directory.DataPath, positionFileName), Logger: v.logger,
	})
	if err != nil {
		return err
	}
	return v.directory.EndFirstStart()
}

// closeStorage closes the state before the archive, whose log its last flush syncs.
func (v *validator) closeStorage() error {
	v.recent.releaseAll()
	signerErr := v.signer.Close()
	stateErr := v.state.Close()
	archiveErr := v.archive.Close()
	return errors.Join(signerErr, stateErr, archiveErr)
}

// orderedFS is the file system of the ledger state. That has no log and becomes durable only through
// new files, so it is never ahead of the archive after a power loss.
type orderedFS struct {
	vfs.FS
	archive archive
}

func (fs orderedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.archive.syncLog(); err != nil {
		return nil, err
	}
	return fs.FS.Create(name, category)
}

// ledgerState keeps its latest version in memory only. The latest block proves the version before
// that, which is thus on disk: a restarted validator replays the block, and can serve proofs and
// checkpoints even if the chain cannot continue without them.
type ledgerState struct {
	*store.Store

	mutex  sync.Mutex
	latest *store.Version
}

func newLedgerState(stored *store.Store) *ledgerState {
	return &ledgerState{Store: stored, latest: stored.AcquireLatest()}
}

// AcquireLatest returns the version of the latest Commit, which the caller must release.
func (s *ledgerState) AcquireLatest() *store.Version {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.latest.Retain()
}

// Commit takes a child of the latest version. Calls must not overlap.
func (s *ledgerState) Commit(child *store.Version) error {
	if err := s.Store.Commit(s.latest); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.latest.Release()
	s.latest = child.Retain()
	return nil
}

func (s *ledgerState) Close() error {
	s.latest.Release()
	return s.Store.Close()
}
