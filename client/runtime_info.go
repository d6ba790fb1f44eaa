package client

import (
	"context"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// RuntimeInfo is what a sender of transactions needs to know about a runtime.
type RuntimeInfo struct {
	Name string
	// EngineVersion is that of the runtime's next round. Idempotency keys and predecessors need 2.
	EngineVersion uint32
	// DescriptorHash identifies the descriptor that has EngineVersion.
	DescriptorHash protocol.Hash
	// IsRetired means that the runtime executes nothing more. It still answers reads.
	IsRetired bool
	// These are set for a successor. KeyRuntime is the first of its predecessors, whose idempotency keys it continues.
	ReplacedRuntime, KeyRuntime string
	// KeyWindow is how long the runtime remembers an idempotency key. From engine version 3 on, it applies only
	// to transient keys. While an upgrade of the runtime is pending, it is the shortest that any descriptor can have.
	KeyWindow time.Duration
	// Retention is how long hosts keep a round before they erase it, or 0 if the members have agreed on none.
	Retention time.Duration
	// BlockTime is the time of the block that proves the other fields. It is at most a minute old.
	BlockTime time.Time
}

// GetRuntimeInfo answers from the routing table, so it usually needs no request.
func (c *Client) GetRuntimeInfo(ctx context.Context, runtime string) (RuntimeInfo, error) {
	r, err := c.getRoute(ctx, runtime)
	if err != nil {
		return RuntimeInfo{}, err
	}
	table := r.routingTable.Load()
	return RuntimeInfo{
		Name:            runtime,
		EngineVersion:   table.getEngineVersion(runtime),
		DescriptorHash:  c.getDescriptorHash(table, runtime),
		IsRetired:       table.isRetired(runtime),
		ReplacedRuntime: table.registry.Runtimes[runtime].GetReplacedRuntime().GetName(),
		KeyRuntime:      c.findKeyRuntime(runtime),
		KeyWindow:       c.getKeyWindow(table, runtime),
		Retention:       protocol.GetRetention(table.registry.Runtimes[runtime]),
		BlockTime:       verify.GetBlockTime(table.block),
	}, nil
}

// FetchRuntimeInfo is GetRuntimeInfo for a caller that must not miss an upgrade of the engine. It asks the
// validators unless the routing table is a few seconds old, and shows no pending upgrade.
func (c *Client) FetchRuntimeInfo(ctx context.Context, runtime string) (RuntimeInfo, error) {
	table := c.routingTable.Load()
	if table != nil && (time.Since(table.fetchTime) > routingTableLifetime || table.isEngineUpgradePending(runtime)) {
		if _, err := c.refreshRoutingTable(ctx); err != nil {
			return RuntimeInfo{}, err
		}
	}
	return c.GetRuntimeInfo(ctx, runtime)
}

// getKeyWindow trusts the registry's descriptor only if the committees execute under it.
func (c *Client) getKeyWindow(table *routingTable, runtime string) time.Duration {
	descriptor, committees := table.registry.Runtimes[runtime], table.committees[runtime]
	hash := c.hashDescriptor(table, runtime)
	for _, committee := range []*pb.Committee{committees.GetCurrent(), committees.GetNext()} {
		if committee != nil && !hash.Equal(committee.DescriptorHash) {
			return protocol.MinKeyWindow
		}
	}
	return protocol.GetKeyWindow(descriptor)
}

func (c *Client) getDescriptorHash(table *routingTable, runtime string) (hash protocol.Hash) {
	if committee := table.committees[runtime].GetCurrent(); committee != nil {
		copy(hash[:], committee.DescriptorHash)
		return hash
	}
	return c.hashDescriptor(table, runtime)
}

// hashDescriptor returns the hash of the registry's descriptor, which every call needs.
func (c *Client) hashDescriptor(table *routingTable, runtime string) protocol.Hash {
	if cached, found := table.descriptorHashes.Load(runtime); found {
		return cached.(protocol.Hash)
	}
	hash := c.chain.Hash(protocol.DomainDescriptor, protocol.Marshal(table.registry.Runtimes[runtime]))
	table.descriptorHashes.Store(runtime, hash)
	return hash
}

// CheckAccepted returns the *protocol.RefusalError that every host would give a new transaction, or nil.
// isExtended means that the transaction has an idempotency key or a predecessor.
func (i RuntimeInfo) CheckAccepted(isExtended bool) error {
	if i.IsRetired {
		return protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_RETIRED, "runtime=%s accepts no more transactions", i.Name)
	}
	if isExtended && i.EngineVersion == 1 {
		return protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_UNSUPPORTED,
			"runtime=%s has engine_version=1, and idempotency keys and sequences need engine_version=2", i.Name)
	}
	return nil
}
