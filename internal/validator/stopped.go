package validator

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/validator/comet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Stopped is the storage of a validator that is not running, for a recovery.
type Stopped struct {
	directory *nodedir.Directory
	archive   archive
	logger    *slog.Logger
}

// OpenStopped returns a Stopped, which the caller must close before directory.
func OpenStopped(directory *nodedir.Directory) (*Stopped, error) {
	s := &Stopped{directory: directory, logger: slog.New(slog.DiscardHandler)}
	return s, s.openArchive()
}

func (s *Stopped) openArchive() (err error) {
	s.archive, err = openArchive(s.getPath(archiveDirectoryName), store.Options{})
	return err
}

// Close closes the archive.
func (s *Stopped) Close() error {
	if s.archive.DB == nil {
		return nil
	}
	return s.archive.Close()
}

func (s *Stopped) getPath(name string) string { return filepath.Join(s.directory.DataPath, name) }

func (s *Stopped) openSigner() (*comet.Signer, error) {
	return comet.OpenSigner(comet.SignerOptions{
		ChainID: s.directory.Genesis.ChainId, Key: s.directory.Keys.Consensus, Store: s.archive.blocks,
		FS: vfs.Default, PositionPath: s.getPath(positionFileName), Logger: s.logger,
	})
}

// LoadHeldBlocks returns the latest block and the one that another node has reported. Either may be nil.
func (s *Stopped) LoadHeldBlocks() (latest, reported *pb.SignedBlock, err error) {
	if height := s.archive.blocks.GetHeight(); height > 0 {
		if latest, err = s.archive.blocks.LoadSignedBlock(height); err != nil {
			return nil, nil, err
		}
	}
	evidence, err := readEvidenceFile(s.directory, s.archive, s.logger)
	return latest, evidence.GetBlock(), err
}

// LoadLockedBlock is that of comet.Store. It returns comet.ErrIncompleteRecord unless the disk is intact.
func (s *Stopped) LoadLockedBlock() (_ *pb.CommittedBlock, err error) {
	if err := s.checkSyncIsComplete(); err != nil {
		return nil, fmt.Errorf("%w: %w", comet.ErrIncompleteRecord, err)
	}
	signer, err := s.openSigner()
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, signer.Close()) }()
	return s.archive.blocks.LoadLockedBlock(signer)
}

func (s *Stopped) checkSyncIsComplete() error {
	if _, err := os.Stat(s.getPath(syncMarkerFileName)); err == nil {
		return errors.New("a checkpoint sync was interrupted")
	}
	return nil
}

// StoredChain is a stored ledger state with what leads from it to the latest block.
type StoredChain struct {
	State       *store.Version
	BlockHeight uint64
	Changes     []*pb.ValidatorSetChange
	// Fingerprints has those of the latest blocks, from BlockHeight down.
	Fingerprints [][]byte
	// LoadBlock takes a height above that of State.
	LoadBlock func(height int64) (*pb.CommittedBlock, error)
}

// ReadChain calls read with a StoredChain that is valid during the call.
func (s *Stopped) ReadChain(read func(StoredChain) error) (err error) {
	latest, _, err := s.LoadHeldBlocks()
	if err := errors.Join(err, s.checkSyncIsComplete()); err != nil {
		return err
	}
	if latest == nil {
		return errors.New("the validator holds no block")
	}
	// The validator may have stored this block without executing it.
	if latest.Recovery == nil {
		if err := s.archive.recordValidatorSetChange(latest); err != nil {
			return err
		}
	}
	chain := StoredChain{BlockHeight: latest.Header.Height, LoadBlock: s.archive.blocks.LoadCommittedBlock}
	if chain.Changes, err = s.archive.listAllChanges(); err != nil {
		return err
	}
	for depth := range min(chain.BlockHeight, fingerprintPageHeights) {
		value, err := s.archive.loadFingerprint(chain.BlockHeight - depth)
		if err != nil {
			return err
		}
		chain.Fingerprints = append(chain.Fingerprints, value[:])
	}
	stored, err := store.Open(s.getPath(stateDirectoryName), protocol.NewChain(s.directory.Genesis.ChainId), store.Options{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, stored.Close()) }()
	chain.State = stored.AcquireLatest()
	defer chain.State.Release()
	return read(chain)
}
