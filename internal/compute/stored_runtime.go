package compute

import (
	"errors"
	"fmt"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/execution/modules"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// StoredRuntime is the newest round that a stopped node holds of a runtime. Nothing in it is verified.
type StoredRuntime struct {
	State   *store.Version
	Round   *pb.StoredRound
	Modules []*pb.BackupModule
	// PrunedModules holds the hashes of the modules that the node has deleted as obsolete.
	PrunedModules []string
}

// ReadStoredRuntime recovers a runtime's state as a start would, and passes it to read. It changes no file.
func ReadStoredRuntime(directory *nodedir.Directory, runtime string, read func(StoredRuntime) error) (err error) {
	s := &storage{directory: directory.GetRuntimeDirectory(runtime)}
	if s.directory.FS, err = store.NewCopyOnWriteFS(s.directory.FS, s.directory.Path); err != nil {
		return err
	}
	if err := s.directory.CompleteChanges(); err != nil {
		return err
	}
	chain := protocol.NewChain(directory.Genesis.ChainId)
	// The damage also fails the read that needs the file.
	options := store.Options{FS: s.directory.FS, ReportCorruption: func(error) {}}
	if s.state, err = store.Open(s.directory.GetStatePath(), chain, options); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.state.Close()) }()
	round, err := s.recoverStoredRound(chain, options)
	if logErr := err; store.IsCorrupt(logErr) {
		if err = s.directory.QuarantineLog(); err == nil {
			round, err = s.recoverStoredRound(chain, options)
		}
		if err != nil {
			return errors.Join(logErr, err)
		}
	} else if err != nil {
		return err
	}
	stored := StoredRuntime{State: s.state.AcquireLatest(), Round: round}
	defer stored.State.Release()
	if stored.Modules, err = modules.ListStoredModules(chain, directory.GetStoredModulesPath(runtime)); err != nil {
		return err
	}
	if stored.PrunedModules, err = modules.ListPrunedHashes(directory.GetStoredModulesPath(runtime)); err != nil {
		return err
	}
	return read(stored)
}

// recoverStoredRound advances the open state to the newest stored round, and returns that round.
func (s *storage) recoverStoredRound(chain *protocol.Chain, options store.Options) (_ *pb.StoredRound, err error) {
	if s.log, err = roundlog.Open(s.directory.GetLogPath(), chain, options); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, s.log.Close()) }()
	if err := s.salvageTip(chain, options); err != nil {
		return nil, err
	}
	tip, err := s.recoverTip()
	if err != nil {
		return nil, err
	}
	defer tip.release()
	if tip.round == 0 {
		return nil, fmt.Errorf("directory=%s holds neither the state of a finalized round nor the write logs from round=1 to rebuild one", s.directory.Path)
	}
	round, err := readStoredRound(s.log, &pb.StoredRoundsRequest{FirstRound: tip.round}, 0)
	if err != nil {
		return nil, fmt.Errorf("read round=%d: %w", tip.round, err)
	}
	return round, nil
}
