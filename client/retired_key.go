package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// CheckCall is info.CheckAccepted for a call of key's account. It also accepts a call whose idempotency key a retired
// runtime holds, because ExecuteCall and ResumeTransaction can still return that key's first outcome.
func (c *Client) CheckCall(ctx context.Context, key *protocol.PrivateKey, info RuntimeInfo, call Call, isExtended bool) error {
	refusal := info.CheckAccepted(isExtended || !call.KeyTime.IsZero())
	if !info.IsRetired || info.EngineVersion == 1 || call.IdempotencyKey == "" {
		return refusal
	}
	call.Runtime = cmp.Or(info.KeyRuntime, info.Name)
	keyHash, timeUnixMs := call.IdentifyKey(c.chain.DeriveAccountSecret(key))
	row, err := c.fetchKeyRow(ctx, key, info.Name, protocol.KeyIdentity{Account: key.Public(), KeyHash: keyHash, TimeUnixMs: timeUnixMs})
	if row == nil && err == nil {
		return refusal
	}
	return err
}

// resolveCall returns the result of submitTransaction, or the first outcome of its key if a retired runtime holds that.
// One host can prove the key, whereas the refusal of the transaction needs several.
func (c *Client) resolveCall(
	ctx context.Context, key *protocol.PrivateKey, transaction *protocol.Transaction, submitTransaction func() (*Result, error),
) (*Result, error) {
	if first, err := c.resolveRetiredKey(ctx, key, transaction); first != nil || err != nil {
		return first, err
	}
	result, failure := submitTransaction()
	if failure == nil {
		return c.ResolveRepetition(ctx, key, result)
	}
	if HasRefusalCode(failure, pb.RefusalCode_REFUSAL_CODE_RETIRED) {
		if first, err := c.resolveRetiredKey(ctx, key, transaction); first != nil || err != nil {
			return first, err
		}
	}
	return nil, failure
}

// resolveRetiredKey returns nil unless the runtime is known to be retired, and holds the transaction's key.
func (c *Client) resolveRetiredKey(ctx context.Context, key *protocol.PrivateKey, transaction *protocol.Transaction) (*Result, error) {
	body, table := transaction.Body, c.routingTable.Load()
	if body.IdempotencyKey == nil || table == nil || !table.isRetired(body.Runtime) || key.Public() != transaction.Account {
		return nil, nil
	}
	row, err := c.fetchKeyRow(ctx, key, body.Runtime, protocol.GetKeyIdentity(transaction.Account, body.IdempotencyKey))
	if err != nil {
		return nil, &UnknownOutcomeError{TransactionID: transaction.ID, Cause: err}
	}
	if row == nil {
		return nil, nil
	}
	first := protocol.MatchKeyRow(row, body.IdempotencyKey.CallHash)
	if first == nil {
		return nil, ErrKeyConflict
	}
	return c.fetchFirstResult(ctx, key, body.Runtime, first)
}

// fetchKeyRow returns nil if the runtime has no host or its hosts refuse, which does not prove that the key is unused.
func (c *Client) fetchKeyRow(ctx context.Context, key *protocol.PrivateKey, runtime string, identity protocol.KeyIdentity) ([]byte, error) {
	minRound, err := c.GetHighestRound(ctx, runtime)
	if err != nil {
		return nil, err
	}
	lookup := exchange[[]byte]{
		runtime: runtime, kind: readKind,
		buildRequest: func(node string, _ bool) *pb.Request {
			request := &pb.ReceiptRequest{Credential: c.getCredential(key, runtime, node), KeyHash: identity.KeyHash[:], KeyTimeUnixMs: identity.TimeUnixMs}
			return &pb.Request{MinRound: minRound, Kind: &pb.Request_Receipt{Receipt: request}}
		},
		checkAnswer: func(a answer) ([]byte, error) {
			return a.round.CheckKeyRow(identity.Account, identity.KeyHash, a.GetKeyRow())
		},
	}
	row, err := lookup.run(ctx, c)
	_, isRefusal := errors.AsType[*protocol.RefusalError](err)
	switch {
	case err == nil:
		return row, nil
	case ctx.Err() == nil && (isRefusal || errors.Is(err, ErrNoHost)):
		return nil, nil
	}
	return nil, fmt.Errorf("look up the idempotency key in retired runtime=%s: %w", runtime, err)
}
