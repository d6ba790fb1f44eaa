package protocol

import (
	"slices"
	"strings"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// smallOrderCoordinates holds every encoding of the y coordinate of a point whose order divides 8.
// With p = 2^255-19 they are 0, 1, p-1, p, p+1, and the two of the points of order 8.
var smallOrderCoordinates = []string{
	strings.Repeat("\x00", PublicKeySize),
	"\x01" + strings.Repeat("\x00", PublicKeySize-1),
	"\xec" + strings.Repeat("\xff", PublicKeySize-2) + "\x7f",
	"\xed" + strings.Repeat("\xff", PublicKeySize-2) + "\x7f",
	"\xee" + strings.Repeat("\xff", PublicKeySize-2) + "\x7f",
	"\x26\xe8\x95\x8f\xc2\xb2\x27\xb0\x45\xc3\xf4\x89\xf2\xef\x98\xf0\xd5\xdf\xac\x05\xd3\xc6\x33\x39\xb1\x38\x02\x88\x6d\x53\xfc\x05",
	"\xc7\x17\x6a\x70\x3d\x4d\xd8\x4f\xba\x3c\x0b\x76\x0d\x10\x67\x0f\x2a\x20\x53\xfa\x2c\x39\xcc\xc6\x4e\xc7\xfd\x77\x92\xac\x03\x7a",
}

// HasSmallOrder reports whether anyone can sign for key: ZIP-215 accepts one fixed signature of such a
// key on every message. The zero PublicKey is one. No key that derives from a seed is.
func HasSmallOrder(key PublicKey) bool {
	const signBit = 0x80
	key[PublicKeySize-1] &^= signBit
	return slices.Contains(smallOrderCoordinates, string(key[:]))
}

// CheckPublicKey returns a *RefusalError that names parameter if key has the wrong length or small order.
func CheckPublicKey(parameter string, key []byte) error {
	if err := CheckLength(parameter, key, PublicKeySize); err != nil {
		return err
	}
	if HasSmallOrder(PublicKey(key)) {
		return Refusef(pb.RefusalCode_REFUSAL_CODE_MALFORMED, "%s=%x is a key of small order, for which anyone can sign", parameter, key)
	}
	return nil
}
