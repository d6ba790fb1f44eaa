package validator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/config/configfile"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// evidenceFileName holds the encoded BlockEvidence of evidenceState.stored.
const evidenceFileName = "reported-block-v1"

// evidenceState is what compute nodes have proved about the chain. It reveals a rollback of all validators.
type evidenceState struct {
	// mutex serializes the writers of stored.
	mutex sync.Mutex
	// stored is the first block that conflicts with the validator's chain, or else the highest one that
	// was above that chain when it arrived.
	stored atomic.Pointer[pb.BlockEvidence]
	// fork is set once the validator has halted.
	fork atomic.Pointer[error]
}

func (e *evidenceState) getHeader() *pb.BlockHeader { return e.stored.Load().GetBlock().GetHeader() }

func (e *evidenceState) getForkError() error {
	if fork := e.fork.Load(); fork != nil {
		return *fork
	}
	return nil
}

func (v *validator) getEvidencePath() string {
	return filepath.Join(v.directory.DataPath, evidenceFileName)
}

// loadEvidence keeps a halt in force although the node that caused it has stopped. It ignores a damaged
// file, whose block fails verification.
func (v *validator) loadEvidence() error {
	content, err := os.ReadFile(v.getEvidencePath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	evidence := &pb.BlockEvidence{}
	if err = proto.Unmarshal(content, evidence); err == nil {
		_, err = v.handleEvidence(evidence)
	}
	if err != nil {
		v.logger.Warn("stored block evidence ignored", "path", v.getEvidencePath(), "error", err)
	}
	return nil
}

// handleEvidence excludes a block's height from signing, or halts the validator and returns its own
// conflicting block. Evidence that fails verification has no effect. A failed write stops the validator.
func (v *validator) handleEvidence(evidence *pb.BlockEvidence) (conflicting *pb.SignedBlock, err error) {
	header := evidence.GetBlock().GetHeader()
	if header == nil {
		return nil, nil
	}
	v.evidence.mutex.Lock()
	defer v.evidence.mutex.Unlock()
	ownHeight := v.archive.blocks.GetHeight()
	conflicting, conflict := v.findConflictingBlock(header, ownHeight)
	if v.evidence.getForkError() != nil || conflict == nil && header.Height <= max(ownHeight, v.evidence.getHeader().GetHeight()) {
		return conflicting, nil
	}
	consensusKeys, err := v.archive.blocks.LoadConsensusKeys(ownHeight + 1)
	if err != nil {
		return nil, err
	}
	if err := verify.CheckBlockEvidence(v.chain, evidence, consensusKeys); err != nil {
		return nil, err
	}
	evidence = protocol.CloneKnownFields(evidence)
	v.evidence.stored.Store(evidence)
	if conflict == nil {
		// FinalizeBlock has not compared a block that arrived during the verification.
		conflicting, conflict = v.findConflictingBlock(header, v.archive.blocks.GetHeight())
	}
	if conflict != nil {
		v.haltAtFork(conflict)
	} else {
		err = v.signer.ObserveSurvey(evidence.Block, nil)
	}
	if err == nil {
		err = configfile.Write(v.getEvidencePath(), protocol.Marshal(evidence), configfile.PublicMode)
	}
	if err != nil {
		v.stop(err)
	}
	return conflicting, err
}

// findConflictingBlock compares header with the stored block at its height, and with the latest one.
func (v *validator) findConflictingBlock(header *pb.BlockHeader, ownHeight uint64) (own *pb.SignedBlock, conflict error) {
	for _, height := range []uint64{header.Height, ownHeight} {
		if own, err := v.archive.blocks.LoadSignedBlock(height); err == nil {
			if conflict := verify.CheckBlockOrder(own.Header, header); conflict != nil {
				return own, conflict
			}
		}
	}
	return nil, nil
}

// haltAtFork ends all signing and serving. The process keeps running, to show the conflict to other nodes.
func (v *validator) haltAtFork(conflict error) {
	err := fmt.Errorf("a compute node's block contradicts this validator's chain: %w", conflict)
	if v.evidence.fork.CompareAndSwap(nil, &err) {
		v.signer.DisableSigning(err)
		v.logger.Error("validator halted", "cause", err)
	}
}

// checkEvidence returns the cause for which a compute node's block keeps the validator from voting.
func (v *validator) checkEvidence() error {
	ownHeight, reportedHeight := v.archive.blocks.GetHeight(), v.evidence.getHeader().GetHeight()
	if err := v.evidence.getForkError(); err != nil || ownHeight >= reportedHeight || !v.isStalled() {
		return err
	}
	return fmt.Errorf("a compute node holds height=%d, and no validator has supplied the blocks above height=%d: "+
		"start those that have them, or restore their newest disks", reportedHeight, ownHeight)
}

type evidenceService struct {
	pb.UnimplementedEvidenceServiceServer
	validator *validator
}

func (s evidenceService) ReportBlock(_ context.Context, request *pb.ReportBlockRequest) (*pb.ReportBlockResponse, error) {
	conflicting, err := s.validator.handleEvidence(request.Evidence)
	if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "%.1024s", err)
	}
	return &pb.ReportBlockResponse{ConflictingBlock: conflicting}, nil
}
