package ledger

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// transition is a block under construction, over the state after the previous block. The pool
// uses one without a block, with the height and time of the epoch's start.
// It is not safe for concurrent use.
type transition struct {
	rowBuffer
	ledger *Ledger
	// height and timeUnixMs are those of the block.
	height     uint64
	timeUnixMs int64
	// hasBlock is false in the pool's transitions.
	hasBlock bool
	// isFirstBlock is set if the state was empty, so that the genesis rows are buffered writes.
	isFirstBlock bool

	// Decoded rows, which are current even where the buffer is not. Except for summary, they
	// are read on first use.
	summary  *pb.LedgerSummary
	progress *pb.BeaconProgress
	beacon   *beacon
	runtimes map[string]*runtimeState
	// parentRuntimes is the runtimes field of the transition from which this one was forked.
	parentRuntimes map[string]*runtimeState

	// transactionCount, dealings and revealCount describe the transactions included so far.
	transactionCount int
	dealings         [][]byte
	revealCount      int
	result           Result
	// changeCost is the cost of the block's registrations and ballots so far.
	changeCost uint64
	// workCost is the part of the current transaction's cost that its size does not determine.
	workCost uint64
}

func (l *Ledger) newTransition(state store.Reader) *transition {
	return &transition{
		rowBuffer: rowBuffer{buffer: store.NewBuffer(state)},
		ledger:    l,
		summary:   &pb.LedgerSummary{},
		runtimes:  map[string]*runtimeState{},
	}
}

// openState returns a transition without a block. An empty state reads as the genesis state.
func (l *Ledger) openState(state store.Reader) (*transition, error) {
	t := l.newTransition(state)
	format, found := t.readValue(tableFormat.Key(""))
	if !found {
		t.isFirstBlock = true
		for _, write := range l.genesisWrites {
			t.buffer.Set(write.Key, write.Value)
		}
	} else if !bytes.Equal(format, l.format) {
		return nil, fmt.Errorf("ledger state has another format version or genesis: format=%x, expected %x", format, l.format)
	}
	t.readRow(protocol.TableSummary.Key(""), t.summary)
	t.recordFailure(CheckProtocolSupported(t.getProtocolVersion()))
	t.height, t.timeUnixMs = t.summary.EpochStartHeight, t.summary.EpochStartUnixMs
	return t, t.failure
}

// forkState returns a transition over t's rows, whose writes do not reach t.
func (t *transition) forkState() *transition {
	fork := t.ledger.newTransition(t.buffer)
	fork.height, fork.timeUnixMs, fork.summary = t.height, t.timeUnixMs, proto.CloneOf(t.summary)
	fork.parentRuntimes = t.runtimes
	return fork
}

func (l *Ledger) openBlock(state store.Reader, block Block) (*transition, error) {
	t, err := l.openState(state)
	if err != nil {
		return nil, err
	}
	if t.isFirstBlock != (block.Height == 1) {
		return nil, fmt.Errorf("height=%d with empty_state=%t: the state must be empty exactly for height 1", block.Height, t.isFirstBlock)
	}
	t.height, t.timeUnixMs = block.Height, block.Time.UnixMilli()
	t.hasBlock = true
	t.closeProbes()
	return t, nil
}

// appendTransaction is the only way into a block, for selecting and for applying alike. It
// writes nothing if it returns an error. acceptTask must verify the task, or have it verified
// before the block is finished.
func (t *transition) appendTransaction(appended encodedTransaction, acceptTask func(verificationTask) error) error {
	t.workCost = 0
	if t.result.BeginsVersion {
		return errMarkerNotAlone
	}
	required, err := appended.decoded.check(t)
	if err != nil {
		return err
	}
	payer, err := t.findCharge(appended.decoded)
	if err != nil {
		return err
	}
	if err := t.checkBudget(payer); err != nil {
		return err
	}
	if err := acceptTask(required); err != nil {
		return err
	}
	if err := appended.decoded.include(t); err != nil {
		return err
	}
	t.payCharge(payer, len(appended.encoded))
	t.transactionCount++
	return nil
}

func (t *transition) writeSummary() { t.writeRow(protocol.TableSummary.Key(""), t.summary) }
