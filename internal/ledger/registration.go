package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/maren-ledger/maren/internal/pvss"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// registration is the transaction that adds a compute node or updates any node.
type registration struct {
	signed *pb.SignedRegistration
	body   *pb.NodeRegistration
	hash   protocol.Hash
}

func decodeRegistration(chain *protocol.Chain, signed *pb.SignedRegistration) (*registration, error) {
	body := &pb.NodeRegistration{}
	if err := decodeCanonical(signed.GetBody(), body); err != nil {
		return nil, err
	}
	err := cmp.Or(
		protocol.ValidateName("name", body.Name),
		protocol.ValidateName("operator", body.Operator),
		validateAddress("address", body.Address),
		protocol.CheckLength("node_key", body.NodeKey, protocol.PublicKeySize),
		protocol.CheckLength("operator_signature", signed.GetOperatorSignature(), protocol.SignatureSize),
		protocol.CheckLength("node_signature", signed.GetNodeSignature(), protocol.SignatureSize),
		validateRoleFields(signed, body),
	)
	return &registration{signed: signed, body: body, hash: chain.Hash(protocol.DomainRegistration, signed.GetBody())}, err
}

// validateRoleFields checks the fields in which compute nodes and validators differ.
func validateRoleFields(signed *pb.SignedRegistration, body *pb.NodeRegistration) error {
	if body.Validator == nil {
		return cmp.Or(
			validateNames("runtimes", body.Runtimes, protocol.MaxRuntimesPerNode),
			protocol.CheckLength("consensus_signature", signed.GetConsensusSignature(), 0),
			protocol.CheckLength("beacon_key_proof", signed.GetBeaconKeyProof(), 0),
		)
	}
	if bytes.Equal(body.NodeKey, body.Validator.ConsensusKey) {
		return fmt.Errorf("consensus_key=%.32x equals node_key", body.NodeKey)
	}
	return cmp.Or(
		// A host receives a runtime's data, which no validator may see.
		validateNames("runtimes of a validator", body.Runtimes, 0),
		validateAddress("consensus_address", body.Validator.ConsensusAddress),
		protocol.CheckLength("consensus_key", body.Validator.ConsensusKey, protocol.PublicKeySize),
		protocol.CheckLength("beacon_key", body.Validator.BeaconKey, pvss.PublicKeySize),
		protocol.CheckLength("consensus_signature", signed.GetConsensusSignature(), protocol.SignatureSize),
	)
}

func (r *registration) getPoolKey() poolKey {
	return poolKey{group: poolGroup{kind: kindRegistration, name: r.body.Operator}, variant: r.body.Name}
}

func (r *registration) check(t *transition) (claim, error) {
	usage := t.readUsage(r.body.Operator)
	if usage.RegistrationCount >= protocol.MaxRegistrationsPerEpoch {
		return claim{}, fmt.Errorf("operator=%q has reached max_registrations_per_epoch=%d", r.body.Operator, protocol.MaxRegistrationsPerEpoch)
	}
	current := t.readNode(r.body.Name).Registration
	switch {
	case (r.body.Validator == nil) != (current.GetValidator() == nil):
		return claim{}, fmt.Errorf("node=%q: a registration cannot add or remove a validator", r.body.Name)
	case current != nil:
		if err := r.checkReplacement(current, t.readPendingRegistration(r.body.Name)); err != nil {
			return claim{}, err
		}
	case usage.NodeCount >= protocol.MaxNodesPerOperator:
		return claim{}, fmt.Errorf("operator=%q has reached max_nodes_per_operator=%d", r.body.Operator, protocol.MaxNodesPerOperator)
	}
	return r.checkReferences(t)
}

func (r *registration) checkReplacement(current, pending *pb.NodeRegistration) error {
	if r.body.Operator != current.Operator {
		return fmt.Errorf("node=%q belongs to operator=%q", r.body.Name, current.Operator)
	}
	if latest := max(current.Sequence, pending.GetSequence()); r.body.Sequence <= latest {
		return fmt.Errorf("node=%q: sequence=%d, expected more than %d", r.body.Name, r.body.Sequence, latest)
	}
	return nil
}

// checkReferences checks the rules that also hold for a registration in the genesis.
func (r *registration) checkReferences(t *transition) (claim, error) {
	operator := &pb.Operator{}
	if !t.readRow(protocol.TableOperators.Key(r.body.Operator), operator) {
		return claim{}, fmt.Errorf("operator=%q is not registered", r.body.Operator)
	}
	for _, key := range listPublicKeys(r.body) {
		if err := t.checkKeyAvailable(key, protocol.TableNodes.Key(r.body.Name)); err != nil {
			return claim{}, err
		}
	}
	return r.buildClaim(operator.PublicKey), t.checkNamesRegistered("runtimes", protocol.TableRuntimes, r.body.Runtimes)
}

func (r *registration) buildClaim(operatorKey []byte) claim {
	required := claim{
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
	usage := t.readUsage(r.body.Operator)
	usage.RegistrationCount++
	t.writeRow(tableUsage.Key(r.body.Operator), usage)

	current := t.readNode(r.body.Name).Registration
	if current.GetValidator() != nil && !slices.EqualFunc(listPublicKeys(current), listPublicKeys(r.body), bytes.Equal) {
		t.deferRegistration(current, r.body)
		return nil
	}
	t.installRegistration(r.body)
	t.summary.RegistryVersion++
	t.writeSummary()
	return nil
}
