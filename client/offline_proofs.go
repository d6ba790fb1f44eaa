package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/sdk"
)

// ErrCallUnknown reports a Result whose transaction another Client or an earlier attempt has signed. Hosts serve no calls.
var ErrCallUnknown = errors.New("only the attempt that has signed the transaction has its call")

// BuildReceiptWithCall returns a copy of Receipt that also proves the method, the arguments and the target.
func (r *Result) BuildReceiptWithCall() (*pb.Receipt, error) {
	if r.transactionBody == nil {
		return nil, fmt.Errorf("transaction_id=%s: %w", r.TransactionID, ErrCallUnknown)
	}
	receipt := proto.CloneOf(r.Receipt)
	receipt.TransactionBody = r.transactionBody
	return receipt, nil
}

// ProveKey is ReadKey with a receipt that proves the value, or its absence, offline, and reveals no other row. It reads
// in a transaction, which changes no row. The Snapshot's round is that transaction's, so a later transaction of the same
// round may have changed the key. If the account may read the key only by its value, an absent row is FORBIDDEN too.
func (c *Client) ProveKey(ctx context.Context, key *protocol.PrivateKey, query KeyQuery) (*Value, *pb.Receipt, error) {
	runtime, rowKey := query.Runtime, query.Key
	if err := protocol.CheckSize("key", len(rowKey), protocol.MaxKeyBytes-1); err != nil {
		return nil, nil, err
	}
	if err := c.checkAuditSupport(ctx, runtime, "a proof of a value"); err != nil {
		return nil, nil, err
	}
	args, _ := json.Marshal(protocol.EntryArgs{Key: append([]byte{}, rowKey...)}) // Encoding bytes cannot fail.
	result, err := c.ExecuteCall(ctx, key, Call{Runtime: runtime, Method: protocol.GetEntryMethod, Args: args})
	if err != nil {
		return nil, nil, err
	}
	entry := result.Outcome.Entry
	switch code := result.Outcome.Error; {
	case code == string(sdk.ErrForbidden):
		return nil, nil, protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_FORBIDDEN,
			"account=%s has no role in runtime=%s that covers the key, or only one that depends on a value which the key lacks", key.Public(), runtime)
	case entry == nil:
		return nil, nil, fmt.Errorf("method=%s of runtime=%s has error=%q and no entry", protocol.GetEntryMethod, runtime, code)
	case result.Round < query.MinRound:
		return nil, nil, protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_BEHIND, "the value is proved at round=%d, below min_round=%d", result.Round, query.MinRound)
	}
	value := &Value{Snapshot: Snapshot{Source: result.Source, Round: result.Round, StateRoot: result.StateRoot}}
	if entry.Found {
		value.JSON = entry.Value
	}
	return value, result.Receipt, nil
}

func (c *Client) checkAuditSupport(ctx context.Context, runtime, feature string) error {
	info, err := c.GetRuntimeInfo(ctx, runtime)
	if err == nil && info.EngineVersion < protocol.MinAuditEngineVersion {
		return protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_UNSUPPORTED, "%s needs engine_version=%d, and runtime=%s has %d; upgrade the runtime",
			feature, protocol.MinAuditEngineVersion, runtime, info.EngineVersion)
	}
	return err
}
