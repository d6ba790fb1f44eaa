package roundlog

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/maren-ledger/maren/internal/compute/roundlog/pebblelog"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// openDamagedDatabase is OpenDamaged for a log whose migration is not complete.
func openDamagedDatabase(path string, chain *protocol.Chain, options store.Options, fileNames []string) (DamagedLog, error) {
	database, databaseErr := pebblelog.OpenDamaged(path, options)
	if databaseErr == nil && !hasStartedMigration(fileNames) {
		return damagedDatabase{database}, nil
	}
	if databaseErr != nil && (!hasStartedMigration(fileNames) || !store.IsCorrupt(databaseErr)) {
		return nil, fmt.Errorf("open round log %s: %w", path, databaseErr)
	}
	segments, err := openDamagedSegments(path, chain, options.FS, fileNames)
	switch {
	case err != nil && databaseErr == nil:
		return nil, errors.Join(err, database.Close())
	case err != nil:
		return nil, err
	case databaseErr != nil:
		segments.receipts.lossErr = databaseErr
		return segments, nil
	}
	return damagedMigration{damagedDatabase{database}, segments}, nil
}

type damagedDatabase struct{ *pebblelog.Log }

func (d damagedDatabase) GetOutcomes(number uint64) (Round, error) {
	stored, err := d.GetReceipts(number)
	if err != nil {
		return Round{}, err
	}
	outcomes, err := protocol.DecodeOutcomes(stored.Data.Outcomes)
	return Round{Data: stored.Data, Proof: stored.Proof, Outcomes: outcomes}, err
}

// damagedMigration reads from the segments what the database has lost to them. The database still has the marks
// and the newest rounds.
type damagedMigration struct {
	damagedDatabase
	segments DamagedLog
}

// readEither returns ErrNotFound only if both parts do.
func readEither[Value any](d damagedMigration, read func(DamagedLog, uint64) (Value, error), number uint64) (Value, error) {
	value, err := read(d.damagedDatabase, number)
	if err == nil {
		return value, nil
	}
	value, segmentsErr := read(d.segments, number)
	if segmentsErr == nil {
		return value, nil
	}
	return value, cmp.Or(IgnoreNotFound(err), segmentsErr)
}

func (d damagedMigration) readProof(
	read func(DamagedLog, uint64) (*pb.RoundHeader, *pb.RoundProof, error), number uint64,
) (header *pb.RoundHeader, _ *pb.RoundProof, _ error) {
	proof, err := readEither(d, func(part DamagedLog, number uint64) (proof *pb.RoundProof, err error) {
		header, proof, err = read(part, number)
		return proof, err
	}, number)
	return header, proof, err
}

func (d damagedMigration) GetProof(number uint64) (*pb.RoundHeader, *pb.RoundProof, error) {
	return d.readProof(DamagedLog.GetProof, number)
}

func (d damagedMigration) GetStateProof(number uint64) (*pb.RoundHeader, *pb.RoundProof, error) {
	return d.readProof(DamagedLog.GetStateProof, number)
}

func (d damagedMigration) GetData(number uint64) (*pb.RoundData, error) {
	return readEither(d, DamagedLog.GetData, number)
}

func (d damagedMigration) GetUnprovedData(number uint64) (*pb.RoundData, error) {
	return readEither(d, DamagedLog.GetUnprovedData, number)
}

func (d damagedMigration) GetOutcomes(number uint64) (Round, error) {
	return readEither(d, DamagedLog.GetOutcomes, number)
}

func (d damagedMigration) ListProposals(round uint64) ([]*pb.Proposal, error) {
	proposals, err := readEither(d, func(part DamagedLog, round uint64) ([]*pb.Proposal, error) {
		proposals, err := part.ListProposals(round)
		if len(proposals) == 0 {
			err = cmp.Or(err, ErrNotFound)
		}
		return proposals, err
	}, round)
	return proposals, IgnoreNotFound(err)
}

func (d damagedMigration) FindPreviousRound(endRound uint64) (uint64, error) {
	remaining, err := d.damagedDatabase.FindPreviousRound(endRound)
	moved, segmentsErr := d.segments.FindPreviousRound(endRound)
	return max(remaining, moved), cmp.Or(err, segmentsErr)
}

func (d damagedMigration) Close() error {
	return errors.Join(d.damagedDatabase.Close(), d.segments.Close())
}
