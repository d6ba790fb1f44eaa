package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// transaction is a decoded, well-formed ledger transaction. It is immutable. Its two rule
// methods are all that the pool, the selection and the application of a block know of validity.
type transaction interface {
	// check returns an error unless the transaction can become part of this or a following
	// block, given that the returned task holds. It writes nothing.
	check(t *transition) (verificationTask, error)
	// include appends a transaction that passed check to the block. If it is not valid at this
	// position, include returns an error and writes nothing.
	include(t *transition) error
	getPoolKey() poolKey
}

type transactionKind string

const (
	kindCommitment   transactionKind = "commitment"
	kindEvidence     transactionKind = "evidence"
	kindStatement    transactionKind = "statement"
	kindDealing      transactionKind = "dealing"
	kindReveal       transactionKind = "reveal"
	kindRegistration transactionKind = "registration"
	kindBallot       transactionKind = "ballot"
)

// isOperatorChange reports whether operators sign this kind. Its costlier rules are in include, so
// that they run only after the signature is verified and not after every block.
func (k transactionKind) isOperatorChange() bool { return k == kindRegistration || k == kindBallot }

// decodeTransaction checks every rule that needs no state.
func decodeTransaction(chain *protocol.Chain, encoded []byte) (transaction, error) {
	if err := protocol.CheckSize("ledger transaction", len(encoded), protocol.MaxLedgerTransactionBytes); err != nil {
		return nil, err
	}
	message := &pb.LedgerTransaction{}
	if err := decodeCanonical(encoded, message); err != nil {
		return nil, err
	}
	switch kind := message.Kind.(type) {
	case *pb.LedgerTransaction_Commitment:
		return decodeCommitment(chain, kind.Commitment, encoded)
	case *pb.LedgerTransaction_Evidence:
		return decodeEvidence(chain, kind.Evidence)
	case *pb.LedgerTransaction_Statement:
		return decodeStatement(chain, kind.Statement)
	case *pb.LedgerTransaction_Dealing:
		return decodeDealing(chain, kind.Dealing)
	case *pb.LedgerTransaction_Reveal:
		return decodeReveal(chain, kind.Reveal)
	case *pb.LedgerTransaction_Registration:
		return decodeRegistration(chain, kind.Registration)
	case *pb.LedgerTransaction_Ballot:
		return decodeBallot(chain, kind.Ballot)
	default:
		return nil, errors.New("ledger transaction has no kind")
	}
}

// decodeCanonical accepts only the bytes that protocol.Marshal produces for a message without
// unknown fields. No two decoders can then disagree about a transaction, and nobody can pad one.
func decodeCanonical(encoded []byte, into proto.Message) error {
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, into); err != nil {
		return fmt.Errorf("decode %s: %w", proto.MessageName(into), err)
	}
	if !bytes.Equal(protocol.Marshal(into), encoded) {
		return fmt.Errorf("decode %s: encoding is not canonical or has unknown fields", proto.MessageName(into))
	}
	return nil
}

// signedHash is the signature of a Signed message and the hash of its body.
type signedHash struct {
	hash      protocol.Hash
	signature []byte
}

func decodeSigned(chain *protocol.Chain, domain protocol.Domain, signed *pb.Signed, body proto.Message) (signedHash, error) {
	err := cmp.Or(protocol.CheckLength("signature", signed.GetSignature(), protocol.SignatureSize), decodeCanonical(signed.GetBody(), body))
	return signedHash{hash: chain.Hash(domain, signed.GetBody()), signature: signed.GetSignature()}, err
}

func (s signedHash) buildSignatureTask(key []byte) verificationTask {
	return verificationTask{hash: s.hash, keys: [][]byte{key}, signatures: s.signature}
}
