package ledger

import (
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/pvss"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// NodeKeys holds a node's secret keys. Consensus and Beacon are set on validators only.
type NodeKeys struct {
	Node, Consensus *protocol.PrivateKey
	Beacon          *pvss.SecretKey
}

// SignRegistration signs a copy of registration in which the public keys are those of keys.
func SignRegistration(chain *protocol.Chain, registration *pb.NodeRegistration, operator *protocol.PrivateKey, keys NodeKeys) *pb.SignedRegistration {
	body := proto.CloneOf(registration)
	body.NodeKey = keys.Node.PublicBytes()
	if keys.Consensus != nil {
		body.Validator = &pb.ValidatorKeys{
			ConsensusKey:     keys.Consensus.PublicBytes(),
			BeaconKey:        keys.Beacon.PublicBytes(),
			ConsensusAddress: registration.GetValidator().GetConsensusAddress(),
		}
	}
	encoded := protocol.Marshal(body)
	hash := chain.Hash(protocol.DomainRegistration, encoded)
	signed := &pb.SignedRegistration{Body: encoded, OperatorSignature: operator.Sign(hash), NodeSignature: keys.Node.Sign(hash)}
	if keys.Consensus != nil {
		signed.ConsensusSignature, signed.BeaconKeyProof = keys.Consensus.Sign(hash), keys.Beacon.ProvePossession(hash)
	}
	return signed
}
