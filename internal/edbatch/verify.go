package edbatch

import (
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"
)

const (
	// minEquationEntries is the number of signatures from which one equation costs less than separate checks.
	minEquationEntries = 2
	// maxTableEntries is the number of signatures up to which tables cost less than one equation.
	maxTableEntries = 128
)

var (
	// ZIP-215 makes single and batch verification accept exactly the same signatures.
	zip215          = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}
	libraryVerifier = cache.NewVerifier(cache.NewLRUCache(expandedKeyCount))
)

// Entry is a signature and what it claims. Its fields may have any length.
type Entry struct {
	PublicKey, Message, Signature []byte
}

func (e Entry) isWellFormed() bool {
	return len(e.PublicKey) == pointSize && len(e.Signature) == signatureSize && scalar.ScMinimalVartime(e.Signature[pointSize:])
}

// VerifyEach returns the verdict of each entry.
func VerifyEach(entries []Entry) (verdicts []bool) {
	verdicts = make([]bool, len(entries))
	remaining := entries
	if len(entries) <= maxTableEntries {
		confirmByTables(entries, verdicts)
		remaining = nil
		for index, isConfirmed := range verdicts {
			if !isConfirmed {
				remaining = append(remaining, entries[index])
			}
		}
	}
	areAllValid := len(remaining) >= minEquationEntries && verifyAll(remaining)
	for index, entry := range entries {
		verdicts[index] = verdicts[index] || areAllValid ||
			libraryVerifier.VerifyWithOptions(entry.PublicKey, entry.Message, entry.Signature, zip215)
	}
	return verdicts
}
