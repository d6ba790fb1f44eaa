package messageload

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// siteCount accounts send, each from a lot of its own.
	siteCount         = 16
	setupPollInterval = 200 * time.Millisecond
)

// connectRuntimes returns once both runtimes execute under descriptors that name each other.
func (r *run) connectRuntimes(ctx context.Context) error {
	ledger, err := ledgerclient.New(r.home.Genesis, ledgerclient.Options{})
	if err != nil {
		return err
	}
	defer ledger.Close()
	registry, err := ledger.FetchRegistry(ctx)
	if err != nil {
		return err
	}
	if !slices.Contains(registry.Runtimes[r.Source].GetPeers(), r.Destination) {
		action := &pb.GovernanceAction_ConnectRuntimes{ConnectRuntimes: &pb.RuntimePeer{Runtime: r.Source, Peer: r.Destination}}
		if _, err := governance.Enact(ctx, ledger, r.home.Keyring, "message load", &pb.GovernanceAction{Kind: action}); err != nil {
			return err
		}
	}
	if err := WaitForPeer(ctx, ledger, r.Source, r.Destination); err != nil {
		return err
	}
	return WaitForPeer(ctx, ledger, r.Destination, r.Source)
}

// WaitForPeer returns once a runtime has finalized a round under a descriptor that names peer.
func WaitForPeer(ctx context.Context, ledger *ledgerclient.Client, runtime, peer string) error {
	if err := wait.Until(ctx, setupPollInterval, func() (bool, error) {
		tip := &pb.RuntimeTip{}
		if found, err := ledger.ReadRow(ctx, protocol.TableTips.Key(runtime), tip); !found {
			return false, err
		}
		descriptor, err := ledger.FetchDescriptor(ctx, tip.Header.Input.DescriptorHash)
		return slices.Contains(descriptor.GetPeers(), peer), err
	}); err != nil {
		return fmt.Errorf("wait until runtime=%s has peer=%s: %w", runtime, peer, err)
	}
	return nil
}

func (r *run) formatSite(index int) string { return fmt.Sprintf("%s-%d", r.id, index%siteCount) }

// prepareSites grants the roles, and gives each site its stock.
func (r *run) prepareSites(ctx context.Context) error {
	execute := func(key *protocol.PrivateKey, call client.Call) error {
		result, err := r.client.ExecuteCall(ctx, key, call)
		if err == nil && result.Outcome.Error != "" {
			err = fmt.Errorf("method=%s of runtime=%s has error=%s", call.Method, call.Runtime, result.Outcome.Error)
		}
		return err
	}
	admin := r.home.GetDefaultAccountKey()
	var calls errgroup.Group
	calls.Go(func() error {
		return execute(admin, client.NewGrantCall(r.Destination, r.client.LightClient().Chain().DeriveRuntimeAccount(r.Source), "dispenser"))
	})
	for index := range r.siteKeys {
		site := r.formatSite(index)
		r.siteKeys[index] = r.home.GetAccountKey(site)
		calls.Go(func() error {
			if err := execute(admin, client.NewGrantCall(r.Source, r.siteKeys[index].Public(), "site:"+site)); err != nil {
				return err
			}
			args := fmt.Appendf(nil, `{"site":%q,"product":"drug","lot":%[1]q,"quantity":1000000000,"expiry":2,"day":1}`, site)
			return execute(r.siteKeys[index], client.Call{Runtime: r.Source, Method: "receive", Args: args})
		})
	}
	return calls.Wait()
}
