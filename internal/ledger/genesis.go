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
	// minValidators is the smallest set in which no operator holds a third.
	minValidators = 4
)

// loadGenesis validates the genesis by installing it in an empty state, and keeps the writes.
func (l *Ledger) loadGenesis(genesis *pb.Genesis) error {
	if err := validateGenesisFields(genesis); err != nil {
		return err
	}
	t := l.newTransition(emptyState{})
	for index, operator := range genesis.Operators {
		if err := t.installOperator(operator); err != nil {
			return fmt.Errorf("operators[%d]: %w", index, err)
		}
	}
	for index, descriptor := range genesis.Runtimes {
		if err := t.installRuntime(descriptor); err != nil {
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
	t.summary = &pb.LedgerSummary{EpochStartUnixMs: genesis.TimeUnixMs, Validators: slices.Sorted(maps.Keys(validators))}
	t.writeSummary()
	t.startBeacon()

	genesisHash := l.chain.Hash(protocol.DomainGenesis, protocol.Marshal(genesis))
	l.format = protocol.Marshal(&pb.LedgerFormat{FormatVersion: formatVersion, GenesisHash: genesisHash[:]})
	t.buffer.Set(tableFormat.Key(""), l.format)
	l.genesisWrites = t.buffer.BuildWriteLog().Writes
	return t.failure
}

func validateGenesisFields(genesis *pb.Genesis) error {
	parameters := genesis.GetParameters()
	return cmp.Or(
		validateRange("format_version", genesis.GetFormatVersion(), protocol.GenesisFormatVersion, protocol.GenesisFormatVersion),
		protocol.ValidateName("chain_id", genesis.GetChainId()),
		protocol.CheckSize("chain_id", len(genesis.GetChainId()), maxChainIDBytes),
		validateRange("time_unix_ms", genesis.GetTimeUnixMs(), 0, maxMilliseconds),
		validateRange("epoch_duration_ms", parameters.GetEpochDurationMs(), 1, maxMilliseconds),
		validateRange("seal_lead_ms", parameters.GetSealLeadMs(), 0, parameters.GetEpochDurationMs()),
		validateRange("min_blocks_before_seal", parameters.GetMinBlocksBeforeSeal(), 1, math.MaxUint32),
		validateRange("activation_delay_blocks", parameters.GetActivationDelayBlocks(), 1, math.MaxUint32),
		validateRange("operator_count", len(genesis.GetOperators()), 1, protocol.MaxOperators),
		validateRange("runtime_count", len(genesis.GetRuntimes()), 0, protocol.MaxRuntimes),
	)
}

// installGenesisNodes returns the operator of each validator.
func (t *transition) installGenesisNodes(nodes []*pb.SignedRegistration) (validators map[string]string, err error) {
	validators = map[string]string{}
	claims := make([]claim, len(nodes))
	for index, signed := range nodes {
		node, err := decodeRegistration(t.ledger.chain, signed)
		if err == nil {
			claims[index], err = t.installGenesisNode(node)
		}
		if err != nil {
			return nil, fmt.Errorf("nodes[%d]: %w", index, err)
		}
		if node.body.Validator != nil {
			validators[node.body.Name] = node.body.Operator
		}
	}
	if index, err := verifyClaims(claims...); err != nil {
		return nil, fmt.Errorf("nodes[%d]: %w", index, err)
	}
	return validators, nil
}

func (t *transition) installGenesisNode(node *registration) (claim, error) {
	required, err := node.checkReferences(t)
	if err := cmp.Or(t.checkNameUnused(protocol.TableNodes, node.body.Name), err); err != nil {
		return claim{}, err
	}
	t.installRegistration(node.body)
	return required, nil
}

// validateValidatorSet takes the operator of each validator.
func validateValidatorSet(validators map[string]string) error {
	if err := validateRange("validator_count", len(validators), minValidators, protocol.MaxValidators); err != nil {
		return err
	}
	counts := map[string]int{}
	for _, operator := range validators {
		counts[operator]++
	}
	for _, operator := range slices.Sorted(maps.Keys(counts)) {
		if 3*counts[operator] >= len(validators) {
			return fmt.Errorf("operator=%q holds %d of %d validators, expected less than a third", operator, counts[operator], len(validators))
		}
	}
	return nil
}
