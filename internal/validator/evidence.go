package validator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// evidenceFileName holds the encoded BlockEvidence of evidenceState.stored.
const evidenceFileName = "reported-block-v1"

// maxReportWorkRate bounds the consensus keys per second in one source address's reports that need verification.
const maxReportWorkRate = 4000

var errReportRateExceeded = status.Errorf(codes.ResourceExhausted, "reports exceed max_report_keys_per_second=%d", maxReportWorkRate)

// evidenceState is what other nodes have proved about the chain. It reveals a rollback of all validators.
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

func getEvidencePath(directory *nodedir.Directory) string {
	return filepath.Join(directory.DataPath, evidenceFileName)
}

// readEvidenceFile returns nil if the file is absent, or if its block fails verification: the file is then
// damaged, or the block precedes min_evidence_time_unix_s.
func readEvidenceFile(directory *nodedir.Directory, records archive, logger *slog.Logger) (*pb.BlockEvidence, error) {
	content, err := os.ReadFile(getEvidencePath(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	evidence := &pb.BlockEvidence{}
	if err = proto.Unmarshal(content, evidence); err == nil {
		err = records.checkBlockEvidence(directory, evidence, nil)
	}
	if err != nil {
		logger.Info("stored block evidence ignored", "path", getEvidencePath(directory), "error", err)
		return nil, nil
	}
	return evidence, nil
}

// loadEvidence keeps a halt in force although the node that caused it has stopped.
func (v *validator) loadEvidence() error {
	evidence, err := readEvidenceFile(v.directory, v.archive, v.logger)
	if err == nil {
		_, err = v.handleEvidence(evidence, nil)
	}
	return err
}

// handleEvidence excludes a block's height from signing, or halts the validator and returns its own
// conflicting block, if it has one. Evidence that fails verification has no effect. A failed write stops the validator.
// budget pays for the verification, and is nil for evidence that the validator has requested.
func (v *validator) handleEvidence(evidence *pb.BlockEvidence, budget *ratelimit.Bucket) (*pb.SignedBlock, error) {
	header := evidence.GetBlock().GetHeader()
	if header == nil {
		return nil, nil
	}
	ownHeight := v.archive.blocks.GetHeight()
	conflicting, conflict := v.findConflictingBlock(evidence, ownHeight)
	if !v.isNewEvidence(header, ownHeight, conflict) {
		return conflicting, nil
	}
	if budget != nil {
		if !budget.TakeToken() {
			return nil, errReportRateExceeded
		}
		budget.Charge(len(evidence.ConsensusKeys))
	}
	if err := v.archive.checkBlockEvidence(v.directory, evidence, budget); err != nil {
		return nil, err
	}
	return v.storeEvidence(evidence)
}

// isNewEvidence takes the arguments and the result of findConflictingBlock.
func (v *validator) isNewEvidence(header *pb.BlockHeader, ownHeight uint64, conflict error) bool {
	knownHeight := max(ownHeight, v.evidence.getHeader().GetHeight())
	return v.evidence.getForkError() == nil && (conflict != nil || header.Height > knownHeight)
}

// storeEvidence takes verified evidence.
func (v *validator) storeEvidence(evidence *pb.BlockEvidence) (conflicting *pb.SignedBlock, err error) {
	v.evidence.mutex.Lock()
	defer v.evidence.mutex.Unlock()
	header := evidence.Block.Header
	ownHeight := v.archive.blocks.GetHeight()
	conflicting, conflict := v.findConflictingBlock(evidence, ownHeight)
	if !v.isNewEvidence(header, ownHeight, conflict) {
		return conflicting, nil
	}
	evidence = protocol.CloneKnownFields(evidence)
	if _, err := verify.CheckIncludedCommitment(evidence.Block, evidence.Commitment); err != nil {
		// No signature bounds its size, so other validators might refuse the forwarded report.
		evidence.Commitment = nil
	}
	v.evidence.stored.Store(evidence)
	if conflict == nil {
		// FinalizeBlock has not compared a block that arrived since the last comparison.
		conflicting, conflict = v.findConflictingBlock(evidence, v.archive.blocks.GetHeight())
	}
	if conflict != nil {
		v.haltAtFork(conflict)
	} else {
		err = v.signer.ObserveSurvey(evidence.Block, nil)
	}
	if err == nil {
		err = configfile.Write(getEvidencePath(v.directory), protocol.Marshal(evidence), configfile.PublicMode)
	}
	if err != nil {
		v.stop(err)
	}
	return conflicting, err
}

// findConflictingBlock compares evidence with the stored block at its height, with the latest one, and with the
// result of findResumingBlock. own is nil if only compareFingerprint finds a conflict.
func (v *validator) findConflictingBlock(evidence *pb.BlockEvidence, ownHeight uint64) (own *pb.SignedBlock, conflict error) {
	header := evidence.Block.Header
	// This is the usual case, and needs no commit from the disk.
	if hash, err := verify.HashBlock(v.chain, header); err == nil && hash == v.archive.blocks.LoadBlockHash(header.Height) {
		return nil, nil
	}
	for _, height := range []uint64{header.Height, ownHeight} {
		if own, err := v.archive.blocks.LoadSignedBlock(height); err == nil {
			if conflict := verify.CheckBlockOrder(own.Header, header); conflict != nil {
				return own, conflict
			}
		}
	}
	if header.Height > ownHeight {
		return nil, nil
	}
	own, err := v.archive.findResumingBlock(header.Height)
	if err != nil {
		v.stop(err)
	}
	if conflict := verify.CheckBlockOrder(own.GetHeader(), header); conflict != nil {
		return own, conflict
	}
	return nil, v.compareFingerprint(evidence)
}

// compareFingerprint falls back on compareCommitment, since an earlier release kept no fingerprints.
func (v *validator) compareFingerprint(evidence *pb.BlockEvidence) (conflict error) {
	header := evidence.Block.Header
	own, err := v.archive.loadFingerprint(header.Height)
	if err != nil {
		v.stop(err)
	}
	if !own.isKnown() && evidence.Commitment != nil {
		return v.compareCommitment(evidence)
	}
	if hash, err := verify.HashBlock(v.chain, header); err == nil && own.isKnown() && own != fingerprint(hash[:]) {
		return fmt.Errorf("%w: got a block with height=%d hash=%s, but the own block had hash_prefix=%x", verify.ErrFork, header.Height, hash, own)
	}
	return nil
}

// haltAtFork ends all signing and serving. The process keeps running, to show the conflict to other nodes.
func (v *validator) haltAtFork(conflict error) {
	err := fmt.Errorf("another node's block contradicts this validator's chain: %w", conflict)
	if v.evidence.fork.CompareAndSwap(nil, &err) {
		v.signer.DisableSigning(err)
		v.logger.Error("validator halted", "cause", err)
	}
}

// checkEvidence returns the cause for which a reported block keeps the validator from voting.
func (v *validator) checkEvidence() error {
	ownHeight, reportedHeight := v.archive.blocks.GetHeight(), v.evidence.getHeader().GetHeight()
	if err := v.evidence.getForkError(); err != nil || ownHeight >= reportedHeight || !v.isStalled() {
		return err
	}
	return fmt.Errorf("a validator or a compute node holds height=%d, and no validator has supplied the blocks above height=%d: "+
		"start all validators, and replace no disk unless it was restored from an old copy", reportedHeight, ownHeight)
}

type evidenceService struct {
	pb.UnimplementedEvidenceServiceServer
	validator *validator
	budgets   *ratelimit.RateLimiter
}

func newEvidenceService(v *validator) evidenceService {
	return evidenceService{validator: v, budgets: ratelimit.NewGroupRateLimiter(maxReportWorkRate)}
}

func (s evidenceService) ReportBlock(ctx context.Context, request *pb.ReportBlockRequest) (*pb.ReportBlockResponse, error) {
	conflicting, err := s.validator.handleEvidence(request.Evidence, s.budgets.Get(transport.GetCallerAddress(ctx)))
	if errors.Is(err, errReportRateExceeded) {
		return nil, err
	} else if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "%.1024s", err)
	}
	if fork := s.validator.evidence.getForkError(); fork != nil && conflicting == nil {
		// An empty response would let the caller sync from this validator.
		return nil, status.Errorf(codes.FailedPrecondition, "validator=%s has halted: %v", s.validator.name, fork)
	}
	return &pb.ReportBlockResponse{ConflictingBlock: conflicting}, nil
}
