package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// A runtime is never rolled back. If all copies of its latest rounds are lost, one action retires it and creates a
// successor under a new name, so no round number gets a second meaning. See journal/successor.md.

// GetKeyRuntime returns the key_runtime of a runtime's successor.
func GetKeyRuntime(predecessor *pb.RuntimeDescriptor) string {
	return cmp.Or(predecessor.GetReplacedRuntime().GetKeyRuntime(), predecessor.GetName())
}

// replacePredecessor retires the runtime that a new one replaces, if any. It is the last check of a creation, because
// the first ballot of a proposal is valid if only a probe is missing.
func (t *transition) replacePredecessor(successor *pb.RuntimeDescriptor) error {
	replaced := successor.ReplacedRuntime
	if replaced == nil {
		return nil
	}
	predecessor := t.readDescriptor(replaced.Name)
	if err := t.checkReplacement(predecessor, successor); err != nil {
		return fmt.Errorf("replaced_runtime=%.80q: %w", replaced.Name, err)
	}
	if !predecessor.Retired {
		if err := t.retireRuntime(replaced.Name); err != nil {
			return err
		}
	}
	predecessor.Retired = true
	predecessor.Successor = &pb.Successor{Name: successor.Name, RestoredRound: replaced.RestoredRound, LastRound: replaced.LastRound}
	return t.installRuntime(predecessor)
}

func (t *transition) checkReplacement(predecessor, successor *pb.RuntimeDescriptor) error {
	if predecessor == nil || predecessor.Name == successor.Name {
		return errors.New("it is not registered")
	}
	replaced := successor.ReplacedRuntime
	// The initial state is the backup of round 0.
	minRestoredRound := uint64(1)
	if bytes.Equal(successor.InitialStateRoot, predecessor.InitialStateRoot) {
		minRestoredRound = 0
	}
	switch tipRound := t.loadRuntime(predecessor.Name).tip.header.GetInput().GetRound(); {
	case predecessor.Successor != nil && !t.isRemovedWithoutRounds(predecessor.Successor.Name):
		return fmt.Errorf("it already has successor=%q", predecessor.Successor.Name)
	case replaced.LastRound != tipRound:
		return fmt.Errorf("last_round=%d, but the runtime has finalized round=%d: write a new proposal if it is still lost", replaced.LastRound, tipRound)
	case replaced.KeyRuntime != GetKeyRuntime(predecessor):
		return fmt.Errorf("key_runtime=%.80q, expected %q", replaced.KeyRuntime, GetKeyRuntime(predecessor))
	}
	if err := cmp.Or(
		protocol.CheckBounds("restored_round", replaced.RestoredRound, minRestoredRound, replaced.LastRound),
		validateNames("ignored_hosts", replaced.IgnoredHosts, protocol.MaxOperators),
	); err != nil || replaced.RestoredRound == replaced.LastRound {
		return err
	}
	return t.checkNoHostHoldsLaterRounds(replaced)
}

// isRemovedWithoutRounds reports whether a runtime has executed nothing, and never can.
func (t *transition) isRemovedWithoutRounds(runtime string) bool {
	return t.readDescriptor(runtime) == nil && t.readTip(runtime).decoded.Header == nil
}

// checkNoHostHoldsLaterRounds needs a probe that has recently closed, so that every running host has stated its round.
// The members ignore operators instead of nodes, since an operator could otherwise object from ever new nodes.
func (t *transition) checkNoHostHoldsLaterRounds(replaced *pb.ReplacedRuntime) error {
	t.addPassCost(1)
	inputs := t.readSealInputs()
	holders := map[string]string{}
	// A node counts even if it is no longer a host, since an earlier action of the proposal may have delisted it.
	for _, name := range slices.Sorted(maps.Keys(inputs.statuses)) {
		node, statement := inputs.registry.Nodes[name], inputs.statuses[name].Statement
		host := node.GetRegistration()
		if host == nil || slices.Contains(replaced.IgnoredHosts, host.Operator) {
			continue
		}
		if statement.GetVersions().GetProtocolVersion() < 4 && inputs.registry.IsHost(node, replaced.Name) {
			holders[host.Operator] = fmt.Sprintf("node=%q last ran a release that does not state its round", host.Name)
		}
		for _, held := range statement.HeldRounds {
			if held.Runtime == replaced.Name && held.Round > replaced.RestoredRound {
				holders[host.Operator] = fmt.Sprintf("node=%q holds round=%d", host.Name, held.Round)
			}
		}
	}
	if operators := slices.Sorted(maps.Keys(holders)); len(operators) > 0 {
		return fmt.Errorf("%s, and the backup has restored_round=%d: import that node's backup, or give up its rounds with --ignore-hosts %s",
			holders[operators[0]], replaced.RestoredRound, strings.Join(operators, ","))
	}
	_, isRecent := t.readValue(tableOpenProbes.Key(replaced.Name))
	switch probe := t.loadRuntime(replaced.Name).committees.Probe; {
	case probe == nil, !isRecent, probe.IsClosed && probe.Round != replaced.LastRound:
		return &probeError{unopened: []string{replaced.Name}}
	case !probe.IsClosed:
		return &probeError{}
	}
	return nil
}

func validateHeldRounds(entries []*pb.HeldRound) error {
	runtimes := make([]string, len(entries))
	for index, held := range entries {
		runtimes[index] = held.Runtime
	}
	return validateNames("held_rounds", runtimes, protocol.MaxRuntimesPerNode)
}
