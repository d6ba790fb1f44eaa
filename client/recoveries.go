package client

import (
	"context"
	"time"

	"github.com/maren-ledger/maren/verify"
)

// Recoveries is the verified record of the members' replacements of lost validators.
type Recoveries struct {
	// Completed is ordered by height.
	Completed []Recovery `json:"completed"`
	// SuspendedValidators includes those that took no part in a recovery, until their reinstatement.
	SuspendedValidators []string `json:"suspended_validators"`
}

// Recovery describes the base, which is the last block of the replaced validators.
type Recovery struct {
	// Hash is the recovery_hash that the members have signed, in hexadecimal.
	Hash       string    `json:"hash"`
	BaseHeight uint64    `json:"base_height"`
	BaseTime   time.Time `json:"base_time"`
}

// GetRecoveries reads the chain's recoveries from the validators.
func (c *Client) GetRecoveries(ctx context.Context) (*Recoveries, error) {
	if err := c.checkOpen(); err != nil {
		return nil, err
	}
	// The block that proves the registry verifies only with the change of every earlier recovery.
	registry, err := c.ledger.FetchRegistry(ctx)
	if err != nil {
		return nil, err
	}
	recoveries := &Recoveries{Completed: []Recovery{}, SuspendedValidators: []string{}}
	for _, validator := range registry.ListValidators() {
		if registry.Nodes[validator.Name].Suspended {
			recoveries.SuspendedValidators = append(recoveries.SuspendedValidators, validator.Name)
		}
	}
	for _, change := range c.LightClient().ListValidatorSetChanges() {
		base := change.Block
		if base.Recovery == nil {
			continue
		}
		baseHash, err := verify.HashBlock(c.chain, base.Header)
		if err != nil {
			return nil, err
		}
		hash := verify.HashRecovery(c.chain, baseHash, base.Recovery)
		recoveries.Completed = append(recoveries.Completed,
			Recovery{Hash: hash.String(), BaseHeight: base.Header.Height, BaseTime: verify.GetBlockTime(base).UTC()})
	}
	return recoveries, nil
}
