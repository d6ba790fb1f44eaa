package pebblelog

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

const lastFormatVersion = 3

// Metadata holds the records that do not grow with the log.
type Metadata struct {
	Gaps []uint64
	// HasUnmarkedGaps holds for versions 1 and 2, and while their migration to version 3 is incomplete.
	HasUnmarkedGaps bool
	// Boundary and Retention are encoded, and nil if the log lacks them.
	Boundary, Retention []byte
	// StateProofs maps a round to its encoded RoundProof.
	StateProofs map[uint64][]byte
}

// ReadMetadata fails for an unknown format version.
func (l *Log) ReadMetadata() (Metadata, error) {
	records := map[table]map[uint64][]byte{formatTable: {}, scanTable: {}, boundaryTable: {}, retentionTable: {}, stateProofTable: {}}
	for source, values := range records {
		if err := l.scanTable(source, 0, math.MaxUint64, func(number uint64, value []byte) error {
			values[number] = bytes.Clone(value)
			return nil
		}); err != nil {
			return Metadata{}, err
		}
	}
	metadata := Metadata{
		HasUnmarkedGaps: len(records[scanTable]) > 0,
		Boundary:        records[boundaryTable][0], Retention: records[retentionTable][0], StateProofs: records[stateProofTable],
	}
	for version := range records[formatTable] {
		if version == 0 || version > lastFormatVersion {
			return Metadata{}, fmt.Errorf("format_version=%d, expected 1 to %d in a Pebble database", version, lastFormatVersion)
		}
		metadata.HasUnmarkedGaps = metadata.HasUnmarkedGaps || version < lastFormatVersion
	}
	var err error
	metadata.Gaps, err = l.ListGaps()
	return metadata, err
}

// Round is a round of a Batch. Consecutive ones may share their block.
type Round struct {
	Data        *pb.RoundData
	Proof       *pb.RoundProof
	HasWriteLog bool
}

// Batch holds the rounds or the proposals of consecutive round numbers.
type Batch struct {
	Rounds    []Round
	Proposals []*pb.Proposal
	SizeBytes int
	// NextRound is where the next batch starts, or 0 after the last one.
	NextRound uint64
}

// ReadProposals returns the proposals from firstRound on, and ends with the round that reaches maxBytes.
func (l *Log) ReadProposals(firstRound uint64, maxBytes int) (batch Batch, err error) {
	var previousRound uint64
	err = l.scanTable(proposalTable, firstRound, math.MaxUint64, func(number uint64, value []byte) error {
		if batch.SizeBytes >= maxBytes && number != previousRound {
			batch.NextRound = number
			return errStopScan
		}
		previousRound = number
		batch.SizeBytes += len(value)
		batch.Proposals = append(batch.Proposals, &pb.Proposal{})
		return proto.Unmarshal(value, batch.Proposals[len(batch.Proposals)-1])
	})
	return batch, err
}

// ReadRounds returns the rounds from firstRound on, and ends with the one that reaches maxBytes. It omits a round
// without its outcomes, which an interrupted pruning leaves, or without its block, which version 2 could prune.
func (l *Log) ReadRounds(firstRound uint64, maxBytes int) (_ Batch, err error) {
	scan := roundScan{}
	for source, target := range map[table]**pebble.Iterator{blockTable: &scan.blocks, outcomeTable: &scan.outcomes, writeLogTable: &scan.writeLogs} {
		if *target, err = l.openIterator(source, 0, math.MaxUint64); err != nil {
			return Batch{}, err
		}
		defer func() { err = errors.Join(err, (*target).Close()) }()
	}
	err = l.scanTable(commitmentTable, firstRound, math.MaxUint64, func(number uint64, value []byte) error {
		if scan.batch.SizeBytes >= maxBytes {
			scan.batch.NextRound = number
			return errStopScan
		}
		return scan.addRound(number, value)
	})
	return scan.batch, err
}

// roundScan joins the tables with iterators, since only those read ahead.
type roundScan struct {
	blocks, outcomes, writeLogs *pebble.Iterator
	batch                       Batch
	// block is nil if the log lacks the one at height.
	block  *pb.SignedBlock
	height uint64
}

func (s *roundScan) addRound(number uint64, commitment []byte) error {
	s.batch.SizeBytes += len(commitment)
	stored, err := decodeCommitment(commitment)
	if err != nil {
		return err
	}
	if s.block == nil || s.height != stored.height {
		s.block, s.height = nil, stored.height
		encoded, found, err := s.seekValue(s.blocks, blockTable.encodeKey(stored.height))
		if !found {
			return err
		}
		s.block = &pb.SignedBlock{}
		if err := proto.Unmarshal(encoded, s.block); err != nil {
			return err
		}
	}
	outcomes, found, err := s.seekValue(s.outcomes, outcomeTable.encodeKey(number))
	if !found {
		return err
	}
	round := Round{Data: &pb.RoundData{}, Proof: &pb.RoundProof{Commitment: stored.commitment, Block: s.block}}
	if err := proto.Unmarshal(outcomes, round.Data); err != nil {
		return err
	}
	writeLog, found, err := s.seekValue(s.writeLogs, writeLogTable.encodeKey(number))
	round.Data.Header, round.Data.WriteLog, round.HasWriteLog = stored.header, slices.Clone(writeLog), found
	s.batch.Rounds = append(s.batch.Rounds, round)
	return err
}

// seekValue returns a value that is valid until the iterator moves.
func (s *roundScan) seekValue(iterator *pebble.Iterator, key []byte) (value []byte, found bool, err error) {
	if !iterator.SeekGE(key) || !bytes.Equal(iterator.Key(), key) {
		return nil, false, iterator.Error()
	}
	value, err = iterator.ValueAndErr()
	s.batch.SizeBytes += len(value)
	return value, err == nil, err
}

// FindNextWriteLog returns the oldest round from firstRound on that has a write log, or math.MaxUint64.
func (l *Log) FindNextWriteLog(firstRound uint64) (round uint64, err error) {
	round = math.MaxUint64
	err = l.scanTable(writeLogTable, firstRound, math.MaxUint64, func(number uint64, _ []byte) error {
		round = number
		return errStopScan
	})
	return round, err
}
