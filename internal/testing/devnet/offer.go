package devnet

import (
	"bytes"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/protocol"
)

// OfferRuntime registers each compute node of the home for a runtime, if its operator may host the
// runtime and the home derives that operator's key.
func (n *Network) OfferRuntime(ctx context.Context, client *ledgerclient.Client, runtime string) error {
	registry, err := client.FetchRegistry(ctx)
	if err != nil {
		return err
	}
	nodes, err := n.ListNodes()
	if err != nil {
		return err
	}
	// A validator refuses more pending changes of one operator.
	slots := make(chan struct{}, protocol.MaxPooledChanges)
	return ApplyToNodes(nodes, func(node Node) error {
		slots <- struct{}{}
		defer func() { <-slots }()
		registration := proto.CloneOf(registry.Nodes[node.Name].GetRegistration())
		operatorKey := n.GetOperatorKey(registration.GetOperator())
		if !slices.Contains(registry.Runtimes[runtime].GetHosts(), registration.GetOperator()) ||
			!bytes.Equal(operatorKey.PublicBytes(), registry.Operators[registration.Operator].GetPublicKey()) ||
			registration.Validator != nil || slices.Contains(registration.Runtimes, runtime) {
			return nil
		}
		keys, err := nodedir.ReadKeys(node.Path)
		if err != nil {
			return err
		}
		registration.Sequence++
		registration.Runtimes = slices.Sorted(slices.Values(append(registration.Runtimes, runtime)))
		return governance.Register(ctx, client, ledger.SignRegistration(client.LightClient().Chain(), registration, operatorKey, keys))
	})
}
