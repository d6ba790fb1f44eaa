package devnet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/client"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// provisionedFileName marks that the initial roles have been granted, so that resuming a network
	// does not restore revoked ones.
	provisionedFileName   = "provisioned"
	maxConcurrentRequests = 4096
)

// developmentRoles lists, by application, the roles that the documented examples need.
var developmentRoles = map[string][]string{
	"claims":   {"treasurer", "provider:clinic", "payer:insurer"},
	"pharmacy": {"regulator", "site:clinic", "site:depot"},
	"cohorts":  {"investigator", "registrar"},
	"kv":       {"writer"},
}

// WaitUntilServing waits until every runtime answers a verified read, and until the home's running
// nodes are ready, other than convicted or removed ones. On a new network it grants the initial roles.
func (n *Network) WaitUntilServing(ctx context.Context) error {
	networkClient, err := client.New(n.Genesis, client.Options{TransactionLifetime: protocol.MaxTransactionLifetime / 2})
	if err != nil {
		return err
	}
	defer networkClient.Close()
	markerPath := filepath.Join(n.Path, provisionedFileName)
	if _, err := os.Stat(markerPath); err != nil {
		if err := n.grantInitialRoles(ctx, networkClient); err != nil {
			return err
		}
		if err := os.WriteFile(markerPath, nil, 0o600); err != nil {
			return err
		}
	}
	status, err := networkClient.GetStatus(ctx)
	if err != nil {
		return err
	}
	if err := n.probeRuntimes(ctx, networkClient, status); err != nil {
		return err
	}
	nodes, err := n.ListNodes()
	if err != nil {
		return err
	}
	return WaitUntilReady(ctx, slices.DeleteFunc(nodes, func(node Node) bool {
		running, err := node.IsRunning()
		return err == nil && !running || !isActive(status, node.Name)
	}))
}

func isActive(status *client.Status, node string) bool {
	isHost := slices.ContainsFunc(status.Runtimes, func(runtime client.RuntimeStatus) bool { return slices.Contains(runtime.Nodes, node) })
	return slices.Contains(status.Validators, node) || isHost && !slices.Contains(status.Convicted, node)
}

func (n *Network) probeRuntimes(ctx context.Context, networkClient *client.Client, status *client.Status) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, runtime := range status.Runtimes {
		// A runtime without a committee needs governance, which needs the network to be up.
		if len(runtime.Primary) == 0 {
			continue
		}
		group.Go(func() error {
			// A transaction would take a position in a round, which a running load's history cannot explain.
			_, err := networkClient.ReadKey(ctx, n.GetDefaultAccountKey(), client.KeyQuery{Runtime: runtime.Name, Key: "probe"})
			// Only a node that serves checks roles.
			if refusal, found := errors.AsType[*protocol.RefusalError](err); err == nil || found && refusal.Code == pb.RefusalCode_REFUSAL_CODE_FORBIDDEN {
				return nil
			}
			return fmt.Errorf("wait for runtime=%s: %w", runtime.Name, err)
		})
	}
	return group.Wait()
}

func (n *Network) grantInitialRoles(ctx context.Context, networkClient *client.Client) error {
	topology, err := n.ReadTopology()
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRequests)
	admin := n.GetDefaultAccountKey()
	grantRoles := func(runtime string, account *protocol.PrivateKey, roles []string) {
		for _, role := range roles {
			group.Go(func() error {
				result, err := networkClient.ExecuteCall(ctx, admin, client.NewGrantCall(runtime, account.Public(), role))
				if err != nil {
					return fmt.Errorf("wait for runtime=%s: %w", runtime, err)
				} else if result.Outcome.Error != "" {
					return fmt.Errorf("grant role=%.80q in runtime=%s: %s", role, runtime, result.Outcome.Error)
				}
				return nil
			})
		}
	}
	for _, runtime := range topology.listRuntimes() {
		grantRoles(runtime.Name, admin, developmentRoles[runtime.Application])
	}
	if topology.Trace != nil {
		for _, account := range topology.Trace.Accounts {
			for runtime, roles := range account.Roles {
				grantRoles(runtime, n.GetAccountKey(account.Name), roles)
			}
		}
	}
	return group.Wait()
}
