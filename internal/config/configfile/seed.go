package configfile

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"

	"github.com/maren-ledger/maren/protocol"
)

const seedFormatVersion = 1

// Seed is the secret from which a key is derived.
type Seed = [protocol.SeedSize]byte

type seedDocument struct {
	Header
	Seed string `toml:"seed" comment:"Secret: 32 bytes in hexadecimal."`
}

// GenerateSeed returns a random seed.
func GenerateSeed() Seed {
	var seed Seed
	rand.Read(seed[:])
	return seed
}

// ReadSeed reads a key file.
func ReadSeed(path string) (Seed, error) {
	var document seedDocument
	if err := ReadTOML(path, seedFormatVersion, &document); err != nil {
		return Seed{}, err
	}
	seed, err := hex.DecodeString(document.Seed)
	if err != nil || len(seed) != protocol.SeedSize {
		// The value is omitted so that it cannot reach a log.
		return Seed{}, fmt.Errorf("%s: setting \"seed\" is not %d hexadecimal digits", path, 2*protocol.SeedSize)
	}
	return Seed(seed), nil
}

// WriteSeed writes a key file that only its owner can read.
func WriteSeed(path string, seed Seed) error {
	return WriteTOML(path, seedDocument{Header{seedFormatVersion}, hex.EncodeToString(seed[:])}, SecretMode)
}
