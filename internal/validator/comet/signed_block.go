package comet

import (
	"cmp"
	"fmt"
	"time"

	"github.com/cometbft/cometbft/crypto/merkle"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/types/known/wrapperspb"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Indexes into BlockHeader.other_field_hashes.
const (
	versionHashIndex     = 0
	lastBlockIDHashIndex = 1
	consensusHashIndex   = 3
	lastResultsHashIndex = 4
)

// BuildSignedBlock converts a header and its commit. It keeps the fewest precommits that exceed
// two thirds of the validators, who all have equal power. It does not verify signatures, and the
// result shares byte slices with the arguments.
func BuildSignedBlock(header *types.Header, commit *types.Commit) (*pb.SignedBlock, error) {
	if commit.Height != header.Height {
		return nil, fmt.Errorf("commit has height=%d, expected the header's height=%d", commit.Height, header.Height)
	}
	otherFieldHashes, hashErr := hashOtherFields(header)
	precommits, commitErr := selectPrecommits(commit)
	if err := cmp.Or(hashErr, commitErr); err != nil {
		return nil, fmt.Errorf("convert block height=%d: %w", header.Height, err)
	}
	return &pb.SignedBlock{
		Header: &pb.BlockHeader{
			Height:             uint64(header.Height),
			TimeUnixNs:         header.Time.UnixNano(),
			DataHash:           header.DataHash,
			ValidatorsHash:     header.ValidatorsHash,
			NextValidatorsHash: header.NextValidatorsHash,
			AppHash:            header.AppHash,
			OtherFieldHashes:   otherFieldHashes,
		},
		ConsensusRound: uint32(commit.Round),
		PartCount:      commit.BlockID.PartSetHeader.Total,
		PartsHash:      commit.BlockID.PartSetHeader.Hash,
		Precommits:     precommits,
	}, nil
}

// hashOtherFields returns the Merkle leaves of types.Header.Hash that a light client does not read.
func hashOtherFields(header *types.Header) ([][]byte, error) {
	lastBlockID := header.LastBlockID.ToProto()
	encodedVersion, versionErr := header.Version.Marshal()
	encodedBlockID, blockIDErr := lastBlockID.Marshal()
	if err := cmp.Or(versionErr, blockIDErr); err != nil {
		return nil, err
	}
	hashes := [][]byte{hashLeaf(encodedVersion), hashLeaf(encodedBlockID)}
	for _, field := range [][]byte{header.LastCommitHash, header.ConsensusHash, header.LastResultsHash, header.EvidenceHash, header.ProposerAddress} {
		hashes = append(hashes, hashLeaf(protocol.Marshal(wrapperspb.Bytes(field))))
	}
	return hashes, nil
}

func hashLeaf(encoded []byte) []byte { return merkle.HashFromByteSlices([][]byte{encoded}) }

func selectPrecommits(commit *types.Commit) ([]*pb.Precommit, error) {
	quorum := 2*len(commit.Signatures)/3 + 1
	precommits := make([]*pb.Precommit, 0, quorum)
	for index, signature := range commit.Signatures {
		if signature.BlockIDFlag != types.BlockIDFlagCommit {
			continue
		}
		precommits = append(precommits, convertPrecommit(index, signature))
		if len(precommits) == quorum {
			return precommits, nil
		}
	}
	return nil, fmt.Errorf("precommit_count=%d is below quorum=%d", len(precommits), quorum)
}

func convertPrecommit(validatorIndex int, signature types.CommitSig) *pb.Precommit {
	timestamp := signature.Timestamp
	precommit := &pb.Precommit{ValidatorIndex: uint32(validatorIndex), TimeUnixNs: timestamp.UnixNano(), Signature: signature.Signature}
	if !time.Unix(0, precommit.TimeUnixNs).Equal(timestamp) {
		precommit.TimeOffsetS, precommit.TimeUnixNs = timestamp.Unix(), int64(timestamp.Nanosecond())
	}
	return precommit
}
