package pvss

import (
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/maren-ledger/maren/protocol"
)

// minParticipants is the least n above its threshold, which the degree check needs.
const minParticipants = 2

// ComputeThreshold returns t = f+1, where f = ⌊(n−1)/3⌋ participants may be faulty. Three participants
// are a set of four that lacks one, so one of them may still be faulty.
func ComputeThreshold(participantCount int) int {
	if participantCount == 3 {
		return 2
	}
	return (participantCount-1)/3 + 1
}

// Instance is one run of the protocol. A participant is identified by its key's index.
type Instance struct {
	// context covers the caller's context and every public key, in order.
	context protocol.Hash
	// commitmentBase is H, whose logarithm to the base point G is unknown.
	commitmentBase *point
	publicKeys     []*point
	// dualWeights holds the barycentric weight of each participant's coordinate.
	dualWeights []*scalar.Scalar
}

// NewInstance returns the run that context identifies. No dealing or reveal is valid in an
// Instance with another context or other keys.
func NewInstance(context protocol.Hash, publicKeys [][]byte) (*Instance, error) {
	if len(publicKeys) < minParticipants {
		return nil, fmt.Errorf("participant_count=%d, expected at least %d", len(publicKeys), minParticipants)
	}
	stream := newHashStream("instance", context, publicKeys...)
	instance := &Instance{context: protocol.Hash(stream.readBytes(protocol.HashSize)), commitmentBase: stream.readPoint()}
	var coordinates []*scalar.Scalar
	for participant, encoded := range publicKeys {
		public, err := decodePublicKey(encoded)
		if err != nil {
			return nil, fmt.Errorf("participant=%d: %w", participant, err)
		}
		instance.publicKeys = append(instance.publicKeys, public)
		coordinates = append(coordinates, getCoordinate(participant))
	}
	instance.dualWeights = computeBarycentricWeights(coordinates)
	return instance, nil
}

// Threshold returns the number of reveals that determine the secret.
func (in *Instance) Threshold() int { return ComputeThreshold(len(in.publicKeys)) }

func (in *Instance) checkParticipant(participant int) error {
	if participant < 0 || participant >= len(in.publicKeys) {
		return fmt.Errorf("participant=%d is outside [0, %d)", participant, len(in.publicKeys))
	}
	return nil
}
