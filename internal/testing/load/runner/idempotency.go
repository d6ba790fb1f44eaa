package runner

import (
	"context"
	"encoding/hex"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/load/history"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
	"github.com/maren-ledger/maren/protocol"
)

// keyedLineInterval gives a quarter of the transactions an idempotency key.
const keyedLineInterval = 4

// keyedTarget is a Target that supports idempotency keys.
type keyedTarget interface {
	GetRuntimeInfo(ctx context.Context, runtime string) (client.RuntimeInfo, error)
	SignTransaction(*protocol.PrivateKey, client.Call) (*protocol.Transaction, error)
	SubmitTransaction(context.Context, *protocol.Transaction) (*client.Result, error)
}

var _ keyedTarget = (*client.Client)(nil)

// addKey gives the call of a keyed line a key that no other line or run uses. The time of a timed key is
// sendTime, so a trace does not age. isRepeated means that the call is to be sent again after its receipt.
func (s *sender) addKey(ctx context.Context, request *trace.Request, call *client.Call, sendTime time.Time) (isRepeated bool, err error) {
	target, supportsKeys := s.target.(keyedTarget)
	if !supportsKeys || request.Line.Number%keyedLineInterval != 0 {
		return false, nil
	}
	info, err := target.GetRuntimeInfo(ctx, call.Runtime)
	if err != nil || info.EngineVersion < 2 {
		return false, err
	}
	random := rand.New(rand.NewPCG(uint64(request.Line.Number), 0))
	call.IdempotencyKey = s.id + "/" + strconv.Itoa(request.Line.Number)
	if random.Float64() >= s.PermanentKeyShare {
		call.KeyTime = sendTime
	}
	return request.Phase == trace.PhaseTimed && random.Float64() < s.RepeatedKeyShare, nil
}

// submitCall signs a call exactly once, since every transaction in a round needs a record in the history.
func (s *sender) submitCall(ctx context.Context, request *trace.Request, call client.Call) (*client.Result, error) {
	key := s.keys[request.Account]
	if call.IdempotencyKey == "" {
		return s.target.ExecuteCall(ctx, key, call)
	}
	target := s.target.(keyedTarget)
	transaction, err := target.SignTransaction(key, call)
	if err != nil {
		return nil, err
	}
	return target.SubmitTransaction(ctx, transaction)
}

// repeatCall sends the call of a finalized request in a new transaction under the same key, and records the answer.
func (s *sender) repeatCall(ctx context.Context, request *trace.Request, call client.Call, scheduledUs int64) {
	ctx, cancel := context.WithTimeout(ctx, s.RequestTimeout)
	defer cancel()
	record := s.beginRecord(request, time.Now())
	record.ScheduledUs, record.IsRepetition = scheduledUs, true
	result, err := s.submitCall(ctx, request, call)
	if err == nil {
		setReceipt(record, result)
		if first := result.Outcome.Repetition; first != nil {
			record.Result, record.Error = history.EncodeRepetition(first.Round, hex.EncodeToString(first.TransactionId)), ""
		}
	}
	s.finishRecord(request, record, err)
}
