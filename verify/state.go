package verify

import (
	"encoding/binary"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// ReadQuery states what a reader asked for.
type ReadQuery struct {
	Runtime string
	// Keys is a range of application keys.
	Keys     protocol.KeyRange
	MinRound uint64
	// ReadsRoles is as in protocol.EncodeReadRange.
	ReadsRoles bool
}

// StaleError reports that a block's time is too far from the reader's clock to prove freshness.
type StaleError struct {
	Height uint64
	// Age is the reader's time minus the block's time. It is negative if the block is ahead.
	Age, MaxStaleness time.Duration
}

func (e *StaleError) Error() string {
	age := e.Age.Round(time.Millisecond)
	if age < 0 {
		return fmt.Sprintf("block height=%d is %v ahead of the local clock, more than max_staleness=%v: clock skew", e.Height, -age, e.MaxStaleness)
	}
	return fmt.Sprintf("block height=%d has age=%v, more than max_staleness=%v: the node is stale, the chain has halted, "+
		"or the local clock is ahead (clock skew)", e.Height, age, e.MaxStaleness)
}

// CheckBlockAge returns a *StaleError unless the block's time is within maxStaleness of now.
// A block far ahead fails too: a clock that is behind would accept arbitrarily stale answers.
func CheckBlockAge(block *pb.SignedBlock, now time.Time, maxStaleness time.Duration) error {
	if age := now.Sub(GetBlockTime(block)); age.Abs() > maxStaleness {
		return &StaleError{Height: block.GetHeader().GetHeight(), Age: age, MaxStaleness: maxStaleness}
	}
	return nil
}

// CheckLedgerRow checks block as CheckBlock does, and the proof of key against its app_hash.
// If the row exists, it is decoded into the message.
func (l *LightClient) CheckLedgerRow(block *pb.SignedBlock, key []byte, proof *pb.RangeProof, into proto.Message) (found bool, err error) {
	if err := l.CheckBlock(block); err != nil {
		return false, err
	}
	return checkLedgerRow(l.chain, block.Header, key, proof, into)
}

func checkLedgerRow(chain *protocol.Chain, header *pb.BlockHeader, key []byte, proof *pb.RangeProof, into proto.Message) (found bool, err error) {
	row, err := checkKey(chain, header.AppHash, key, proof)
	if row != nil {
		err = proto.Unmarshal(row.Value, into)
	}
	if err != nil {
		return false, fmt.Errorf("ledger row key=%q at height=%d: %w", key, header.Height, err)
	}
	return row != nil, nil
}

// checkKey returns nil if the key is proved absent: CheckRange accepts a proof without rows only
// if it is complete.
func checkKey(chain *protocol.Chain, root, key []byte, proof *pb.RangeProof) (*pb.Row, error) {
	if _, err := CheckRange(chain, root, protocol.NewPointRange(key), proof); err != nil || len(proof.GetRows()) == 0 {
		return nil, err
	}
	return proof.Rows[0], nil
}

// CheckRead verifies that proof.Rows are the first rows that match query in the state after the
// round, and reports whether they are all of them. Row keys are store keys; see
// protocol.EncodeApplicationKey. The first page of an answer also needs CheckFreshness.
func (r *Round) CheckRead(query ReadQuery, proof *pb.RangeProof) (complete bool, err error) {
	input := r.Header.Input
	if input.Runtime != query.Runtime {
		return false, fmt.Errorf("read is proved for runtime=%s, expected %s", input.Runtime, query.Runtime)
	}
	if input.Round < query.MinRound {
		return false, fmt.Errorf("read is proved at round=%d, below min_round=%d", input.Round, query.MinRound)
	}
	complete, err = CheckRange(r.lightClient.chain, r.Header.Output.StateRoot, protocol.EncodeReadRange(query.Keys, query.ReadsRoles), proof)
	if err != nil {
		return false, fmt.Errorf("read of runtime=%s round=%d: %w", input.Runtime, input.Round, err)
	}
	return complete, nil
}

// CheckFreshness verifies that no later round was finalized more than maxStaleness before now.
// Either the round's own block is that recent, or tip, which may be nil, proves against a block
// that recent that the runtime had no higher round.
func (r *Round) CheckFreshness(tip *pb.TipProof, now time.Time, maxStaleness time.Duration) error {
	if err := CheckBlockAge(r.Proof.Block, now, maxStaleness); err == nil || tip == nil {
		return err
	}
	block, err := r.lightClient.ResolveBlock(tip.Block)
	if err != nil {
		return fmt.Errorf("freshness proof: %w", err)
	}
	input, row := r.Header.Input, &pb.RuntimeTip{}
	if _, err := checkLedgerRow(r.lightClient.chain, block.Header, protocol.TableTips.Key(input.Runtime), tip.Proof, row); err != nil {
		return fmt.Errorf("freshness proof: %w", err)
	}
	if tipRound := row.GetHeader().GetInput().GetRound(); tipRound > input.Round {
		return fmt.Errorf("freshness proof: round=%d is below tip_round=%d of runtime=%s", input.Round, tipRound, input.Runtime)
	}
	// A later block's state names this very round, so current validators attest what retired ones signed.
	if block.Header.Height > r.Proof.Block.Header.Height && !proto.Equal(row.Header, r.Header) {
		return fmt.Errorf("freshness proof: round=%d is not the tip of runtime=%s at height=%d", input.Round, input.Runtime, block.Header.Height)
	}
	return CheckBlockAge(block, now, maxStaleness)
}

// CheckNonExecution verifies that the transaction has not executed and never will: the round's time
// is past its expiry, and the state after the round would still hold its ID but does not.
func (r *Round) CheckNonExecution(transaction *protocol.Transaction, proof *pb.RangeProof) error {
	input, expiry := r.Header.Input, transaction.Body.ExpiryUnixMs
	if input.Runtime != transaction.Body.Runtime {
		return fmt.Errorf("non-execution is proved for runtime=%s, expected %s", input.Runtime, transaction.Body.Runtime)
	}
	if pruningTime := protocol.ComputePruningTime(input.TimeUnixMs); expiry < pruningTime || expiry >= input.TimeUnixMs {
		return fmt.Errorf("non-execution at round=%d: expiry_unix_ms=%d is outside [%d, %d)", input.Round, expiry, pruningTime, input.TimeUnixMs)
	}
	row, err := checkKey(r.lightClient.chain, r.Header.Output.StateRoot, protocol.EncodeExecutedKey(expiry, transaction.ID), proof)
	if err != nil {
		return fmt.Errorf("non-execution at round=%d: %w", input.Round, err)
	}
	if row != nil {
		return fmt.Errorf("non-execution at round=%d: transaction_id=%s has executed", input.Round, transaction.ID)
	}
	return nil
}

// CheckKeyRow verifies that the state after the round holds an account's idempotency key, in a compact row or in any
// generation. It returns the value for protocol.MatchKeyRow. A timed key's hash covers its time, so the row may name any.
func (r *Round) CheckKeyRow(account protocol.PublicKey, keyHash protocol.Hash, proof *pb.RangeProof) ([]byte, error) {
	const minKeyBytes = 8
	rows := proof.GetRows()
	if len(rows) != 1 || len(rows[0].GetKey()) < minKeyBytes || len(rows[0].Value) != protocol.MeasureKeyRow(rows[0].Key) {
		return nil, fmt.Errorf("proof of key_hash=%s has row_count=%d, expected one row of an idempotency key", keyHash, len(rows))
	}
	rowKey := protocol.EncodeIdempotencyKey(binary.BigEndian.Uint32(rows[0].Key[1:]), account, keyHash)
	if stated := rows[0].Key; stated[0] != protocol.IdempotencySpace {
		rowKey = r.lightClient.chain.EncodeCompactKey(protocol.KeyIdentity{Account: account, KeyHash: keyHash, TimeUnixMs: protocol.DecodeKeyTime(stated)})
	}
	row, err := checkKey(r.lightClient.chain, r.Header.Output.StateRoot, rowKey, proof)
	if err != nil {
		return nil, fmt.Errorf("proof of key_hash=%s at round=%d: %w", keyHash, r.Header.Input.Round, err)
	}
	return row.Value, nil
}
