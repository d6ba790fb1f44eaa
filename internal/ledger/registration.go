package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/maren-ledger/maren/internal/ledger/pvss"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// registration is the transaction that adds a compute node or updates any node.
type registration struct {
	signed *pb.SignedRegistration
	body   *pb.NodeRegistration
	hash   protocol.Hash
}

func (d decoder) decodeRegistration(signed *pb.SignedRegistration) (*registration, error) {
	body := &pb.NodeRegistration{}
	if err := d.decodeCanonical(signed.GetBody(), body); err != nil {
		return nil, err
	}
	err := cmp.Or(
		ValidateNodeSettings(body),
		protocol.CheckLength("node_key", body.NodeKey, protocol.PublicKeySize),
		protocol.CheckLength("operator_signature", signed.GetOperatorSignature(), protocol.SignatureSize),
		protocol.CheckLength("node_signature", signed.GetNodeSignature(), protocol.SignatureSize),
		validateRoleFields(signed, body),
	)
	return &registration{signed: signed, body: body, hash: d.chain.Hash(protocol.DomainRegistration, signed.GetBody())}, err
}

// ValidateNodeSettings checks the names and addresses in a registration.
func ValidateNodeSettings(node *pb.NodeRegistration) error {
	err := cmp.Or(protocol.ValidateName("name", node.Name), protocol.ValidateName("operator", node.Operator), validateAddress("address", node.Address))
	if node.Validator == nil {
		return cmp.Or(err, validateNames("runtimes", node.Runtimes, protocol.MaxRuntimesPerNode))
	}
	// A host receives a runtime's data, which no validator may see.
	return cmp.Or(err, validateNames("runtimes of a validator", node.Runtimes, 0), validateAddress("consensus_address", node.Validator.ConsensusAddress))
}

// validateRoleFields checks the keys and proofs in which compute nodes and validators differ.
func validateRoleFields(signed *pb.SignedRegistration, body *pb.NodeRegistration) error {
	if body.Validator == nil {
		return cmp.Or(
			protocol.CheckLength("consensus_signature", signed.GetConsensusSignature(), 0),
			protocol.CheckLength("beacon_key_proof", signed.GetBeaconKeyProof(), 0),
		)
	}
	if bytes.Equal(body.NodeKey, body.Validator.ConsensusKey) {
		return fmt.Errorf("consensus_key=%.32x equals node_key", body.NodeKey)
	}
	return cmp.Or(
		protocol.CheckLength("consensus_key", body.Validator.ConsensusKey, protocol.PublicKeySize),
		protocol.CheckLength("beacon_key", body.Validator.BeaconKey, pvss.PublicKeySize),
		protocol.CheckLength("consensus_signature", signed.GetConsensusSignature(), protocol.SignatureSize),
	)
}

func (r *registration) getPoolKey() poolKey {
	return poolKey{group: poolGroup{kind: kindRegistration, name: r.body.Operator}, variant: r.body.Name}
}

func (r *registration) findOperator(*transition) string { return r.body.Operator }

func (r *registration) check(t *transition) (verificationTask, error) {
	current, next := t.readNode(r.body.Name).Registration, t.readNextNode(r.body.Name).Registration
	switch {
	case (r.body.Validator == nil) != (current.GetValidator() == nil):
		return verificationTask{}, fmt.Errorf("node=%q: only governance adds or removes a validator", r.body.Name)
	case current == nil:
	case r.body.Operator != current.Operator:
		return verificationTask{}, fmt.Errorf("node=%q belongs to operator=%q", r.body.Name, current.Operator)
	case next == nil:
		return verificationTask{}, fmt.Errorf("node=%q is removed from the next epoch on", r.body.Name)
	default:
		if err := t.checkSequence(next.Sequence, r.body.Sequence); err != nil {
			return verificationTask{}, fmt.Errorf("node=%q: %w", r.body.Name, err)
		}
	}
	return r.checkReferences(t)
}

// checkReferences checks the rules that also hold in the genesis and in a proposal.
func (r *registration) checkReferences(t *transition) (verificationTask, error) {
	operator := t.readOperator(r.body.Operator)
	if operator == nil {
		return verificationTask{}, fmt.Errorf("operator=%q is not registered", r.body.Operator)
	}
	current, next := t.readNode(r.body.Name).Registration, t.readNextNode(r.body.Name).Registration
	if current == nil && t.readUsage(r.body.Operator).NodeCount >= protocol.MaxNodesPerOperator {
		return verificationTask{}, fmt.Errorf("operator=%q has reached max_nodes_per_operator=%d", r.body.Operator, protocol.MaxNodesPerOperator)
	}
	if err := t.checkSigningKey("node_key", r.body.NodeKey); err != nil {
		return verificationTask{}, err
	}
	if validator := r.body.Validator; validator != nil {
		if err := t.checkSigningKey("consensus_key", validator.ConsensusKey); err != nil {
			return verificationTask{}, err
		}
	}
	ownKeys := slices.Concat(listPublicKeys(current), listPublicKeys(next))
	for _, key := range listPublicKeys(r.body) {
		isOwn := slices.ContainsFunc(ownKeys, func(own []byte) bool { return bytes.Equal(own, key) })
		if err := t.checkKeyUnused(key); err != nil && !isOwn {
			return verificationTask{}, err
		}
	}
	// A retired runtime may stay in the list, so that its retirement invalidates no signed update.
	added := listAddedRuntimes(current, r.body)
	return r.buildVerificationTask(operator.PublicKey), t.checkNamesRegistered("runtimes", protocol.TableRuntimes, added...)
}

func (r *registration) buildVerificationTask(operatorKey []byte) verificationTask {
	required := verificationTask{
		hash:       r.hash,
		keys:       [][]byte{operatorKey, r.body.NodeKey},
		signatures: slices.Concat(r.signed.OperatorSignature, r.signed.NodeSignature, r.signed.ConsensusSignature),
	}
	if validator := r.body.Validator; validator != nil {
		required.keys = append(required.keys, validator.ConsensusKey)
		required.proofInputs = [][]byte{r.signed.BeaconKeyProof}
		required.verifyProof = func() error {
			if err := pvss.VerifyPossession(r.hash, validator.BeaconKey, r.signed.BeaconKeyProof); err != nil {
				return fmt.Errorf("possession of beacon_key=%x: %w", validator.BeaconKey, err)
			}
			return nil
		}
	}
	return required
}

func (r *registration) include(t *transition) error {
	if err := t.checkNoSuspensionEvaded(r.body); err != nil {
		return err
	}
	isNew := t.readNode(r.body.Name).Registration == nil
	err := t.changeRegistry(func(t *transition) error {
		current := t.readNode(r.body.Name)
		// A validator's new address need not wait for the next epoch.
		if r.body.Validator != nil && hasSameKeys(current.Registration, r.body) {
			t.installNode(r.body.Name, &pb.Node{Registration: r.body, Suspended: current.Suspended})
		}
		t.updateNode(r.body.Name, &pb.Node{Registration: r.body, Suspended: t.readNextNode(r.body.Name).Suspended})
		return t.countChange(r.body.Operator)
	})
	if err == nil && isNew {
		t.recordNameUse(r.body.Name, r.body.Operator)
	}
	return t.deferChange(err)
}
