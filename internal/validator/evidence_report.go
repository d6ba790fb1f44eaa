package validator

import (
	"context"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// evidenceReportInterval separates the reports of a validator that gets no blocks or has halted.
const evidenceReportInterval = 2 * time.Second

// listEvidence returns the latest block and reported, which may be nil, without those that are absent.
func (a archive) listEvidence(reported *pb.BlockEvidence) ([]*pb.BlockEvidence, error) {
	var latest *pb.BlockEvidence
	if height := a.blocks.GetHeight(); height > 0 {
		block, err := a.blocks.LoadSignedBlock(height)
		if err != nil {
			return nil, err
		}
		consensusKeys, err := a.blocks.LoadConsensusKeys(height)
		if err != nil {
			return nil, err
		}
		latest = &pb.BlockEvidence{Block: block, ConsensusKeys: consensusKeys}
	}
	return slices.DeleteFunc([]*pb.BlockEvidence{latest, reported}, func(evidence *pb.BlockEvidence) bool { return evidence == nil }), nil
}

// loadRoundEvidence returns the block and the commitment of a round, or nil if the archive has no proof of it.
func (a archive) loadRoundEvidence(genesis *pb.Genesis, runtime string, round uint64) (*pb.BlockEvidence, error) {
	proof, err := a.loadRoundProofs(runtime, round)
	if err != nil || len(proof.GetCommitments()) == 0 {
		return nil, err
	}
	evidence := &pb.BlockEvidence{Block: proof.Block, Commitment: proof.Commitments[0]}
	// CometBFT prunes a height's validator set with its block.
	changes, err := a.listChangeBlocks(genesis)
	if err != nil {
		return nil, err
	}
	for _, change := range changes {
		if change.Block.Header.Height >= proof.Block.Header.Height {
			evidence.ConsensusKeys = change.ConsensusKeys
			return evidence, nil
		}
	}
	evidence.ConsensusKeys, err = a.blocks.LoadConsensusKeys(a.blocks.GetHeight())
	return evidence, err
}

// runEvidenceReports reports at the start, and then while the validator gets no blocks or has halted. The
// others may have returned to old disks while this one was unreachable.
func (v *validator) runEvidenceReports(ctx context.Context) {
	v.reportEvidence(ctx)
	for wait.Sleep(ctx, evidenceReportInterval) == nil {
		if v.isStalled() || v.evidence.getForkError() != nil {
			v.reportEvidence(ctx)
		}
	}
}

// reportEvidence shows the validator's evidence to all others, and halts it if one proves a conflicting block.
func (v *validator) reportEvidence(ctx context.Context) {
	held, err := v.archive.listEvidence(v.evidence.stored.Load())
	if err != nil {
		v.logger.Warn("latest block not reported", "error", err)
		return
	}
	v.sendEvidence(ctx, held...)
}

// sendEvidence is reportEvidence for the given blocks.
func (v *validator) sendEvidence(ctx context.Context, held ...*pb.BlockEvidence) {
	client, err := ledgerclient.New(v.directory.LoadEntryPoints(), ledgerclient.Options{AcceptsAnyNodeKey: true})
	if err != nil {
		v.logger.Warn("block not reported", "error", err)
		return
	}
	defer client.Close()
	listChangeBlocks := func() []*pb.BlockEvidence {
		blocks, err := v.archive.listChangeBlocks(v.directory.Genesis)
		if err != nil {
			v.logger.Warn("validator-set changes not reported", "error", err)
		}
		return blocks
	}
	for _, evidence := range held {
		for _, conflicting := range client.ReportBlockOnce(ctx, evidence, listChangeBlocks) {
			if _, err := v.handleEvidence(conflicting, nil); err != nil {
				v.logger.Debug("conflicting block ignored", "error", err)
			}
		}
	}
}
