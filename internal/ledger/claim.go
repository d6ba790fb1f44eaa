package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/maren-ledger/maren/protocol"
)

// verifiedClaimCount bounds the cache of verified claims: 40 s at 800 commitments/s.
const verifiedClaimCount = 1 << 15

// claim is the cryptographic part of a transaction's validity. It holds the keys that the rules
// looked up, so its verdict depends on nothing outside it and can be cached across states.
type claim struct {
	// Each key signs hash. signatures is the concatenation of exactly one signature per key.
	hash       protocol.Hash
	keys       [][]byte
	signatures []byte
	// verifyProof is optional. It must depend only on proofInputs and on what hash covers.
	verifyProof func() error
	proofInputs [][]byte
}

// hashClaim covers everything on which the claim's verdict depends.
func (l *Ledger) hashClaim(c claim) protocol.Hash {
	encoded := binary.AppendUvarint(make([]byte, 0, 1024), uint64(len(c.keys)))
	encoded = appendDelimited(encoded, c.keys...)
	encoded = appendDelimited(encoded, c.signatures)
	encoded = appendDelimited(encoded, c.proofInputs...)
	return l.chain.Hash(protocol.DomainVerifiedClaim, c.hash[:], encoded)
}

// appendDelimited appends each part after its length.
func appendDelimited(encoded []byte, parts ...[]byte) []byte {
	for _, part := range parts {
		encoded = append(binary.AppendUvarint(encoded, uint64(len(part))), part...)
	}
	return encoded
}

func (l *Ledger) verifyClaim(c claim) error {
	_, err := l.verifyUncachedClaims(c)
	return err
}

// verifyUncachedClaims is verifyClaims, skipping the claims that it has accepted before.
func (l *Ledger) verifyUncachedClaims(claims ...claim) (invalidIndex int, err error) {
	var (
		uncached []claim
		indexes  []int
		hashes   []protocol.Hash
	)
	for index, c := range claims {
		hash := l.hashClaim(c)
		if _, cached := l.verifiedClaims.Get(hash); !cached {
			uncached, indexes, hashes = append(uncached, c), append(indexes, index), append(hashes, hash)
		}
	}
	if uncachedIndex, err := verifyClaims(uncached...); err != nil {
		return indexes[uncachedIndex], err
	}
	for _, hash := range hashes {
		l.verifiedClaims.Add(hash, struct{}{})
	}
	return 0, nil
}

// verifyClaims verifies all signatures in one batch, and only then the costlier proofs.
func verifyClaims(claims ...claim) (invalidIndex int, err error) {
	var batch protocol.SignatureBatch
	for _, c := range claims {
		for index, key := range c.keys {
			batch.Add(key, c.hash, c.signatures[index*protocol.SignatureSize:][:protocol.SignatureSize])
		}
	}
	_, valid := batch.Verify()
	for index, c := range claims {
		if keyIndex := slices.Index(valid[:len(c.keys)], false); keyIndex >= 0 {
			return index, fmt.Errorf("invalid signature for public_key=%x", c.keys[keyIndex])
		}
		valid = valid[len(c.keys):]
	}
	for index, c := range claims {
		if c.verifyProof == nil {
			continue
		}
		if err := c.verifyProof(); err != nil {
			return index, err
		}
	}
	return 0, nil
}
