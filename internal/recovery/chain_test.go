package recovery

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	cometed25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/validator"
	"github.com/maren-ledger/maren/internal/validator/comet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// testChain runs the real ledger under blocks that CometBFT's code encodes, in the role of consensus.
// Everything is deterministic.
type testChain struct {
	ledgertest.Runner
	t *testing.T
	// blocks is indexed by height. Entry 0 has only the empty state.
	blocks  []*testBlock
	changes []*pb.ValidatorSetChange
	// signers and nextSigners are the sets of the next two heights.
	signers, nextSigners [][]byte
	secretKeys           map[string]*protocol.PrivateKey
	homePath             string
}

type testBlock struct {
	chain   *testChain
	block   *types.Block
	signers [][]byte
	// state follows the block.
	state  *store.Version
	result *ledger.Result
}

func newTestChain(t *testing.T, config ledgertest.Config) *testChain {
	network := ledgertest.NewNetwork(config)
	c := &testChain{Runner: *must(ledgertest.NewRunner(network)), t: t, secretKeys: map[string]*protocol.PrivateKey{}, homePath: t.TempDir()}
	stored := must(store.Open("state", network.Chain, store.Options{FS: vfs.NewMem()}))
	t.Cleanup(func() { require.NoError(t, stored.Close()) })
	c.blocks = []*testBlock{{state: stored.AcquireLatest()}}
	for _, name := range network.Validators {
		c.signers = append(c.signers, c.addKeys(network.NodeKeys[name]).Consensus.PublicBytes())
	}
	c.nextSigners = c.signers
	var statements [][]byte
	for _, node := range network.ComputeNodes {
		statements = append(statements, c.SignStatement(node, 1, "kv"))
	}
	c.commitBlock(statements...)
	c.runUntil(func(summary *pb.LedgerSummary) bool { return summary.Epoch == 1 })
	c.commitBlock()
	return c
}

func (c *testChain) addKeys(keys ledger.NodeKeys) ledger.NodeKeys {
	c.secretKeys[string(keys.Consensus.PublicBytes())] = keys.Consensus
	return keys
}

// forkChain returns a chain whose further blocks do not affect c.
func (c *testChain) forkChain() *testChain {
	fork, network := *c, *c.Network
	network.NodeKeys = maps.Clone(c.NodeKeys)
	fork.Network, fork.blocks, fork.changes = &network, slices.Clone(c.blocks), slices.Clone(c.changes)
	return &fork
}

func (c *testChain) getLatest() *testBlock { return c.blocks[c.Height] }

func buildValidatorSet(keys [][]byte) *types.ValidatorSet {
	var validators []*types.Validator
	for _, key := range keys {
		validators = append(validators, types.NewValidator(cometed25519.PubKey(key), 1))
	}
	return types.NewValidatorSet(validators)
}

func (c *testChain) commitBlock(transactions ...[]byte) *testBlock {
	parent, validators := c.getLatest(), buildValidatorSet(c.signers)
	result := must(c.CommitBlock(transactions...))
	appHash, parentID := parent.state.Root(), types.BlockID{}
	if parent.block != nil {
		parentID = parent.getID()
	}
	block := types.MakeBlock(int64(c.Height), types.ToTxs(transactions), &types.Commit{}, nil)
	block.ChainID, block.Time, block.LastBlockID, block.AppHash = c.Genesis.ChainId, c.Time.UTC(), parentID, appHash[:]
	block.ValidatorsHash, block.NextValidatorsHash = validators.Hash(), buildValidatorSet(c.nextSigners).Hash()
	block.ProposerAddress = validators.Validators[0].Address
	added := &testBlock{chain: c, block: block, signers: c.signers, state: must(parent.state.Apply(result.WriteLog)), result: result}
	c.blocks = append(c.blocks, added)
	if !bytes.Equal(block.ValidatorsHash, block.NextValidatorsHash) {
		c.changes = append(c.changes, &pb.ValidatorSetChange{Block: added.getSigned(), ConsensusKeys: c.nextSigners})
	}
	c.signers, c.nextSigners = c.nextSigners, must(readValidatorState(added.state)).listConsensusKeys()
	return added
}

func (c *testChain) runUntil(isDone func(*pb.LedgerSummary) bool) {
	for startHeight := c.Height; !isDone(c.ReadSummary()); {
		require.Less(c.t, c.Height, startHeight+200, "the ledger is stalled: summary=%v", c.ReadSummary())
		validators := c.ReadSummary().Validators
		candidates := append(must(c.BuildBeaconTransactions(validators...)), must(c.BuildConfirmations(validators...))...)
		c.commitBlock(must(c.Ledger.SelectTransactions(c.State, c.BuildBlock(candidates...), protocol.MaxBlockBytes))...)
	}
}

func (c *testChain) advanceEpoch() {
	epoch := c.ReadSummary().Epoch
	c.runUntil(func(summary *pb.LedgerSummary) bool { return summary.Epoch > epoch })
}

// finalizeRound commits a block with one round, whose only outcome depends on label.
func (c *testChain) finalizeRound(label string) *pb.Receipt {
	committee := c.ReadCommittees("kv").Current
	header := c.BuildHeader("kv", committee, c.ReadTip("kv"), c.Time, label)
	id := c.Chain.Hash(protocol.DomainTransaction, []byte(label))
	outcome := protocol.Marshal(&pb.Outcome{TransactionId: id[:], Result: []byte("{}")})
	root := c.Chain.Hash(protocol.DomainOutcomeLeaf, outcome)
	header.Output.OutcomesRoot, header.Output.OutcomeCount = root[:], 1
	commitment := c.SignCommitment(committee, header)
	included := &pb.IncludedCommitment{LedgerTransaction: commitment, Path: verify.BuildDataTree([][]byte{commitment}).BuildPath(0)}
	changes := slices.Clone(c.changes)
	return &pb.Receipt{
		FormatVersion: verify.ReceiptFormatVersion, ChainId: c.Genesis.ChainId, Outcome: outcome, OutcomePath: &pb.MerklePath{LeafCount: 1},
		Round: &pb.RoundProof{Block: c.commitBlock(commitment).getSigned(), Commitment: included}, ValidatorSetChanges: changes,
	}
}

func (c *testChain) listRows(keys protocol.KeyRange) (rows []*pb.Row) {
	require.NoError(c.t, c.getLatest().state.Scan(keys, func(key, value []byte) bool {
		rows = append(rows, &pb.Row{Key: key, Value: value})
		return true
	}))
	return rows
}

func (c *testChain) getRegistration(name string) *pb.NodeRegistration {
	return must(readValidatorState(c.State)).registry.Nodes[name].GetRegistration()
}

// rotateKey runs to the block that activates a new consensus key of a validator. It returns both keys.
func (c *testChain) rotateKey(name string) (oldKey, newKey []byte) {
	keys, registration := c.NodeKeys[name], c.getRegistration(name)
	oldKey, keys.Consensus = keys.Consensus.PublicBytes(), c.DeriveKey(fmt.Sprint(name, "/rotated/", c.Height))
	registration.Sequence = uint64(c.Time.UnixMilli())
	c.commitBlock(c.SignRegistration(registration, c.addKeys(keys)))
	statement := ledger.SignNonce(c.Chain, &pb.NodeStatement{Node: name, Sequence: 1, Nonce: make([]byte, protocol.NonceSize)}, keys.Consensus)
	signed := c.Chain.SignMessage(keys.Node, protocol.DomainStatement, statement)
	c.commitBlock(protocol.Marshal(&pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Statement{Statement: signed}}))
	c.NodeKeys[name] = keys
	c.advanceEpoch()
	require.NotEmpty(c.t, c.getLatest().result.ValidatorUpdates)
	return oldKey, keys.Consensus.PublicBytes()
}

func (b *testBlock) getID() types.BlockID {
	return types.BlockID{Hash: b.block.Hash(), PartSetHeader: must(b.block.MakePartSet(types.BlockPartSizeBytes)).Header()}
}

// signVotes returns the block with the votes of all its validators.
func (b *testBlock) signVotes(kind cometpb.SignedMsgType, round int32) *pb.CommittedBlock {
	commit := &types.Commit{Height: b.block.Height, Round: round, BlockID: b.getID()}
	for _, signer := range buildValidatorSet(b.signers).Validators {
		vote := &types.Vote{Type: kind, Height: commit.Height, Round: round, BlockID: commit.BlockID, Timestamp: b.block.Time.Add(time.Millisecond), ValidatorAddress: signer.Address}
		seed := b.chain.secretKeys[string(signer.PubKey.Bytes())].Seed()
		vote.Signature = ed25519.Sign(ed25519.NewKeyFromSeed(seed[:]), types.VoteSignBytes(b.block.ChainID, vote.ToProto()))
		commit.Signatures = append(commit.Signatures, vote.CommitSig())
	}
	return &pb.CommittedBlock{Block: must(must(b.block.ToProto()).Marshal()), Commit: must(commit.ToProto().Marshal())}
}

func (b *testBlock) getCommitted() *pb.CommittedBlock { return b.signVotes(cometpb.PrecommitType, 0) }

func (b *testBlock) getLocked(round int32) *pb.CommittedBlock {
	return b.signVotes(cometpb.PrevoteType, round)
}

func (b *testBlock) getSigned() *pb.SignedBlock {
	return must(comet.DecodeBlock(b.getCommitted())).Signed
}

// writeSnapshot returns the file of a validator that has stored its state at stateHeight.
func (c *testChain) writeSnapshot(stateHeight, blockHeight uint64) (path string) {
	path = filepath.Join(c.t.TempDir(), "snapshot")
	stored := validator.StoredChain{
		State: c.blocks[stateHeight].state, BlockHeight: blockHeight,
		Changes:   slices.DeleteFunc(slices.Clone(c.changes), func(change *pb.ValidatorSetChange) bool { return getHeight(change.Block) > blockHeight }),
		LoadBlock: func(height int64) (*pb.CommittedBlock, error) { return c.blocks[height].getCommitted(), nil },
	}
	for height := blockHeight; height > 0; height-- {
		stored.Fingerprints = append(stored.Fingerprints, c.blocks[height].block.Hash()[:8])
	}
	require.NoError(c.t, configfile.WriteStream(path, configfile.PublicMode, func(output io.Writer) error { return writeSnapshot(c.Genesis.ChainId, stored, output) }))
	return path
}

// deriveNewKeys returns the keys that a validator draws for the next recovery.
func (c *testChain) deriveNewKeys(name string) ledger.NodeKeys {
	keys := c.addKeys(c.DeriveValidatorKeys(fmt.Sprintf("%s/after/%x", name, c.NodeKeys[name].Consensus.PublicBytes())))
	keys.Node = c.NodeKeys[name].Node
	return keys
}

// buildReports returns a report of each validator. The first intactCount hold the block at height, and the others nothing.
func (c *testChain) buildReports(intactCount int, height uint64) (reports []*pb.RecoveryReport) {
	highest := c.blocks[height].getSigned()
	for index, name := range c.Validators {
		registration := c.getRegistration(name)
		registration.Sequence = uint64(c.Time.UnixMilli()) + 1
		report := &pb.RecoveryReport{Node: name, Registration: ledger.RequestRegistration(c.Chain, registration, c.deriveNewKeys(name))}
		if index < intactCount {
			report.HighestBlock, report.StoppedKeys = highest, [][]byte{c.NodeKeys[name].Consensus.PublicBytes()}
		}
		reports = append(reports, report)
	}
	return reports
}

func (c *testChain) openMember(operator string) *governance.Member {
	return governance.NewMember(filepath.Join(c.homePath, operator), governance.Identity{ChainID: c.Genesis.ChainId, Name: operator}, c.OperatorKeys[operator])
}

// signReports has each report signed by the operator of its node.
func (c *testChain) signReports(reports []*pb.RecoveryReport) (signed []*pb.Signed) {
	for _, report := range reports {
		document := must(c.openMember(c.getRegistration(report.Node).Operator).SignReports([]*pb.RecoveryReport{report}))
		signed = append(signed, document.GetMemberReport().Reports...)
	}
	return signed
}

// testRecovery is a derivation with the directory of its state.
type testRecovery struct {
	*derivation
	statePath string
}

func (c *testChain) deriveRecovery(reports []*pb.RecoveryReport, snapshotPath string) (testRecovery, error) {
	statePath := filepath.Join(c.t.TempDir(), "state")
	d, err := deriveRecovery(c.t.Context(), c.Genesis, c.signReports(reports), snapshotPath, statePath)
	return testRecovery{d, statePath}, err
}

func (c *testChain) signHash(hash protocol.Hash, operators ...string) (signatures []*pb.RecoverySignature) {
	for _, operator := range operators {
		signatures = append(signatures, &pb.RecoverySignature{Operator: operator, Signature: c.OperatorKeys[operator].Sign(hash)})
	}
	return signatures
}

// continueAfter returns the chain of the new validators, which ends with the base. c must hold the base.
func (c *testChain) continueAfter(recovered testRecovery) *testChain {
	fork, base := c.forkChain(), *c.blocks[recovered.base.Height]
	require.True(c.t, recovered.baseBlock.Hash.Equal(base.block.Hash()))
	change := must(recovered.buildChange(c.signHash(recovered.computeHash(), c.Operators[:2*len(c.Operators)/3+1]...)))
	stored := must(store.Open(recovered.statePath, c.Chain, store.Options{}))
	c.t.Cleanup(func() { require.NoError(c.t, stored.Close()) })
	base.state = stored.AcquireLatest()
	require.Equal(c.t, recovered.base.Height, base.state.Number())

	fork.blocks, fork.changes = append(fork.blocks[:recovered.base.Height], &base), recovered.lightClient.ListValidatorSetChanges()
	fork.Height, fork.Time, fork.signers, fork.nextSigners = recovered.base.Height, base.block.Time, change.ConsensusKeys, change.ConsensusKeys
	writes := store.NewBuffer(fork.State)
	writes.DeletePrefix(nil)
	for _, row := range fork.listRows(protocol.KeyRange{}) {
		writes.Set(row.Key, row.Value)
	}
	fork.State = fork.State.Apply(writes.BuildWriteLog())
	for _, name := range c.Validators {
		fork.NodeKeys[name] = c.deriveNewKeys(name)
	}
	return fork
}

// requireLive runs two epochs and a round, and checks the number of changes and the receipt from the genesis.
func (c *testChain) requireLive() {
	c.advanceEpoch()
	c.advanceEpoch()
	_, err := must(verify.NewLightClient(c.Genesis)).CheckReceipt(c.finalizeRound("after"))
	require.NoError(c.t, err)
	summary := c.ReadSummary()
	isUncounted := func(change *pb.ValidatorSetChange) bool {
		return getHeight(change.Block) <= summary.ValidatorSetCountStartHeight
	}
	require.Len(c.t, slices.DeleteFunc(slices.Clone(c.changes), isUncounted), int(summary.ValidatorSetChangeCount))
}
