package protocol

import (
	"bytes"
	"encoding/binary"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// These hold the compact rows of idempotency keys from engine version 4 on, in the subtree of IdempotencySpace.
const (
	// TimedKeySpace is ordered by the keys' times, and has one more row that describes their window.
	TimedKeySpace = 'l'
	// PermanentKeySpace receives the new permanent keys. Earlier ones stay in PermanentGeneration.
	PermanentKeySpace = 'm'
)

const (
	// keyDigestBytes keeps one account from finding a key whose row is that of another account's key.
	keyDigestBytes = 20
	// compactCallHashBytes only has to distinguish the calls that one account makes under one key.
	compactCallHashBytes = 16
	// repetitionBytes is the size of a transaction ID and a round.
	repetitionBytes = HashSize + 8
)

// KeyIdentity selects the rows that may record an idempotency key.
type KeyIdentity struct {
	Account PublicKey
	KeyHash Hash
	// TimeUnixMs is 0 unless the key is timed.
	TimeUnixMs int64
}

// GetKeyIdentity takes the key of a decoded transaction.
func GetKeyIdentity(account PublicKey, key *pb.IdempotencyKey) KeyIdentity {
	identity := KeyIdentity{Account: account, KeyHash: Hash(key.KeyHash)}
	if key.IsTimed {
		identity.TimeUnixMs = key.FirstAttemptUnixMs
	}
	return identity
}

// EncodeCompactKey returns the store key under which engine version 4 records a timed or permanent key.
func (c *Chain) EncodeCompactKey(identity KeyIdentity) []byte {
	digest := c.Hash(DomainKeyRow, identity.Account[:], identity.KeyHash[:])
	if identity.TimeUnixMs == 0 {
		return slices.Concat([]byte{PermanentKeySpace}, digest[:keyDigestBytes])
	}
	return append(encodeTimedPrefix(identity.TimeUnixMs), digest[:keyDigestBytes]...)
}

func encodeTimedPrefix(unixMs int64) []byte {
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], uint64(unixMs))
	return append(append(make([]byte, 0, 1+timeBytes+keyDigestBytes), TimedKeySpace), encoded[8-timeBytes:]...)
}

// DecodeKeyTime returns the time in the store key of a timed key, or 0 for any other store key.
func DecodeKeyTime(rowKey []byte) int64 {
	if len(rowKey) != 1+timeBytes+keyDigestBytes || rowKey[0] != TimedKeySpace {
		return 0
	}
	return int64(binary.BigEndian.Uint64(rowKey[1:]) >> (64 - 8*timeBytes))
}

// ListTimedKeyPrefixes returns the sorted prefixes that a round deletes when the start of the window moves from
// previousUnixMs to startUnixMs. They cover whole buckets below startUnixMs, and are at most 510 for each byte of a time.
func ListTimedKeyPrefixes(previousUnixMs, startUnixMs int64) (prefixes [][]byte) {
	end := startUnixMs / executedBucketMs * executedBucketMs
	for next := previousUnixMs / executedBucketMs * executedBucketMs; next < end; {
		prefixBytes, widthMs := ExecutedBucketBytes, int64(executedBucketMs)
		for next%(widthMs<<8) == 0 && next+widthMs<<8 <= end {
			prefixBytes, widthMs = prefixBytes-1, widthMs<<8
		}
		prefixes = append(prefixes, encodeTimedPrefix(next)[:prefixBytes])
		next += widthMs
	}
	return prefixes
}

// MeasureKeyRow returns the size of the value under the store key of an idempotency key.
func MeasureKeyRow(rowKey []byte) int {
	if rowKey[0] == IdempotencySpace {
		return KeyRowBytes
	}
	return compactCallHashBytes + repetitionBytes
}

// EncodeKeyRow returns the value that records the first transaction of an idempotency key under rowKey.
func EncodeKeyRow(rowKey, callHash, transactionID []byte, round uint64) []byte {
	var encodedRound [8]byte
	binary.BigEndian.PutUint64(encodedRound[:], round)
	return slices.Concat(callHash[:MeasureKeyRow(rowKey)-repetitionBytes], transactionID, encodedRound[:])
}

// MatchKeyRow returns the first transaction in a result of EncodeKeyRow, or nil if that had another callHash.
func MatchKeyRow(value, callHash []byte) *pb.Repetition {
	storedHash, first := value[:len(value)-repetitionBytes], value[len(value)-repetitionBytes:]
	if !bytes.HasPrefix(callHash, storedHash) {
		return nil
	}
	return &pb.Repetition{TransactionId: first[:HashSize], Round: binary.BigEndian.Uint64(first[HashSize:])}
}
