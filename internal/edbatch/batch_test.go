package edbatch

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"
)

func signEntries(entryCount, keyCount int) []Entry {
	entries := make([]Entry, entryCount)
	for index := range entries {
		key := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", index%keyCount))
		message := fmt.Appendf(nil, "%32d", index)
		entries[index] = Entry{PublicKey: key[ed25519.SeedSize:], Message: message, Signature: ed25519.Sign(key, message)}
	}
	return entries
}

// compareVerdicts requires that all implementations agree with the separate checks of curve25519-voi.
func compareVerdicts(t *testing.T, entries []Entry) (areValid bool) {
	expectedVerdicts := make([]bool, len(entries))
	for index, entry := range entries {
		expectedVerdicts[index] = len(entry.PublicKey) == pointSize &&
			ed25519.VerifyWithOptions(entry.PublicKey, entry.Message, entry.Signature, zip215)
	}
	require.Equal(t, expectedVerdicts, VerifyEach(entries))
	cacheKeyTables(entries)
	require.Equal(t, expectedVerdicts, VerifyEach(entries))
	requireSoundConfirmations(t, entries, expectedVerdicts)
	expected := !slices.Contains(expectedVerdicts, false)
	require.Equal(t, expected, verifyAll(entries))
	built := newEquation()
	isWellFormed := built.setEntries(entries)
	require.Equal(t, expected, isWellFormed && built.evaluatePortably())
	return expected
}

func TestOneChangedBitFailsABatchOfAnySize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, entryCount := range []int{0, 1, 2, 6, 7, 8, 9, 15, 16, 17, 67, 300} {
		for _, keyCount := range []int{1, 7, 1000} {
			entries := signEntries(entryCount, keyCount)
			require.True(t, compareVerdicts(t, entries))
			for _, entry := range entries[max(0, entryCount-9):] {
				for _, field := range [][]byte{entry.PublicKey, entry.Message, entry.Signature[:32], entry.Signature[32:]} {
					bit := random.IntN(8 * len(field))
					field[bit/8] ^= 1 << (bit % 8)
					require.False(t, compareVerdicts(t, entries[max(0, entryCount-20):]))
					require.False(t, verifyAll(entries))
					field[bit/8] ^= 1 << (bit % 8)
				}
			}
		}
	}
}

func TestErrorsOfOneKeyDoNotCancel(t *testing.T) {
	entries := signEntries(2, 1)
	for index, offset := range []*scalar.Scalar{scalar.One(), scalar.New().Neg(scalar.One())} {
		response := decodeScalar(entries[index].Signature[pointSize:])
		require.NoError(t, response.Add(&response, offset).ToBytes(entries[index].Signature[pointSize:]))
	}
	require.False(t, compareVerdicts(t, entries))
}

func TestMalformedEntryFailsTheBatch(t *testing.T) {
	var order [scalar.ScalarSize]byte
	require.NoError(t, scalar.BASEPOINT_ORDER.ToBytes(order[:]))
	for name, change := range map[string]func(*Entry){
		"no key":          func(entry *Entry) { entry.PublicKey = nil },
		"long key":        func(entry *Entry) { entry.PublicKey = append(entry.PublicKey, 0) },
		"short signature": func(entry *Entry) { entry.Signature = entry.Signature[1:] },
		"long signature":  func(entry *Entry) { entry.Signature = append(entry.Signature, 0) },
		"unreduced s": func(entry *Entry) {
			carry := 0
			for index, addend := range order {
				carry += int(entry.Signature[pointSize+index]) + int(addend)
				entry.Signature[pointSize+index] = byte(carry)
				carry >>= 8
			}
		},
	} {
		entries := signEntries(3, 3)
		change(&entries[1])
		require.False(t, compareVerdicts(t, entries), name)
	}
}

func encodePoint(point *curve.EdwardsPoint) []byte {
	return curve.NewCompressedEdwardsY().SetEdwardsPoint(point)[:]
}

// listUnusualEncodings returns the points of small order and each y from p on, with both sign bits.
func listUnusualEncodings() (encodings [][]byte) {
	for _, point := range curve.EIGHT_TORSION {
		encodings = append(encodings, encodePoint(point))
	}
	for excess := range byte(19) {
		encodings = append(encodings, slices.Concat([]byte{0xed + excess}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f}))
	}
	for _, encoding := range encodings {
		encodings = append(encodings, append(slices.Clone(encoding[:31]), encoding[31]^0x80))
	}
	slices.SortFunc(encodings, bytes.Compare)
	return slices.CompactFunc(encodings, bytes.Equal)
}

func TestUnusualEncodingsFollowZIP215(t *testing.T) {
	ordinary := signEntries(1, 1)[0]
	validCount := 0
	for _, key := range listUnusualEncodings() {
		for _, nonce := range listUnusualEncodings() {
			unusual := Entry{PublicKey: key, Message: []byte("Zcash"), Signature: slices.Concat(nonce, make([]byte, 32))}
			if compareVerdicts(t, []Entry{ordinary, unusual}) {
				validCount++
			}
		}
	}
	require.Equal(t, 14*14, validCount, "ZIP-215 lists 14 encodings of small order")
}

func TestPointsOfMixedOrderAreAccepted(t *testing.T) {
	secret := scalar.NewFromUint64(12345)
	nonce := scalar.NewFromUint64(67890)
	encodeMultiple := func(factor *scalar.Scalar, torsion *curve.EdwardsPoint) []byte {
		point := curve.NewEdwardsPoint().Mul(curve.ED25519_BASEPOINT_POINT, factor)
		return encodePoint(point.Add(point, torsion))
	}
	var entries []Entry
	for _, keyTorsion := range curve.EIGHT_TORSION {
		for _, nonceTorsion := range curve.EIGHT_TORSION {
			entry := Entry{PublicKey: encodeMultiple(secret, keyTorsion), Signature: make([]byte, signatureSize)}
			copy(entry.Signature, encodeMultiple(nonce, nonceTorsion))
			challenge := hashChallenge(entry)
			response, err := scalar.NewFromBytesModOrderWide(challenge[:])
			require.NoError(t, err)
			response.Mul(response, secret)
			require.NoError(t, response.Add(response, nonce).ToBytes(entry.Signature[pointSize:]))
			entries = append(entries, entry)
		}
	}
	require.True(t, compareVerdicts(t, entries))
}

func TestSumOfTheLargestProductsIsReducedExactly(t *testing.T) {
	ones := bytes.Repeat([]byte{0xff}, scalar.ScalarWideSize)
	product, err := scalar.NewFromBytesModOrderWide(ones)
	require.NoError(t, err)
	product.Mul(product, new(decodeScalar(ones[:weightSize])))
	var sum productSum
	expected := scalar.New()
	for range 1000 {
		sum.addProduct((*[weightSize]byte)(ones), ones)
		require.Equal(t, *expected.Add(expected, product), sum.reduceSum())
	}
}

func FuzzVerifyAll(f *testing.F) {
	entries := signEntries(2, 2)
	f.Add(entries[1].PublicKey, entries[1].Message, entries[1].Signature)
	f.Add(make([]byte, pointSize), []byte{}, make([]byte, signatureSize))
	f.Fuzz(func(t *testing.T, key, message, signature []byte) {
		compareVerdicts(t, []Entry{entries[0], {PublicKey: key, Message: message, Signature: signature}})
	})
}

func BenchmarkVerifyAll(b *testing.B) {
	for _, shape := range [][2]int{{1, 1}, {2, 2}, {9, 9}, {32, 16}, {67, 67}, {256, 40}, {1024, 40}, {1024, 1024}} {
		entries := signEntries(shape[0], shape[1])
		keys := make([]*ed25519.ExpandedPublicKey, len(entries))
		for index, entry := range entries {
			keys[index], _ = ed25519.NewExpandedPublicKey(entry.PublicKey)
		}
		measure := func(name string, verify func() bool) {
			b.Run(fmt.Sprintf("signatures=%d/keys=%d/%s", shape[0], shape[1], name), func(b *testing.B) {
				for b.Loop() {
					require.True(b, verify())
				}
			})
		}
		cacheKeyTables(entries[:min(len(entries), maxTableEntries)])
		measure("default", func() bool { return !slices.Contains(VerifyEach(entries), false) })
		measure("equation", func() bool { return verifyAll(entries) })
		measure("portable", func() bool {
			built := newEquation()
			built.setEntries(entries)
			return built.evaluatePortably()
		})
		measure("library", func() bool {
			var verifier ed25519.BatchVerifier
			for index, entry := range entries {
				verifier.AddExpandedWithOptions(keys[index], entry.Message, entry.Signature, zip215)
			}
			return verifier.VerifyBatchOnly(nil)
		})
	}
}
