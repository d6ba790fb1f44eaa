package protocol_test

import (
	"bytes"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/protocol"
)

func TestSmallOrderCheckAgreesWithTheCurve(t *testing.T) {
	keys := []protocol.PublicKey{protocol.GeneratePrivateKey().Public()}
	for _, point := range curve.EIGHT_TORSION {
		keys = append(keys, protocol.PublicKey(*curve.NewCompressedEdwardsY().SetEdwardsPoint(point)))
	}
	// These include every coordinate that is not reduced modulo p.
	for firstByte := range 256 {
		keys = append(keys, protocol.PublicKey(append([]byte{byte(firstByte)}, bytes.Repeat([]byte{0xff}, 31)...)))
	}
	refused := map[protocol.PublicKey]bool{}
	for _, key := range keys {
		for range 2 {
			key[31] ^= 0x80
			point, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&key))
			isSmall := err == nil && point.IsSmallOrder()
			require.Equal(t, isSmall, protocol.CheckPublicKey("key", key[:]) != nil, "key=%s", key)
			require.Equal(t, isSmall, protocol.VerifySignature(key[:], protocol.Hash{}, make([]byte, protocol.SignatureSize)))
			if isSmall {
				refused[key] = true
			}
		}
	}
	require.Len(t, refused, 14, "ZIP-215 lists 14 encodings")
}
