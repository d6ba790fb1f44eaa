package validator

import (
	"errors"
	"math"
	"os"

	"github.com/cockroachdb/pebble/v2"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/validator/comet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// ExecutedBlock is a block with the rounds that it finalizes.
type ExecutedBlock struct {
	Signed       *pb.SignedBlock
	Transactions [][]byte
	Rounds       []ledger.FinalizedRound
}

// Installation is a verified recovery.
type Installation struct {
	comet.Restart
	// StatePath names a closed store in the validator's data directory. It holds the state with StateRoot.
	StatePath string
	Registry  *protocol.Registry
	// Changes ends with the recovery.
	Changes []*pb.ValidatorSetChange
	// Blocks ends with the certified base. The validator may lack all of them.
	Blocks []ExecutedBlock
}

// Install replaces the validator's blocks and state as a checkpoint sync does, and lets its new consensus key
// sign above the base. The result is durable. The validator must not start before a call has succeeded.
func (s *Stopped) Install(installation Installation) error {
	if err := s.saveProofs(installation); err != nil {
		return err
	}
	if err := s.restartConsensus(installation.Restart); err != nil {
		return err
	}
	if err := configfile.ReplaceDirectory(installation.StatePath, s.getPath(stateDirectoryName)); err != nil {
		return err
	}
	if err := s.directory.SaveEntryPoints(installation.Registry); err != nil {
		return err
	}
	if err := s.removeFiles(syncRequestFileName, syncMarkerFileName); err != nil {
		return err
	}
	return s.directory.EndFirstStart()
}

// saveProofs keeps what hosts and clients need of the blocks, which the restart deletes.
func (s *Stopped) saveProofs(installation Installation) error {
	if err := s.archive.pruneRounds(math.MaxUint64, false, s.archive.loadCommitments); err != nil {
		return err
	}
	for _, block := range installation.Blocks {
		commitments := newBlockCommitments(block.Signed, block.Transactions, block.Rounds)
		for _, round := range block.Rounds {
			input := round.Header.Input
			proof := commitments.buildMessage(func(other *pb.RoundInput) bool { return other == input })
			if err := s.archive.Set(encodeRoundKey(proofPrefix, input.Runtime, input.Round), protocol.Marshal(proof), pebble.NoSync); err != nil {
				return err
			}
		}
	}
	for _, change := range installation.Changes {
		if err := s.archive.saveValidatorSetChange(change); err != nil {
			return err
		}
	}
	return nil
}

// restartConsensus makes the archive durable. It reopens the archive, as comet.Store requires.
func (s *Stopped) restartConsensus(restart comet.Restart) (err error) {
	if err := s.archive.blocks.RestartAfter(s.directory.Genesis, restart); err != nil {
		return err
	}
	// The position is that of the old key, which may have voted above the base.
	if err := errors.Join(s.archive.syncLog(), s.removeFiles(positionFileName)); err != nil {
		return err
	}
	closeErr := s.archive.Close()
	if err := errors.Join(closeErr, s.openArchive()); err != nil {
		return err
	}
	signer, err := s.openSigner()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, signer.Close()) }()
	return errors.Join(signer.ResumeAbove(restart.Base.Height), s.archive.syncLog())
}

func (s *Stopped) removeFiles(names ...string) error {
	for _, name := range names {
		if err := configfile.Remove(s.getPath(name)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}
