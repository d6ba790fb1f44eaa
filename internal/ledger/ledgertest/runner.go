package ledgertest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/storage/store/storetest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// maxRunBlocks bounds RunUntil, so that a stalled ledger fails its test.
const maxRunBlocks = 10_000

// Runner applies blocks to a ledger in memory, in the role of consensus. It is not safe for
// concurrent use. States are immutable, so a copy of a Runner is a fork of its chain.
type Runner struct {
	*Network
	Ledger *ledger.Ledger
	// State, Height and Time are those of the latest block.
	State  *storetest.Map
	Height uint64
	Time   time.Time
	// BlockInterval is the time between blocks, at first one second.
	BlockInterval time.Duration

	random io.Reader
}

// NewRunner returns a Runner at height 0.
func NewRunner(network *Network) (*Runner, error) {
	stateMachine, err := ledger.New(network.Genesis)
	if err != nil {
		return nil, err
	}
	return &Runner{
		Network:       network,
		Ledger:        stateMachine,
		State:         storetest.NewMap(),
		Time:          time.UnixMilli(network.Genesis.TimeUnixMs),
		BlockInterval: time.Second,
		random:        rand.NewChaCha8(network.deriveSeed("dealings")),
	}, nil
}

// BuildBlock returns a block with the next height and time.
func (r *Runner) BuildBlock(transactions ...[]byte) ledger.Block {
	return ledger.Block{Height: r.Height + 1, Time: r.Time.Add(r.BlockInterval), Transactions: transactions}
}

// CommitBlock applies a block with exactly these transactions. After an error nothing has changed.
func (r *Runner) CommitBlock(transactions ...[]byte) (*ledger.Result, error) {
	block := r.BuildBlock(transactions...)
	result, err := r.Ledger.ApplyBlock(r.State, block)
	if err != nil {
		return nil, err
	}
	r.State, r.Height, r.Time = r.State.Apply(result.WriteLog), block.Height, block.Time
	return result, nil
}

// ProposeBlock commits the block that an honest proposer selects from candidates.
func (r *Runner) ProposeBlock(candidates ...[]byte) (*ledger.Result, error) {
	selected, err := r.Ledger.SelectTransactions(r.State, r.BuildBlock(candidates...), math.MaxInt)
	if err != nil {
		return nil, err
	}
	return r.CommitBlock(selected...)
}

// BuildBeaconTransactions returns the dealings or reveals that the given validators must send now.
func (r *Runner) BuildBeaconTransactions(validators ...string) ([][]byte, error) {
	var transactions [][]byte
	for _, validator := range validators {
		transaction, err := r.Ledger.BuildBeaconTransaction(r.State, r.Height, validator, r.NodeKeys[validator], r.random)
		if err != nil {
			return nil, err
		}
		if transaction != nil {
			transactions = append(transactions, transaction)
		}
	}
	return transactions, nil
}

// BuildConfirmations returns the statements that the given validators must send now, as far as NodeKeys has their keys.
func (r *Runner) BuildConfirmations(validators ...string) (transactions [][]byte, _ error) {
	for _, validator := range validators {
		due, err := ledger.FindDueConfirmations(r.State, validator)
		if err != nil {
			return nil, err
		}
		keys, status := r.NodeKeys[validator], &pb.NodeStatus{}
		r.ReadRow(protocol.TableStatuses.Key(validator), status)
		statement := &pb.NodeStatement{
			Node: validator, Sequence: status.GetStatement().GetSequence() + 1, Nonce: make([]byte, protocol.NonceSize), Versions: status.GetStatement().GetVersions(),
		}
		if bytes.Equal(due.Learner, keys.Consensus.PublicBytes()) {
			statement = ledger.SignNonce(r.Chain, statement, keys.Consensus)
		} else if !bytes.Equal(due.Voter, keys.Consensus.PublicBytes()) {
			continue
		}
		signed := r.Chain.SignMessage(keys.Node, protocol.DomainStatement, statement)
		transactions = append(transactions, protocol.Marshal(&pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Statement{Statement: signed}}))
	}
	return transactions, nil
}

// RunUntil commits blocks with every validator's beacon transactions and confirmations until isDone accepts the summary.
func (r *Runner) RunUntil(isDone func(*pb.LedgerSummary) bool) error {
	for range maxRunBlocks {
		if isDone(r.ReadSummary()) {
			return nil
		}
		candidates, beaconErr := r.BuildBeaconTransactions(r.Validators...)
		confirmations, err := r.BuildConfirmations(r.Validators...)
		if err := errors.Join(beaconErr, err); err != nil {
			return err
		}
		if _, err := r.ProposeBlock(append(candidates, confirmations...)...); err != nil {
			return err
		}
	}
	return fmt.Errorf("condition is still false after block_count=%d: summary=%v", maxRunBlocks, r.ReadSummary())
}

// AdvanceEpoch commits blocks up to and including the one that activates the next epoch.
func (r *Runner) AdvanceEpoch() error {
	epoch := r.ReadSummary().Epoch
	return r.RunUntil(func(summary *pb.LedgerSummary) bool { return summary.Epoch > epoch })
}

// ReadRow decodes a row. It panics if the row does not hold a message of that type.
func (r *Runner) ReadRow(key []byte, into proto.Message) (found bool) {
	value, found, err := r.State.Get(key)
	if err == nil {
		err = proto.Unmarshal(value, into)
	}
	if err != nil {
		panic(fmt.Errorf("read ledger row key=%q: %w", key, err))
	}
	return found
}

// ReadSummary returns the summary, which is empty at height 0.
func (r *Runner) ReadSummary() *pb.LedgerSummary {
	summary := &pb.LedgerSummary{}
	r.ReadRow(protocol.TableSummary.Key(""), summary)
	return summary
}

// ReadCommittees returns a runtime's committees, which are empty before the first beacon output.
func (r *Runner) ReadCommittees(runtime string) *pb.RuntimeCommittees {
	committees := &pb.RuntimeCommittees{}
	r.ReadRow(protocol.TableCommittees.Key(runtime), committees)
	return committees
}

// ReadTip returns a runtime's latest finalized header, or nil before round 1.
func (r *Runner) ReadTip(runtime string) *pb.RoundHeader {
	tip := &pb.RuntimeTip{}
	r.ReadRow(protocol.TableTips.Key(runtime), tip)
	return tip.Header
}
