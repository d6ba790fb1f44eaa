package bulk

import (
	"encoding/binary"
	"encoding/hex"
	"slices"

	"github.com/maren-ledger/maren/protocol"
)

// maxSamples keeps a fingerprint's text form within the 255 bytes of a file name.
const maxSamples = 12

// digest identifies a multiset of calls, as the sum of their keyed hashes.
type digest [2]uint64

// fingerprint summarizes the calls of a file, whatever their order and spelling.
type fingerprint struct {
	digest digest
	// samples are the smallest distinct results of computeSample, ascending, and so a random choice of the calls.
	samples []uint64
}

func computeSample(callHash protocol.Hash) uint64 { return binary.BigEndian.Uint64(callHash[16:]) }

func (f *fingerprint) addCall(callHash protocol.Hash) {
	f.digest[0] += binary.BigEndian.Uint64(callHash[0:])
	f.digest[1] += binary.BigEndian.Uint64(callHash[8:])
	sample := computeSample(callHash)
	if index, found := slices.BinarySearch(f.samples, sample); !found && index < maxSamples {
		f.samples = slices.Insert(f.samples, index, sample)
		f.samples = f.samples[:min(len(f.samples), maxSamples)]
	}
}

func (f *fingerprint) String() string {
	var encoded []byte
	for _, word := range slices.Concat(f.digest[:], f.samples) {
		encoded = binary.BigEndian.AppendUint64(encoded, word)
	}
	return hex.EncodeToString(encoded)
}

func parseFingerprint(text string) (parsed fingerprint, isValid bool) {
	encoded, err := hex.DecodeString(text)
	words := make([]uint64, len(encoded)/8)
	if err != nil || len(words) <= len(digest{}) {
		return parsed, false
	}
	for index := range words {
		words[index] = binary.BigEndian.Uint64(encoded[8*index:])
	}
	parsed = fingerprint{digest: digest(words), samples: words[len(digest{}):]}
	return parsed, parsed.String() == text
}

// overlapFinder finds the earlier files whose calls a file repeats.
type overlapFinder struct {
	earlier []fingerprint
	// isRepeated has a key for each sample of the earlier files.
	isRepeated map[uint64]bool
}

func newOverlapFinder(earlier []fingerprint) *overlapFinder {
	o := &overlapFinder{earlier: earlier, isRepeated: map[uint64]bool{}}
	for _, file := range earlier {
		for _, sample := range file.samples {
			o.isRepeated[sample] = false
		}
	}
	return o
}

func (o *overlapFinder) addCall(callHash protocol.Hash) {
	sample := computeSample(callHash)
	if _, found := o.isRepeated[sample]; found {
		o.isRepeated[sample] = true
	}
}

// repeatsFile reports whether at least half of an earlier file's samples are among the added calls.
func (o *overlapFinder) repeatsFile(file fingerprint) bool {
	repeatedCount := 0
	for _, sample := range file.samples {
		if o.isRepeated[sample] {
			repeatedCount++
		}
	}
	return 2*repeatedCount >= len(file.samples)
}
