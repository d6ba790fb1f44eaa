package attestation

import (
	"github.com/maren-ledger/maren/internal/execution/scopes"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Replica is a node's copy of one runtime. It is safe for concurrent use.
type Replica interface {
	// WaitForRound returns once the node has applied the round, or after a short timeout.
	WaitForRound(number uint64)
	// AcquireTip returns the newest finalized round. It fails while the node does not serve.
	AcquireTip() (Round, error)
	// AcquireRound returns an earlier round that is recent or pinned.
	AcquireRound(number uint64) (_ Round, found bool)
	// FindScopes returns the scopes of the descriptor in force in an epoch.
	FindScopes(epoch uint64) (*scopes.Scopes, error)
	// CheckExpiry refuses a query that has expired, or that expires too far ahead.
	CheckExpiry(expiryUnixMs int64) error
	// DescribeError returns the refusal that another node may see for an error of this interface.
	DescribeError(err error) *pb.Refusal
}

// Round is a reference to the state after a finalized round.
type Round interface {
	GetHeader() *pb.RoundHeader
	GetState() store.Reader
	// ListRoles returns an account's roles in ascending order.
	ListRoles(account protocol.PublicKey) ([]string, error)
	// LoadOutcomes returns the outcomes of this round or an earlier one, with the fields of protocol.DecodeOutcomeEvents.
	LoadOutcomes(number uint64) (*pb.RoundHeader, []*pb.Outcome, error)
	// LoadChanges likewise returns the application's writes, which are nil under an engine version below 4.
	LoadChanges(number uint64) (*pb.RoundHeader, *pb.ApplicationWrites, error)
	// GetIndexes returns the runtime's cache, or nil to index every round anew.
	GetIndexes() *RuntimeIndexes
	// Pin keeps the round readable for the account's next page.
	Pin(account protocol.PublicKey)
	Release()
}
