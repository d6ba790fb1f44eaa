package recovery

import (
	"errors"
	"fmt"
	"maps"

	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// validatorState is the part of a ledger state that concerns the validators.
type validatorState struct {
	summary  *pb.LedgerSummary
	registry *protocol.Registry
}

func readValidatorState(state store.Reader) (read validatorState, err error) {
	var rows []*pb.Row
	appendRow := func(key, value []byte) bool {
		rows = append(rows, &pb.Row{Key: key, Value: value})
		return true
	}
	if err := errors.Join(state.Scan(protocol.TableRegistry.Range(), appendRow), state.Scan(protocol.TableSummary.Range(), appendRow)); err != nil {
		return read, err
	}
	summaries, summaryErr := protocol.DecodeTable[pb.LedgerSummary](protocol.TableSummary, rows)
	registry, registryErr := protocol.DecodeRegistry(rows)
	return validatorState{summaries[""], registry}, errors.Join(summaryErr, registryErr)
}

func (s validatorState) listConsensusKeys() (keys [][]byte) {
	for _, name := range s.summary.GetValidators() {
		keys = append(keys, s.registry.Nodes[name].GetRegistration().GetValidator().GetConsensusKey())
	}
	return keys
}

// owners merges the registries of the last heights. A later entry replaces an earlier one.
type owners struct {
	operators map[string]*pb.Operator
	nodes     map[string]*pb.Node
	// nodesByKey maps a consensus key to the name of its node.
	nodesByKey map[string]string
}

func newOwners() owners {
	return owners{map[string]*pb.Operator{}, map[string]*pb.Node{}, map[string]string{}}
}

func (o owners) addRegistry(registry *protocol.Registry) {
	maps.Copy(o.operators, registry.Operators)
	maps.Copy(o.nodes, registry.Nodes)
	for _, node := range registry.ListValidators() {
		o.nodesByKey[string(node.Validator.ConsensusKey)] = node.Name
	}
}

// checkReport accepts a compute node's report from anyone, since its block can only cause a refusal.
func (o owners) checkReport(chain *protocol.Chain, report signedReport) error {
	if !report.isValidator() {
		return protocol.CheckBounds("stopped_key_count of a compute node", len(report.StoppedKeys), 0, 0)
	}
	node := o.nodes[report.Node].GetRegistration()
	if node == nil {
		return errors.New("the node is not registered")
	}
	if !chain.VerifyMessage(o.operators[node.Operator].GetPublicKey(), protocol.DomainRecoveryReport, report.signed) {
		return fmt.Errorf("the registered key of operator=%q has not signed it", node.Operator)
	}
	registration, err := governance.DecodeRegistration(report.Registration)
	if err == nil && registration.Name != report.Node {
		return fmt.Errorf("its registration names node=%.80q", registration.Name)
	}
	return err
}
