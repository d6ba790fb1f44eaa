package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// maxChainIDBytes is CometBFT's limit.
	maxChainIDBytes = 50
	// maxMilliseconds bounds times and durations, so that their sums cannot overflow.
	maxMilliseconds = 1 << 47
)

// loadGenesis validates the genesis by installing it in an empty state, and keeps the writes.
func (l *Ledger) loadGenesis(genesis *pb.Genesis) error {
	if err := validateGenesisFields(genesis); err != nil {
		return err
	}
	t := l.newTransition(emptyState{})
	t.summary.ProtocolVersion = genesis.ProtocolVersion
	t.timeUnixMs = genesis.TimeUnixMs
	if err := t.getDecoder().checkFieldsKnown(protocol.OmitUnsignedFields(genesis)); err != nil {
		return err
	}
	for index, operator := range genesis.Operators {
		if err := t.addOperator(operator); err != nil {
			return fmt.Errorf("operators[%d]: %w", index, err)
		}
	}
	for index, descriptor := range genesis.Runtimes {
		if err := t.addRuntime(descriptor); err != nil {
			return fmt.Errorf("runtimes[%d]: %w", index, err)
		}
	}
	validators, err := t.installGenesisNodes(genesis.Nodes)
	if err != nil {
		return err
	}
	if err := validateValidatorSet(validators); err != nil {
		return err
	}
	t.summary.EpochStartUnixMs = genesis.TimeUnixMs
	t.summary.Validators = slices.Sorted(maps.Keys(validators))
	t.summary.Parameters = genesis.Parameters
	t.writeSummary()
	t.startBeacon()

	genesisHash := protocol.HashGenesis(genesis)
	l.format = protocol.Marshal(&pb.LedgerFormat{FormatVersion: formatVersion, GenesisHash: genesisHash[:]})
	t.buffer.Set(tableFormat.Key(""), l.format)
	l.genesisWrites = t.buffer.BuildWriteLog().Writes
	if len(genesis.OperatorSignatures) > 0 {
		return cmp.Or(t.failure, protocol.CheckGenesisSignatures(genesis))
	}
	return t.failure
}

func validateParameters(parameters *pb.Parameters) error {
	return cmp.Or(
		protocol.CheckBounds("epoch_duration_ms", parameters.GetEpochDurationMs(), 1, maxMilliseconds),
		protocol.CheckBounds("seal_lead_ms", parameters.GetSealLeadMs(), 0, parameters.GetEpochDurationMs()),
		protocol.CheckBounds("min_blocks_before_seal", parameters.GetMinBlocksBeforeSeal(), 1, math.MaxUint32),
		protocol.CheckBounds("activation_delay_blocks", parameters.GetActivationDelayBlocks(), 1, math.MaxUint32),
	)
}

// ValidateChainID checks the name of a network.
func ValidateChainID(chainID string) error {
	return cmp.Or(protocol.ValidateName("chain_id", chainID), protocol.CheckSize("chain_id", len(chainID), maxChainIDBytes))
}

func validateGenesisFields(genesis *pb.Genesis) error {
	return cmp.Or(
		protocol.CheckBounds("format_version", genesis.GetFormatVersion(), protocol.GenesisFormatVersion, protocol.GenesisFormatVersion),
		validateVersionField("protocol_version", genesis.GetProtocolVersion()),
		CheckProtocolSupported(genesis.GetProtocolVersion()),
		ValidateChainID(genesis.GetChainId()),
		protocol.CheckBounds("time_unix_ms", genesis.GetTimeUnixMs(), 0, maxMilliseconds),
		validateParameters(genesis.GetParameters()),
		protocol.CheckBounds("operator_count", len(genesis.GetOperators()), 1, protocol.MaxOperators),
		protocol.CheckBounds("runtime_count", len(genesis.GetRuntimes()), 0, protocol.MaxRuntimes),
	)
}

func (t *transition) installGenesisNodes(nodes []*pb.SignedRegistration) (validatorSet, error) {
	validators, tasks := validatorSet{}, make([]verificationTask, len(nodes))
	for index, signed := range nodes {
		body, required, err := t.installNewNode(signed)
		if err != nil {
			return nil, fmt.Errorf("nodes[%d]: %w", index, err)
		}
		if tasks[index] = required; body.Validator != nil {
			validators[body.Name] = body
		}
	}
	if index, err := runVerifications(tasks...); err != nil {
		return nil, fmt.Errorf("nodes[%d]: %w", index, err)
	}
	return validators, nil
}

// installNewNode leaves the verification of the returned task to its caller.
func (t *transition) installNewNode(signed *pb.SignedRegistration) (*pb.NodeRegistration, verificationTask, error) {
	node, err := t.getDecoder().decodeRegistration(signed)
	if err != nil {
		return nil, verificationTask{}, err
	}
	if err := t.checkNameUnused(protocol.TableNodes, node.body.Name); err != nil {
		return nil, verificationTask{}, err
	}
	required, err := node.checkReferences(t)
	if err != nil {
		return nil, verificationTask{}, err
	}
	t.installNode(node.body.Name, &pb.Node{Registration: node.body})
	return node.body, required, nil
}
