package recovery

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/validator/comet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// foundNetworkAdvice ends each refusal after which no plan may be possible.
const foundNetworkAdvice = "found a new network from backups of the runtimes"

// signedReport is a decoded report. Its signature can be checked only once the registry is known.
type signedReport struct {
	*pb.RecoveryReport
	signed *pb.Signed
}

func (r signedReport) isValidator() bool { return r.Registration != nil }

func (r signedReport) describeInvalid(cause error) error {
	return fmt.Errorf("report of node=%.80q is invalid, so replace or omit it: %w", r.Node, cause)
}

// decodeReports sorts the reports by node.
func decodeReports(signed []*pb.Signed) (reports []signedReport, err error) {
	for _, encoded := range signed {
		report := signedReport{&pb.RecoveryReport{}, encoded}
		if err := proto.Unmarshal(encoded.GetBody(), report.RecoveryReport); err != nil {
			return nil, fmt.Errorf("decode report: %w", err)
		}
		reports = append(reports, report)
	}
	slices.SortFunc(reports, func(a, b signedReport) int { return strings.Compare(a.Node, b.Node) })
	for index := 1; index < len(reports); index++ {
		if reports[index].Node == reports[index-1].Node {
			return nil, fmt.Errorf("node=%.80q has two reports: omit the earlier one", reports[index].Node)
		}
	}
	return reports, nil
}

// selectHighestCommit returns the highest block of a validator, which the snapshot must end with.
func selectHighestCommit(lightClient *verify.LightClient, reports []signedReport, snapshotHeight uint64) (*pb.SignedBlock, error) {
	var highest signedReport
	for _, report := range reports {
		if report.isValidator() && getHeight(report.HighestBlock) > getHeight(highest.GetHighestBlock()) {
			highest = report
		}
	}
	switch height := getHeight(highest.GetHighestBlock()); {
	case height < snapshotHeight || height == 0:
		return nil, fmt.Errorf("the snapshot ends at height=%d, and no validator reports that height: add the report of its validator", snapshotHeight)
	case height > snapshotHeight:
		return nil, fmt.Errorf("the snapshot ends at height=%d, but node=%.80q reports height=%d: use the snapshot of that node", snapshotHeight, highest.Node, height)
	}
	if err := lightClient.CheckBlock(highest.HighestBlock); err != nil {
		return nil, highest.describeInvalid(err)
	}
	return highest.HighestBlock, nil
}

// selectLockedBlock returns the child of parentHash with the latest quorum of prevotes, or nil. If a child
// is committed, every quorum of that round or a later one is for it.
func selectLockedBlock(lightClient *verify.LightClient, reports []signedReport, parentHash protocol.Hash) (latest *comet.Block, err error) {
	for _, report := range reports {
		if report.LockedBlock == nil {
			continue
		}
		locked, err := comet.DecodeBlock(report.LockedBlock)
		if err != nil {
			return nil, report.describeInvalid(err)
		}
		if locked.ParentHash != parentHash {
			continue
		}
		if err := lightClient.CheckPrevotes(locked.Signed); err != nil {
			return nil, report.describeInvalid(fmt.Errorf("locked_block: %w", err))
		}
		switch {
		case latest == nil || locked.Signed.ConsensusRound > latest.Signed.ConsensusRound:
			latest = locked
		case locked.Signed.ConsensusRound == latest.Signed.ConsensusRound && locked.Hash != latest.Hash:
			return nil, fmt.Errorf("two blocks have a quorum of prevotes at height=%d round=%d, so a third of the validators has signed both: %s",
				locked.Height, locked.Signed.ConsensusRound, foundNetworkAdvice)
		}
	}
	return latest, nil
}

// ancestry is what is known of the chain that ends with the base.
type ancestry struct {
	lightClient *verify.LightClient
	base        *pb.BlockHeader
	// hashes has the base and the blocks of the snapshot, with the parent of each, by height.
	hashes map[uint64]protocol.Hash
	// fingerprints has the snapshot's prefixes of earlier hashes.
	fingerprints map[uint64][]byte
}

// errDiscardedBlock marks a committed block that the plan would lose.
var errDiscardedBlock = errors.New("the base does not include a committed block")

// includesBlock compares only the time below the known fingerprints. The validators compare such a block
// when its node reports it.
func (a ancestry) includesBlock(header *pb.BlockHeader, hash protocol.Hash) bool {
	if expected, isKnown := a.hashes[header.Height]; isKnown {
		return hash == expected
	}
	if prefix := a.fingerprints[header.Height]; slices.ContainsFunc(prefix, func(value byte) bool { return value != 0 }) {
		return bytes.HasPrefix(hash[:], prefix)
	}
	return header.Height < a.base.Height && verify.CheckBlockOrder(a.base, header) == nil
}

// checkBlock takes a block that node holds, or nil.
func (a ancestry) checkBlock(node string, block *pb.SignedBlock) error {
	if block == nil {
		return nil
	}
	// The light client may lack the set of a block above the base.
	err := a.lightClient.CheckBlock(block)
	if _, isUnknown := errors.AsType[*verify.UnknownValidatorsError](err); isUnknown && getHeight(block) > a.base.Height {
		return fmt.Errorf("%w, or node=%.80q reports a block that no known validators have signed: height=%d is above the base's height=%d; "+
			"add the report and the snapshot of a validator that holds that block, or omit this report if it is false",
			errDiscardedBlock, node, getHeight(block), a.base.Height)
	} else if err != nil {
		return fmt.Errorf("node=%.80q holds a block that the snapshot's validators have not signed, so replace or omit its report: %w", node, err)
	}
	hash, err := verify.HashBlock(a.lightClient.Chain(), block.Header)
	if err != nil || a.includesBlock(block.Header, hash) {
		return err
	}
	return fmt.Errorf("%w: node=%.80q holds height=%d hash=%s, and the base has height=%d: add the report and the snapshot of a validator that holds "+
		`that block; without one, give up the lost rounds as docs/validators.md describes, or %s`,
		errDiscardedBlock, node, block.Header.Height, hash, a.base.Height, foundNetworkAdvice)
}

// checkThreshold requires stopped keys in every quorum of the set at height. The old validators then commit
// nothing more there, and a block that they have committed is in a report.
func checkThreshold(height uint64, consensusKeys [][]byte, stoppedKeys map[string]bool) error {
	stoppedCount := 0
	for _, key := range consensusKeys {
		if stoppedKeys[string(key)] {
			stoppedCount++
		}
	}
	if threshold := len(consensusKeys) - 2*len(consensusKeys)/3; stoppedCount < threshold {
		return fmt.Errorf("intact_report_count=%d of validator_count=%d at height=%d, expected at least %d, so the others may have committed further blocks: "+
			"add reports of validators with intact disks, or %s", stoppedCount, len(consensusKeys), height, threshold, foundNetworkAdvice)
	}
	return nil
}

// hasOldDisk reports whether a precommit in commit shows that the validator has forgotten a vote.
// consensusKeys is the set of commit.
func (r signedReport) hasOldDisk(commit *pb.SignedBlock, consensusKeys [][]byte) bool {
	rememberedHeight := getHeight(r.HighestBlock)
	if r.LockedBlock != nil {
		rememberedHeight++
	}
	return rememberedHeight < getHeight(commit) && slices.ContainsFunc(commit.Precommits, func(precommit *pb.Precommit) bool {
		return slices.ContainsFunc(r.StoppedKeys, func(key []byte) bool { return bytes.Equal(key, consensusKeys[precommit.ValidatorIndex]) })
	})
}
