package protocol

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/maren-ledger/maren/internal/hashlanes"
)

// HashSize is the length of a Hash in bytes.
const HashSize = sha256.Size

// Hash is a domain-separated SHA-256 digest.
type Hash [HashSize]byte

// String returns the hash in lowercase hexadecimal.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Equal reports whether encoded holds exactly this hash.
func (h Hash) Equal(encoded []byte) bool { return string(h[:]) == string(encoded) }

// ParseHexadecimal reads a hash or a public key.
func ParseHexadecimal(parameter, text string) (value [HashSize]byte, err error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(value) {
		return value, fmt.Errorf("%s=%.80q is not %d hexadecimal digits", parameter, text, 2*len(value))
	}
	return Hash(decoded), nil
}

// Domain names the purpose of a hash or signature.
type Domain uint8

// The numeric values are not part of the protocol; the names in domainNames are.
const (
	DomainTransaction Domain = iota
	DomainCredential
	DomainBatch
	DomainWriteLog
	DomainOutcomeLeaf
	DomainOutcomeBranch
	DomainRoundInput
	DomainRoundOutput
	DomainRoundHeader
	DomainDescriptor
	DomainWasm
	DomainRegistration
	DomainStatement
	DomainDealing
	DomainReveal
	DomainBeaconContext
	DomainBeaconOutput
	DomainElectionOperator
	DomainElectionNode
	DomainElectionResult
	DomainVerifiedClaim
	DomainGenesis
	DomainContribution
	DomainGovernance
	DomainBallot
	DomainConsensusNonce
	DomainTrieValue
	DomainTrieLeaf
	DomainTrieBranch
	DomainTrieRoot
	DomainHeldRun
	DomainVersionedVote
	DomainExtendedTransaction
	DomainRoundSecret
	DomainSalt
	DomainScopedQuery
	DomainScopedAnswer
	DomainAttestationLeaf
	DomainAttestationBranch
	DomainAttestation
	DomainAccountSecret
	DomainEventStream
	DomainRecovery
	DomainRecoveryReport
	DomainKeyRow
	DomainSplitWriteLog
	DomainApplicationWrites
	DomainEngineWrites
	DomainChangeChunk
	DomainChangeStream
	DomainChangeScope
	DomainRuntimeAccount
	DomainMessageID
	domainCount
)

var domainNames = [domainCount]string{
	DomainTransaction:      "transaction",
	DomainCredential:       "credential",
	DomainBatch:            "batch",
	DomainWriteLog:         "write-log",
	DomainOutcomeLeaf:      "outcome-leaf",
	DomainOutcomeBranch:    "outcome-branch",
	DomainRoundInput:       "round-input",
	DomainRoundOutput:      "round-output",
	DomainRoundHeader:      "round-header",
	DomainDescriptor:       "descriptor",
	DomainWasm:             "wasm",
	DomainRegistration:     "registration",
	DomainStatement:        "statement",
	DomainDealing:          "dealing",
	DomainReveal:           "reveal",
	DomainBeaconContext:    "beacon-context",
	DomainBeaconOutput:     "beacon-output",
	DomainElectionOperator: "election-operator",
	DomainElectionNode:     "election-node",
	DomainElectionResult:   "election-result",
	DomainVerifiedClaim:    "verified-claim",
	DomainGenesis:          "genesis",
	DomainContribution:     "contribution",
	DomainGovernance:       "governance",
	DomainConsensusNonce:   "consensus-nonce",
	DomainBallot:           "ballot",
	DomainTrieValue:        "trie-value",
	DomainTrieLeaf:         "trie-leaf",
	DomainTrieBranch:       "trie-branch",
	DomainTrieRoot:         "trie-root",
	DomainHeldRun:          "held-run",

	DomainVersionedVote:       "versioned-vote",
	DomainSplitWriteLog:       "split-write-log",
	DomainApplicationWrites:   "application-writes",
	DomainEngineWrites:        "engine-writes",
	DomainChangeChunk:         "change-chunk",
	DomainChangeStream:        "change-stream",
	DomainChangeScope:         "change-scope",
	DomainKeyRow:              "key-row",
	DomainExtendedTransaction: "extended-transaction",
	DomainRoundSecret:         "round-secret",
	DomainSalt:                "salt",
	DomainScopedQuery:         "scoped-query",
	DomainScopedAnswer:        "scoped-answer",
	DomainAttestationLeaf:     "attestation-leaf",
	DomainAttestationBranch:   "attestation-branch",
	DomainAttestation:         "attestation",
	DomainAccountSecret:       "account-secret",
	DomainEventStream:         "event-stream",
	DomainRecovery:            "recovery",
	DomainRecoveryReport:      "recovery-report",
	DomainRuntimeAccount:      "runtime-account",
	DomainMessageID:           "message-id",
}

// Chain binds hashes and signatures to one network. It is immutable.
type Chain struct {
	id   string
	tags [domainCount]Hash
}

// NewChain returns the Chain of the network with the given chain ID.
func NewChain(chainID string) *Chain {
	chain := &Chain{id: chainID}
	for domain, name := range domainNames {
		chain.tags[domain] = sha256.Sum256([]byte("maren/v1/" + name + "\x00" + chainID))
	}
	return chain
}

// ID returns the chain ID.
func (c *Chain) ID() string { return c.id }

// GetTag returns the prefix of every message that Hash hashes in domain.
func (c *Chain) GetTag(domain Domain) Hash { return c.tags[domain] }

// hashEach returns count hashes, each of the message and in the domain that getMessage returns for its index.
func (c *Chain) hashEach(count int, getMessage func(index int) (Domain, []byte)) []Hash {
	hashes := make([]Hash, count)
	hashlanes.HashEach(hashes, func(index int) hashlanes.Message {
		domain, message := getMessage(index)
		return hashlanes.Message{Tag: (*[HashSize]byte)(&c.tags[domain]), Second: message}
	})
	return hashes
}

// Hash hashes the concatenation of parts. The caller must keep that concatenation
// unambiguous: at most one part may vary in length without a length prefix.
func (c *Chain) Hash(domain Domain, parts ...[]byte) Hash {
	digest := sha256.New()
	digest.Write(c.tags[domain][:])
	for _, part := range parts {
		digest.Write(part)
	}
	var hash Hash
	digest.Sum(hash[:0])
	return hash
}
