package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/validator"
	"github.com/maren-ledger/maren/internal/validator/comet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// minBaseHeight is the first block whose app_hash proves the members.
const minBaseHeight = 2

// derivation computes a recovery from reports and a snapshot, trusting only the genesis. The same reports
// give the same result with any snapshot that it accepts.
type derivation struct {
	ancestry
	ledger  *ledger.Ledger
	reports []signedReport

	// commit is the highest block of a validator. baseBlock is that block or its locked child.
	commit    *pb.SignedBlock
	baseBlock *comet.Block
	executed  []validator.ExecutedBlock
	owners    owners
	// certificate has no signatures. members has the operators of its proof.
	certificate *pb.RecoveryCertificate
	members     []*pb.Operator
	// recovered is the state with which the new validators start.
	recovered validatorState
}

// deriveRecovery leaves the recovered state in the empty directory at statePath.
func deriveRecovery(ctx context.Context, genesis *pb.Genesis, reports []*pb.Signed, snapshotPath, statePath string) (_ *derivation, err error) {
	d := &derivation{ancestry: ancestry{hashes: map[uint64]protocol.Hash{}, fingerprints: map[uint64][]byte{}}, owners: newOwners()}
	var lightClientErr, ledgerErr, reportsErr error
	d.lightClient, lightClientErr = verify.NewLightClient(genesis)
	d.ledger, ledgerErr = ledger.New(genesis)
	d.reports, reportsErr = decodeReports(reports)
	if err := errors.Join(lightClientErr, ledgerErr, reportsErr); err != nil {
		return nil, err
	}
	file, err := os.Open(snapshotPath)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // The file is only read.
	snapshot, err := openSnapshot(d.lightClient.Chain(), file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", snapshotPath, err)
	}
	if err := d.selectBase(snapshot); err != nil {
		return nil, err
	}
	stored, err := snapshot.restoreState(ctx, statePath)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", snapshotPath, err)
	}
	defer func() { err = errors.Join(err, stored.Close()) }()
	if err := d.executeAncestors(ctx, snapshot, stored); err != nil {
		return nil, fmt.Errorf("%s: %w; use the snapshot of another validator with height=%d", snapshotPath, err, snapshot.BlockHeight)
	}
	return d, d.executeBase(stored)
}

// selectBase sets commit, and baseBlock if that is a locked block.
func (d *derivation) selectBase(snapshot *snapshotReader) (err error) {
	if err := d.lightClient.AddValidatorSetChanges(snapshot.ValidatorSetChanges); err != nil {
		return fmt.Errorf("snapshot: %w", err)
	}
	if d.commit, err = selectHighestCommit(d.lightClient, d.reports, snapshot.BlockHeight); err != nil {
		return err
	}
	commitHash, err := verify.HashBlock(d.lightClient.Chain(), d.commit.Header)
	if err != nil {
		return err
	}
	d.base, d.hashes[snapshot.BlockHeight] = d.commit.Header, commitHash
	for depth, prefix := range snapshot.Fingerprints[:min(uint64(len(snapshot.Fingerprints)), snapshot.BlockHeight)] {
		d.fingerprints[snapshot.BlockHeight-uint64(depth)] = prefix
	}
	if d.baseBlock, err = selectLockedBlock(d.lightClient, d.reports, commitHash); err != nil {
		return err
	}
	switch {
	case d.baseBlock != nil:
		d.base, d.hashes[d.baseBlock.Height] = d.baseBlock.Signed.Header, d.baseBlock.Hash
	case slices.Contains(d.listEarlierBases(), d.base.Height):
		return fmt.Errorf("the validators of the recovery at height=%d have made no block, and a base has only one certificate: %s", d.base.Height, foundNetworkAdvice)
	}
	if d.base.Height < minBaseHeight {
		return fmt.Errorf("the base has height=%d, and has finalized no round: found the network again", d.base.Height)
	}
	return nil
}

// executeAncestors brings stored to the base's parent, and sets baseBlock.
func (d *derivation) executeAncestors(ctx context.Context, snapshot *snapshotReader, stored *store.Store) error {
	for height := snapshot.StateHeight + 1; height <= snapshot.BlockHeight; height++ {
		block, err := snapshot.readBlock()
		if err := errors.Join(err, context.Cause(ctx)); err != nil {
			return err
		}
		if err := d.addAncestor(block, height); err != nil {
			return err
		}
		if height == d.base.Height {
			d.baseBlock = block
		} else if err := d.executeAncestor(stored, block); err != nil {
			return err
		}
	}
	if d.baseBlock == nil {
		return fmt.Errorf("its state has the base's height=%d, and the certificate needs the state before", d.base.Height)
	}
	state := stored.AcquireLatest()
	defer state.Release()
	return d.checkParentState(state, d.baseBlock)
}

func (d *derivation) addAncestor(block *comet.Block, expectedHeight uint64) error {
	if block.Height != expectedHeight {
		return fmt.Errorf("block has height=%d, expected %d", block.Height, expectedHeight)
	}
	for height, hash := range map[uint64]protocol.Hash{block.Height - 1: block.ParentHash, block.Height: block.Hash} {
		if expected, isKnown := d.hashes[height]; isKnown && hash != expected {
			return fmt.Errorf("block height=%d has hash=%s, expected %s", height, hash, expected)
		}
		d.hashes[height] = hash
	}
	return d.lightClient.CheckBlock(block.Signed)
}

// checkParentState authenticates state by the block that follows it.
func (d *derivation) checkParentState(state *store.Version, block *comet.Block) error {
	if root := state.Root(); block.Height > 1 && !root.Equal(block.Signed.Header.AppHash) {
		return fmt.Errorf("state has root=%s, but block height=%d has app_hash=%x", root, block.Height, block.Signed.Header.AppHash)
	}
	if block.Height < getHeight(d.commit) || block.Height < minBaseHeight {
		return nil
	}
	// The validators of the last heights may have left the registry by the base.
	parent, err := readValidatorState(state)
	if err != nil {
		return err
	}
	d.owners.addRegistry(parent.registry)
	return nil
}

func (d *derivation) executeAncestor(stored *store.Store, block *comet.Block) error {
	state := stored.AcquireLatest()
	defer state.Release()
	if err := d.checkParentState(state, block); err != nil {
		return err
	}
	result, err := d.ledger.ApplyBlock(state, block.Block)
	if err != nil {
		return err
	}
	next, err := d.applyResult(state, block, result)
	if err != nil {
		return err
	}
	defer next.Release()
	return stored.Commit(next)
}

func (d *derivation) applyResult(state *store.Version, block *comet.Block, result *ledger.Result) (*store.Version, error) {
	d.executed = append(d.executed, validator.ExecutedBlock{Signed: block.Signed, Transactions: block.Transactions, Rounds: result.Rounds})
	return state.Apply(result.WriteLog)
}

// executeBase checks the reports, and commits the joint effect of the base and the recovery.
func (d *derivation) executeBase(stored *store.Store) error {
	parent := stored.AcquireLatest()
	defer parent.Release()
	if err := d.checkReports(parent); err != nil {
		return err
	}
	recovery := ledger.Recovery{Base: d.baseBlock.Block, NamesNextValidators: !bytes.Equal(d.base.ValidatorsHash, d.base.NextValidatorsHash)}
	for _, report := range d.reports {
		if report.isValidator() {
			recovery.Registrations = append(recovery.Registrations, report.Registration)
		}
	}
	result, err := d.ledger.ApplyRecovery(parent, recovery)
	if _, isIncomplete := errors.AsType[*ledger.IncompleteSetError](err); isIncomplete {
		return fmt.Errorf(`%w: add their reports; for a lost directory, run "maren node init" with the validator's name first`, err)
	} else if err != nil {
		return fmt.Errorf("%w: replace or omit that report", err)
	}
	state, err := d.applyResult(parent, d.baseBlock, result)
	if err != nil {
		return err
	}
	defer state.Release()
	if d.recovered, err = readValidatorState(state); err != nil {
		return err
	}
	if err := d.buildCertificate(parent, state.Root()); err != nil {
		return err
	}
	return stored.Commit(state)
}

func (d *derivation) buildCertificate(parent *store.Version, root protocol.Hash) (err error) {
	if err := d.checkChangeCount(); err != nil {
		return err
	}
	validatorsHash := verify.HashConsensusKeys(d.recovered.listConsensusKeys())
	d.certificate = &pb.RecoveryCertificate{HasPrevotes: d.base.Height > getHeight(d.commit), NextValidatorsHash: validatorsHash[:], StateRoot: root[:]}
	if d.certificate.Members, err = parent.Prove(protocol.TableOperators.Range(), protocol.MaxOperators, protocol.MaxPageBytes); err != nil {
		return err
	}
	d.members, err = verify.CheckMembers(d.lightClient.Chain(), d.base, d.certificate.Members)
	return err
}

// checkChangeCount requires every earlier change, since a validator with an empty disk gets no others.
// The summary counts the recovery too.
func (d *derivation) checkChangeCount() error {
	earlier := proto.CloneOf(d.recovered.summary)
	earlier.ValidatorSetChangeCount -= min(earlier.ValidatorSetChangeCount, 1)
	if err := d.lightClient.CheckChangeCount(d.base.Height-1, earlier); err != nil {
		return fmt.Errorf("the snapshot lacks a validator-set change, so use that of another validator: %w", err)
	}
	return nil
}

// checkReports takes the state before the base.
func (d *derivation) checkReports(parent *store.Version) error {
	result, err := d.ledger.ApplyBlock(parent, d.baseBlock.Block)
	if err != nil {
		return fmt.Errorf("execute the base: %w", err)
	}
	child, err := parent.Apply(result.WriteLog)
	if err != nil {
		return err
	}
	defer child.Release()
	afterBase, err := readValidatorState(child)
	if err != nil {
		return err
	}
	d.owners.addRegistry(afterBase.registry)
	afterCommit := afterBase
	if d.base.Height > getHeight(d.commit) {
		if afterCommit, err = readValidatorState(parent); err != nil {
			return err
		}
	}
	stoppedKeys, err := d.collectStoppedKeys()
	if err != nil {
		return err
	}
	return errors.Join(d.checkThresholds(afterCommit, stoppedKeys), d.checkTrustedChanges())
}

func (d *derivation) collectStoppedKeys() (map[string]bool, error) {
	stoppedKeys := map[string]bool{}
	commitKeys := d.lightClient.ListConsensusKeys(getHeight(d.commit))
	for _, report := range d.reports {
		if err := d.owners.checkReport(d.lightClient.Chain(), report); err != nil {
			return nil, report.describeInvalid(err)
		}
		if err := errors.Join(d.checkBlock(report.Node, report.HighestBlock), d.checkBlock(report.Node, report.ReportedBlock)); err != nil {
			return nil, err
		}
		for _, key := range report.StoppedKeys {
			if d.owners.nodesByKey[string(key)] == report.Node && !report.hasOldDisk(d.commit, commitKeys) {
				stoppedKeys[string(key)] = true
			}
		}
	}
	return stoppedKeys, nil
}

// checkThresholds covers both heights after the commit, because the first may be committed with the
// locked block, and the ledger's validators after a block sign from the second height on.
func (d *derivation) checkThresholds(afterCommit validatorState, stoppedKeys map[string]bool) error {
	height := getHeight(d.commit) + 1
	nextKeys := d.lightClient.ListConsensusKeys(height)
	if !slices.Contains(d.listEarlierBases(), height-1) && !verify.HashConsensusKeys(nextKeys).Equal(d.commit.Header.NextValidatorsHash) {
		return fmt.Errorf("the snapshot lacks the validator-set change at height=%d: use that of another validator", height-1)
	}
	if err := checkThreshold(height, nextKeys, stoppedKeys); err != nil {
		return err
	}
	return checkThreshold(height+1, afterCommit.listConsensusKeys(), stoppedKeys)
}

// checkTrustedChanges refuses to discard a block that the genesis file holds, or to certify a base again.
func (d *derivation) checkTrustedChanges() error {
	for _, change := range d.lightClient.ListValidatorSetChanges() {
		if height := getHeight(change.Block); height > d.base.Height || height == d.base.Height && change.Block.Recovery != nil {
			return fmt.Errorf("%w: the genesis file has a trusted change at height=%d, and the base has height=%d: the reports are outdated",
				errDiscardedBlock, height, d.base.Height)
		}
	}
	return nil
}

// listEarlierBases returns the heights of the chain's earlier recoveries.
func (d *derivation) listEarlierBases() (heights []uint64) {
	for _, change := range d.lightClient.ListValidatorSetChanges() {
		if change.Block.Recovery != nil {
			heights = append(heights, getHeight(change.Block))
		}
	}
	return heights
}
