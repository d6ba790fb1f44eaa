package client

import (
	"errors"
	"fmt"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// ErrExecutedInPredecessor is the cause of an *UnknownOutcomeError if a runtime that this one has replaced executed the
// call before its backup. The state has the call's effects, and the call never executes again.
var ErrExecutedInPredecessor = errors.New("the call has executed in a replaced runtime")

// errExecutedInPredecessor is also missing history, for which callers stop waiting.
var errExecutedInPredecessor = fmt.Errorf("%w, and this one has its effects: %w", ErrExecutedInPredecessor,
	protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_NOT_FOUND, "a successor has no receipts of its predecessor"))

// ReplacedError ends every request to a runtime that the members have replaced after its loss. It wraps a refusal
// with the code RETIRED. No Client follows it by itself, because its caller must first account for the lost rounds.
type ReplacedError struct {
	Runtime, Successor string
	// The successor starts from the state after RestoredRound. The effects of the later rounds, up to LastRound, are
	// lost, although their receipts still verify.
	RestoredRound, LastRound uint64
}

func (e *ReplacedError) Error() string { return e.Unwrap().Error() }

func (e *ReplacedError) Unwrap() error {
	return protocol.NewReplacementRefusal(e.Runtime, &pb.Successor{Name: e.Successor, RestoredRound: e.RestoredRound, LastRound: e.LastRound})
}

// checkNotReplaced searches the successors' descriptors once the members have removed the runtime's own.
func (d *routingTable) checkNotReplaced(runtime string) error {
	descriptor := d.registry.Runtimes[runtime]
	if successor := descriptor.GetSuccessor(); successor != nil {
		return &ReplacedError{Runtime: runtime, Successor: successor.Name, RestoredRound: successor.RestoredRound, LastRound: successor.LastRound}
	} else if descriptor != nil {
		return nil
	}
	for name, other := range d.registry.Runtimes {
		if replaced := other.ReplacedRuntime; replaced != nil && replaced.Name == runtime {
			return &ReplacedError{Runtime: runtime, Successor: name, RestoredRound: replaced.RestoredRound, LastRound: replaced.LastRound}
		}
	}
	return nil
}

// findKeyRuntime returns "" unless the routing table shows that runtime is a successor.
func (c *Client) findKeyRuntime(runtime string) string {
	table := c.routingTable.Load()
	if table == nil {
		return ""
	}
	return table.registry.Runtimes[runtime].GetReplacedRuntime().GetKeyRuntime()
}

// checkKeyRuntime refuses a transaction, which may be nil, that a successor would answer with key_window_expired.
func (c *Client) checkKeyRuntime(transaction *protocol.Transaction) error {
	if transaction == nil {
		return nil
	}
	body := transaction.Body
	if key := body.IdempotencyKey; key == nil || key.CoversKeyRuntime || c.findKeyRuntime(body.Runtime) == "" {
		return nil
	}
	return protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_MALFORMED,
		"the key was hashed before runtime=%s was known to be a successor; sign the call again", body.Runtime)
}
