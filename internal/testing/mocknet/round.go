package mocknet

import (
	"context"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/execution"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

type runtime struct {
	engine     *execution.Engine
	descriptor *pb.RuntimeDescriptor
	// descriptorHash is that of the genesis.
	descriptorHash protocol.Hash
	// rounds starts with round 0, which has the empty state and no header.
	rounds    []*Round
	positions map[protocol.Hash]position
	// policy is nil before ElectCommittee.
	policy atomic.Pointer[readPolicy]
}

type position struct {
	round *Round
	index int
}

// Round is a finalized round.
type Round struct {
	Number uint64
	Data   *pb.RoundData
	Proof  *pb.RoundProof
	// Statement proves an entry of the same block that is not a commitment.
	Statement *pb.IncludedCommitment

	// isSynthetic marks a round of FinalizeOutcomes.
	isSynthetic       bool
	state             *store.Version
	tree              *protocol.MerkleTree
	applicationWrites *pb.ApplicationWrites
}

func newRuntime(chain *protocol.Chain, descriptor *pb.RuntimeDescriptor, empty *store.Version) *runtime {
	descriptor = proto.CloneOf(descriptor)
	loaded := must(execution.Load(chain, descriptor))
	return &runtime{
		engine: loaded, descriptor: descriptor, descriptorHash: chain.Hash(protocol.DomainDescriptor, protocol.Marshal(descriptor)),
		rounds: []*Round{{state: empty}}, positions: map[protocol.Hash]position{},
	}
}

// FinalizeRound executes transactions, and commits a block with the round's commitment.
func (c *Chain) FinalizeRound(name string, transactions ...*protocol.Transaction) *Round {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	round := c.executeRound(name, transactions)
	c.commitRound(name, round)
	return round
}

// FinalizeOutcomes finalizes a round without transactions whose header has the given outcomes. The chain keeps neither
// those nor the states of older such rounds, so a history may exceed the memory. No node may be running.
func (c *Chain) FinalizeOutcomes(name string, outcomes [][]byte) (*pb.RoundData, *pb.RoundProof) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	round, root := c.executeRound(name, nil), c.Chain.BuildOutcomeTree(outcomes).Root()
	round.Data.Header.Output.OutcomesRoot, round.Data.Header.Output.OutcomeCount = root[:], uint32(len(outcomes))
	c.commitRound(name, round)
	if block := c.blocks[max(0, len(c.blocks)-protocol.MaxFetchRounds)]; block.round != nil && block.round.isSynthetic {
		block.state.Release()
		block.round.state.Release()
		block.state, block.round.state = nil, nil
	}
	round.isSynthetic = true
	return &pb.RoundData{Header: round.Data.Header, WriteLog: round.Data.WriteLog, Outcomes: outcomes}, round.Proof
}

func (c *Chain) executeRound(name string, transactions []*protocol.Transaction) *Round {
	r := c.runtimes[name]
	parent := r.rounds[len(r.rounds)-1]
	batch := protocol.EncodeBatch(make([]byte, protocol.BatchEntropySize), transactions)
	parentHash, batchHash := c.Chain.HashHeader(parent.Data.GetHeader()), c.Chain.Hash(protocol.DomainBatch, batch)
	input := &pb.RoundInput{
		Runtime: name, DescriptorHash: c.runtimes[name].descriptorHash[:], Epoch: 1, Round: parent.Number + 1,
		ParentHash: parentHash[:], TimeUnixMs: c.getTime().UnixMilli(), BatchHash: batchHash[:],
	}
	effects := must(r.engine.ExecuteRound(context.Background(), parent.state, parent.Data.GetHeader(), &pb.Proposal{Input: input, Batch: batch}, transactions))
	round := &Round{Number: input.Round, state: must(parent.state.Apply(effects.WriteLog))}
	round.Data = effects.BuildRoundData(round.state.Root())
	round.applicationWrites = c.Chain.SplitWriteLog(round.Data.WriteLog)
	round.tree = c.Chain.BuildOutcomeTree(round.Data.Outcomes)
	for index, outcome := range must(protocol.DecodeOutcomes(round.Data.Outcomes)) {
		r.positions[protocol.Hash(outcome.TransactionId)] = position{round, index}
	}
	return round
}

func (c *Chain) commitRound(name string, round *Round) {
	c.writes.Set(protocol.TableTips.Key(name), protocol.Marshal(&pb.RuntimeTip{Header: round.Data.Header, Height: uint64(len(c.blocks) + 1)}))
	c.commitBlock(c.signers, round)
	c.runtimes[name].rounds = append(c.runtimes[name].rounds, round)
}

// SetStateQuota changes the state_quota_bytes under which a runtime executes.
func (c *Chain) SetStateQuota(runtime string, quotaBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runtimes[runtime].descriptor.StateQuotaBytes = quotaBytes
}

// ReplaceAdmins changes a runtime's descriptor as a vote does. It takes effect in the next round.
func (c *Chain) ReplaceAdmins(runtime string, admin protocol.PublicKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	descriptor := c.runtimes[runtime].descriptor
	descriptor.Admins = [][]byte{admin[:]}
	descriptor.AdminGeneration++
}

// SetPeers changes the peers under which a runtime executes.
func (c *Chain) SetPeers(runtime string, peers ...string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runtimes[runtime].descriptor.Peers = peers
}

// ListRounds returns a runtime's rounds, indexed by their number.
func (c *Chain) ListRounds(runtime string) []*Round {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.runtimes[runtime].rounds
}

// CountExecutions returns the number of transactions that the runtime has executed.
func (c *Chain) CountExecutions(runtime string) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.runtimes[runtime].positions)
}

func (c *Chain) findPosition(runtime string, transactionID protocol.Hash) position {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.runtimes[runtime].positions[transactionID]
}

// ProveOutcome returns the answer to the submission of the round's transaction at index.
func (r *Round) ProveOutcome(index int) *pb.Response {
	proven := &pb.ProvenOutcome{Outcome: r.Data.Outcomes[index], Path: r.tree.BuildPath(index)}
	return &pb.Response{Round: r.Number, RoundProof: r.Proof, Kind: &pb.Response_Outcome{Outcome: proven}}
}

// ProveRead returns the answer to a read of application keys. freshness may be nil.
func (r *Round) ProveRead(keys protocol.KeyRange, limit int, freshness *pb.TipProof) *pb.Response {
	return r.proveRange(protocol.EncodeApplicationRange(keys), limit, freshness)
}

func (r *Round) proveRange(storeKeys protocol.KeyRange, limit int, freshness *pb.TipProof) *pb.Response {
	proof := must(r.state.Prove(storeKeys, limit, protocol.MaxPageBytes))
	return &pb.Response{Round: r.Number, RoundProof: r.Proof, Kind: &pb.Response_Read{Read: &pb.ReadResult{Proof: proof, Freshness: freshness}}}
}

// ProveNonExecution presents the transaction's executed-ID row as a proof of non-execution,
// whether or not it is one.
func (r *Round) ProveNonExecution(transaction *protocol.Transaction) *pb.Response {
	keys := protocol.NewPointRange(protocol.EncodeExecutedKey(transaction.Body.ExpiryUnixMs, transaction.ID))
	return &pb.Response{Round: r.Number, RoundProof: r.Proof, Kind: &pb.Response_NonExecution{NonExecution: must(r.state.Prove(keys, 1, protocol.MaxPageBytes))}}
}

// ProveKeyRow presents a row as that of an idempotency key, whether or not it is one.
func (r *Round) ProveKeyRow(rowKey []byte) *pb.Response {
	proof := must(r.state.Prove(protocol.NewPointRange(rowKey), 1, protocol.MaxPageBytes))
	return &pb.Response{Round: r.Number, RoundProof: r.Proof, Kind: &pb.Response_KeyRow{KeyRow: proof}}
}

// ProveOutcomePage returns the answer to an OutcomesRequest.
func (r *Round) ProveOutcomePage(firstIndex, maxBytes int) *pb.Response {
	page := protocol.BuildOutcomePage(r.tree, r.Data.Outcomes, firstIndex, maxBytes)
	return &pb.Response{Round: r.Number, RoundProof: r.Proof, Kind: &pb.Response_Outcomes{Outcomes: page}}
}

// AcquireState returns a reference to the state after the round.
func (r *Round) AcquireState() *store.Version { return r.state.Retain() }
