package ledger

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledger/pvss"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// NodeKeys holds a node's secret keys. Consensus and Beacon are set on validators only.
type NodeKeys struct {
	Node, Consensus *protocol.PrivateKey
	Beacon          *pvss.SecretKey
}

// MatchRegistration reports whether registration, which may be nil, has exactly these keys.
func (k NodeKeys) MatchRegistration(registration *pb.NodeRegistration) bool {
	return hasSameKeys(registration, k.insertPublicKeys(&pb.NodeRegistration{}))
}

// CountKeys returns how many of the public keys in registration belong to one of keySets, and how many to none.
func CountKeys(registration *pb.NodeRegistration, keySets ...NodeKeys) (ownCount, foreignCount int) {
	var ownKeys [][]byte
	for _, keys := range keySets {
		ownKeys = append(ownKeys, listPublicKeys(keys.insertPublicKeys(&pb.NodeRegistration{}))...)
	}
	for _, key := range listPublicKeys(registration) {
		if slices.ContainsFunc(ownKeys, func(own []byte) bool { return bytes.Equal(own, key) }) {
			ownCount++
		} else {
			foreignCount++
		}
	}
	return ownCount, foreignCount
}

// insertPublicKeys returns a copy of registration with these keys.
func (k NodeKeys) insertPublicKeys(registration *pb.NodeRegistration) *pb.NodeRegistration {
	body := proto.CloneOf(registration)
	body.NodeKey = k.Node.PublicBytes()
	if k.Consensus != nil {
		body.Validator = &pb.ValidatorKeys{
			ConsensusKey:     k.Consensus.PublicBytes(),
			BeaconKey:        k.Beacon.PublicBytes(),
			ConsensusAddress: registration.GetValidator().GetConsensusAddress(),
		}
	}
	return body
}

// RequestRegistration proves possession of keys for a copy of registration that holds them. The
// result lacks the operator's signature, so a node's machine never needs the operator key.
func RequestRegistration(chain *protocol.Chain, registration *pb.NodeRegistration, keys NodeKeys) *pb.SignedRegistration {
	encoded := protocol.Marshal(keys.insertPublicKeys(registration))
	hash := chain.Hash(protocol.DomainRegistration, encoded)
	request := &pb.SignedRegistration{Body: encoded, NodeSignature: keys.Node.Sign(hash)}
	if keys.Consensus != nil {
		request.ConsensusSignature, request.BeaconKeyProof = keys.Consensus.Sign(hash), keys.Beacon.ProvePossession(hash)
	}
	return request
}

// ApproveRegistration returns a copy of request with the operator's signature.
func ApproveRegistration(chain *protocol.Chain, request *pb.SignedRegistration, operator *protocol.PrivateKey) *pb.SignedRegistration {
	signed := proto.CloneOf(request)
	signed.OperatorSignature = operator.Sign(chain.Hash(protocol.DomainRegistration, request.Body))
	return signed
}

// SignRegistration is RequestRegistration followed by ApproveRegistration.
func SignRegistration(chain *protocol.Chain, registration *pb.NodeRegistration, operator *protocol.PrivateKey, keys NodeKeys) *pb.SignedRegistration {
	return ApproveRegistration(chain, RequestRegistration(chain, registration, keys), operator)
}

// hasSameKeys compares the keys of two registrations, either of which may be nil.
func hasSameKeys(left, right *pb.NodeRegistration) bool {
	return slices.EqualFunc(listPublicKeys(left), listPublicKeys(right), bytes.Equal)
}

func listPublicKeys(node *pb.NodeRegistration) [][]byte {
	switch {
	case node == nil:
		return nil
	case node.Validator == nil:
		return [][]byte{node.NodeKey}
	default:
		return [][]byte{node.NodeKey, node.Validator.ConsensusKey, node.Validator.BeaconKey}
	}
}
