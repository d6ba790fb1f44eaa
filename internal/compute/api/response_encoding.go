package api

import (
	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/internal/wire"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// cachedProofCount covers the rounds of a few blocks in a node's busy runtimes.
const cachedProofCount = 32

// responsesField is the number of Responses.responses.
const responsesField = 1

// proofEncodings maps the latest round proofs, which are immutable, to their encoded field of a Response. A proof is
// most of a receipt, and an occasional client needs a new one with each.
type proofEncodings = lru.Cache[*pb.RoundProof, []byte]

// responsesEncoder builds one Responses message, which shares the memory of its proofs with other sessions.
type responsesEncoder struct {
	proofs       *proofEncodings
	resetsProofs bool
	elements     []responseElement
	// sizeBytes includes proofBytes.
	sizeBytes, proofBytes int
}

type responseElement struct {
	// response lacks the proof, and sizeBytes includes it.
	response  *pb.Response
	proof     []byte
	sizeBytes int
}

// addResponse removes the proof from response.
func (e *responsesEncoder) addResponse(response *pb.Response) {
	element := responseElement{response: response}
	if proof := response.RoundProof; proof != nil {
		var found bool
		if element.proof, found = e.proofs.Get(proof); !found {
			element.proof = protocol.Marshal(&pb.Response{RoundProof: proof})
			e.proofs.Add(proof, element.proof)
		}
		response.RoundProof = nil
	}
	element.sizeBytes = proto.Size(response) + len(element.proof)
	e.elements = append(e.elements, element)
	e.sizeBytes += wire.MeasureElement(element.sizeBytes)
	e.proofBytes += len(element.proof)
}

// encodeMessage allocates no more than the size for which the connection is charged.
func (e *responsesEncoder) encodeMessage() (message transport.EncodedMessage, err error) {
	encoded := make(wire.Writer, 0, e.sizeBytes-e.proofBytes)
	for _, element := range e.elements {
		encoded.BeginElement(responsesField, element.sizeBytes)
		if encoded, err = (proto.MarshalOptions{UseCachedSize: true}).MarshalAppend(encoded, element.response); err != nil {
			return nil, err
		}
		if element.proof != nil {
			message, encoded = append(message, encoded, element.proof), encoded[len(encoded):]
		}
	}
	return append(message, encoded, protocol.Marshal(&pb.Responses{ResetsProofs: e.resetsProofs})), nil
}
