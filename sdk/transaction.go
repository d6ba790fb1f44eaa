package sdk

import "unsafe"

// Host is an engine's side of a transaction. It copies the arguments that it keeps. A slice that
// it returns is read-only and valid until the next call. It aborts a transaction that exceeds a
// limit, so no method returns an error.
type Host interface {
	Get(key []byte) (value []byte, found bool)
	// Seek returns the first row at or above start whose key begins with start[:prefixLength].
	Seek(start []byte, prefixLength int) (key, value []byte, found bool)
	Set(key, value []byte)
	Delete(key []byte)
	// HasRole reports whether the transaction's account has the role.
	HasRole(role []byte) bool
	Emit(name string, data []byte)
}

// Transaction is the context of one method call. It is not safe for concurrent use.
type Transaction struct {
	ID [32]byte
	// Account is the signer's Ed25519 public key.
	Account [32]byte
	// TimeUnixMs is the round's time. It never decreases, but the proposer chooses it and may lag.
	TimeUnixMs int64
	// Host is set by the engine. Applications use it through Table, Event and HasRole.
	Host Host

	// key and value are scratch buffers for the arguments of Host.
	key, value []byte
	// replaceable saves Set a read of the rows that the method has just read.
	replaceable recentKeys
	// discardsUnknownFields is set during the methods of Application.DiscardUnknownFields.
	discardsUnknownFields bool
}

// HasRole reports whether the signer has the role.
func (tx *Transaction) HasRole(role string) bool { return tx.Host.HasRole(tx.encodeKey("", role)) }

func (tx *Transaction) encodeKey(prefix, key string) []byte {
	tx.key = append(append(tx.key[:0], prefix...), key...)
	return tx.key
}

func (tx *Transaction) encodeValue(s *schema, value unsafe.Pointer) []byte {
	tx.value = s.appendValue(tx.value[:0], value, enforceConstraints)
	return tx.value
}
