package verify

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Round is a round that is proved to be finalized. Outcomes, reads and non-execution are checked
// against it without repeating that proof. It is immutable, and so is all that it refers to.
type Round struct {
	Header *pb.RoundHeader
	Proof  *pb.RoundProof

	lightClient *LightClient
}

// ResolveRound verifies proof, with its block replaced by the result of ResolveBlock.
// The Round shares the encoded commitment with proof.
func (l *LightClient) ResolveRound(proof *pb.RoundProof) (*Round, error) {
	block, err := l.ResolveBlock(proof.GetBlock())
	if err != nil {
		return nil, err
	}
	return l.checkInclusion(block, proof.Commitment)
}

// CheckRound checks that proof is valid as it is, and returns the finalized header.
func (l *LightClient) CheckRound(proof *pb.RoundProof) (*pb.RoundHeader, error) {
	round, err := l.checkRound(l.findSet(proof.GetBlock().GetHeader().GetHeight()), proof)
	if err != nil {
		return nil, err
	}
	return round.Header, nil
}

func (l *LightClient) checkRound(set *validatorSet, proof *pb.RoundProof) (*Round, error) {
	if err := l.checkBlock(set, proof.GetBlock()); err != nil {
		return nil, err
	}
	return l.checkInclusion(proof.Block, proof.Commitment)
}

// CheckIncludedCommitment returns the header of the round that included finalizes. The caller must verify block.
// The committee's votes need no check: honest validators sign a block only if every commitment in it is valid
// and finalizes its round.
func CheckIncludedCommitment(block *pb.SignedBlock, included *pb.IncludedCommitment) (*pb.RoundHeader, error) {
	height := block.Header.Height
	root, err := protocol.ComputeMerkleRoot(hashDataLeaf(included.GetLedgerTransaction()), included.GetPath(), hashCometBranch)
	if err != nil {
		return nil, fmt.Errorf("commitment in block height=%d: %w", height, err)
	}
	if !root.Equal(block.Header.DataHash) {
		return nil, fmt.Errorf("commitment in block height=%d: path gives root=%s, expected data_hash=%x", height, root, block.Header.DataHash)
	}
	transaction := &pb.LedgerTransaction{}
	if err := proto.Unmarshal(included.LedgerTransaction, transaction); err != nil {
		return nil, fmt.Errorf("decode commitment in block height=%d: %w", height, err)
	}
	header := transaction.GetCommitment().GetHeader()
	if err := protocol.ValidateHeader(header); err != nil {
		return nil, fmt.Errorf("ledger transaction in block height=%d is not a commitment: %w", height, err)
	}
	// Validators enforce this bound. Repeating it keeps retired keys from dating a round after their retirement.
	if lead := time.UnixMilli(header.Input.TimeUnixMs).Sub(GetBlockTime(block)); lead > protocol.MaxRoundTimeLead {
		return nil, fmt.Errorf("round=%d is %v ahead of block height=%d, more than max_round_time_lead=%v", header.Input.Round, lead, height, protocol.MaxRoundTimeLead)
	}
	return header, nil
}

func (l *LightClient) checkInclusion(block *pb.SignedBlock, included *pb.IncludedCommitment) (*Round, error) {
	header, err := CheckIncludedCommitment(block, included)
	if err != nil {
		return nil, err
	}
	commitment := &pb.IncludedCommitment{LedgerTransaction: included.LedgerTransaction, Path: protocol.CloneKnownFields(included.Path)}
	return &Round{Header: header, Proof: &pb.RoundProof{Commitment: commitment, Block: block}, lightClient: l}, nil
}
