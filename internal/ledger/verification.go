package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/maren-ledger/maren/protocol"
)

// verificationCacheSize bounds the cache of verified tasks: 40 s at 800 commitments/s.
const verificationCacheSize = 1 << 15

// verificationTask is the cryptographic part of a transaction's validity. It holds the keys that the rules
// looked up, so its verdict depends on nothing outside it and can be cached across states.
type verificationTask struct {
	// Each key signs hash. signatures is the concatenation of exactly one signature per key.
	hash       protocol.Hash
	keys       [][]byte
	signatures []byte
	// verifyProof is optional. It must depend only on proofInputs and on what hash covers.
	verifyProof func() error
	proofInputs [][]byte
}

// hashTask covers everything on which the task's verdict depends.
func (l *Ledger) hashTask(task verificationTask) protocol.Hash {
	encoded := binary.AppendUvarint(make([]byte, 0, 1024), uint64(len(task.keys)))
	encoded = appendDelimited(encoded, task.keys...)
	encoded = appendDelimited(encoded, task.signatures)
	encoded = appendDelimited(encoded, task.proofInputs...)
	return l.chain.Hash(protocol.DomainVerifiedClaim, task.hash[:], encoded)
}

// appendDelimited appends each part after its length.
func appendDelimited(encoded []byte, parts ...[]byte) []byte {
	for _, part := range parts {
		encoded = append(binary.AppendUvarint(encoded, uint64(len(part))), part...)
	}
	return encoded
}

func (l *Ledger) runVerification(task verificationTask) error {
	_, err := l.runUncachedVerifications(task)
	return err
}

// runUncachedVerifications is runVerifications, skipping the tasks that it has accepted before.
func (l *Ledger) runUncachedVerifications(tasks ...verificationTask) (invalidIndex int, err error) {
	var (
		uncached []verificationTask
		indexes  []int
		hashes   []protocol.Hash
	)
	for index, task := range tasks {
		hash := l.hashTask(task)
		if _, cached := l.verificationCache.Get(hash); !cached {
			uncached, indexes, hashes = append(uncached, task), append(indexes, index), append(hashes, hash)
		}
	}
	if uncachedIndex, err := runVerifications(uncached...); err != nil {
		return indexes[uncachedIndex], err
	}
	for _, hash := range hashes {
		l.verificationCache.Add(hash, struct{}{})
	}
	return 0, nil
}

// runVerifications verifies all signatures in one batch, and only then the costlier proofs.
func runVerifications(tasks ...verificationTask) (invalidIndex int, err error) {
	var batch protocol.SignatureBatch
	for _, task := range tasks {
		for index, key := range task.keys {
			batch.Add(key, task.hash, task.signatures[index*protocol.SignatureSize:][:protocol.SignatureSize])
		}
	}
	_, valid := batch.Verify()
	for index, task := range tasks {
		if keyIndex := slices.Index(valid[:len(task.keys)], false); keyIndex >= 0 {
			return index, fmt.Errorf("invalid signature for public_key=%x", task.keys[keyIndex])
		}
		valid = valid[len(task.keys):]
	}
	for index, task := range tasks {
		if task.verifyProof == nil {
			continue
		}
		if err := task.verifyProof(); err != nil {
			return index, err
		}
	}
	return 0, nil
}
