package protocol

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
)

// AccountSecret keys the hashes of an account's idempotency keys, so that they confirm no guess.
type AccountSecret [HashSize]byte

// DeriveAccountSecret returns the same secret to every client that holds key.
func (c *Chain) DeriveAccountSecret(key *PrivateKey) AccountSecret {
	seed := key.Seed()
	return AccountSecret(c.Hash(DomainAccountSecret, seed[:]))
}

// HashKey returns IdempotencyKey.key_hash.
func (s AccountSecret) HashKey(runtime, idempotencyKey string) Hash {
	return s.hashFields([]byte("key"), []byte(runtime), []byte(idempotencyKey))
}

// HashTimedKey returns IdempotencyKey.key_hash of a timed key. It equals no result of HashKey.
func (s AccountSecret) HashTimedKey(runtime, idempotencyKey string, timeUnixMs int64) Hash {
	return s.hashFields([]byte("timed-key"), []byte(runtime), []byte(idempotencyKey), binary.BigEndian.AppendUint64(nil, uint64(timeUnixMs)))
}

// HashCall returns IdempotencyKey.call_hash for the result of CanonicalizeJSON on a call's arguments.
// It covers keyHash, so equal calls under two keys look unrelated.
func (s AccountSecret) HashCall(keyHash Hash, method string, target, canonicalArgs []byte) Hash {
	return s.hashFields([]byte("call"), keyHash[:], []byte(method), target, canonicalArgs)
}

// hashFields computes HMAC-SHA-256 over the fields, each after its length as a big-endian uint32.
func (s AccountSecret) hashFields(fields ...[]byte) Hash {
	digest := hmac.New(sha256.New, s[:])
	var length [4]byte
	for _, field := range fields {
		binary.BigEndian.PutUint32(length[:], uint32(len(field)))
		digest.Write(length[:])
		digest.Write(field)
	}
	return Hash(digest.Sum(nil))
}
