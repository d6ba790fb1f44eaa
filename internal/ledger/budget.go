package ledger

import (
	"fmt"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// One unit of cost is a byte of a block, or about a microsecond of a validator's CPU time. Costs follow
// from formulas and not from a meter, so that an optimization of this package changes no verdict.
const (
	// baseCost covers a transaction's signatures and the rows that it always reads and writes.
	baseCost = 256
	// A pass decodes all registry and status rows.
	passCostPerRow   = 2
	passBytesPerCost = 64
	// guardPassCount covers the comparison of the registry before and after a change.
	guardPassCount = 2
	// actionCostPerByte covers the signatures and proofs inside a proposal.
	actionCostPerByte = 1
)

// budget bounds what all transactions of one kind can cost. Exactly one field is set.
type budget struct {
	quota *quota
	// rule names the check that bounds a kind which no operator can send at will. A quota on such a kind
	// would let an operator's other traffic delay finality, a conviction or the beacon.
	rule string
}

// quota describes a token bucket that each operator has.
type quota struct {
	name                     string
	burstCost, costPerSecond uint64
}

// Statements have their own quota, so that a stolen node key cannot silence the node's operator.
var (
	statementQuota = &quota{"statement", protocol.StatementBurstCost, protocol.StatementCostPerSecond}
	changeQuota    = &quota{"change", protocol.ChangeBurstCost, protocol.ChangeCostPerSecond}
)

// budgets has an entry for each kind of LedgerTransaction. A kind without one is invalid.
var budgets = map[transactionKind]budget{
	kindStatement:     {quota: statementQuota},
	kindRegistration:  {quota: changeQuota},
	kindBallot:        {quota: changeQuota},
	kindCommitment:    {rule: "a quorum's signatures, and max_pipeline_depth rounds of a runtime in a block"},
	kindEvidence:      {rule: "one conviction of an operator in a runtime until its reinstatement"},
	kindDealing:       {rule: "one for each validator and epoch, and max_dealings_per_block"},
	kindReveal:        {rule: "one for each validator and epoch"},
	kindVersionMarker: {rule: "one for each protocol version"},
}

// chargedTransaction is a transaction whose kind has a quota.
type chargedTransaction interface {
	// findOperator returns the operator that pays for a transaction which has passed check.
	findOperator(t *transition) string
}

// charge identifies the bucket that pays for a transaction. The zero value is no bucket.
type charge struct {
	quota    *quota
	operator string
}

func (t *transition) findCharge(charged transaction) (charge, error) {
	kind := charged.getPoolKey().group.kind
	kindBudget, found := budgets[kind]
	if !found {
		return charge{}, fmt.Errorf("kind=%s has no budget", kind)
	}
	if kindBudget.quota == nil {
		return charge{}, nil
	}
	return charge{quota: kindBudget.quota, operator: charged.(chargedTransaction).findOperator(t)}, nil
}

func (c charge) getKey() []byte { return tableQuotas.Key(c.quota.name + "/" + c.operator) }

// readUsedCost returns the part of a bucket that is not refilled at the block's time.
func (t *transition) readUsedCost(c charge) uint64 {
	usage := &pb.QuotaUsage{}
	t.readRow(c.getKey(), usage)
	refilledCost := uint64(max(t.timeUnixMs-usage.TimeUnixMs, 0)) * c.quota.costPerSecond / 1000
	return usage.Cost - min(usage.Cost, refilledCost)
}

// checkBudget admits a transaction of any cost while some budget remains, so no valid transaction is
// too costly for every block. The excess delays the operator's next one.
func (t *transition) checkBudget(c charge) error {
	if c.quota == nil || t.isProtocol1() {
		return nil
	}
	if c.quota == changeQuota && t.changeCost >= protocol.MaxBlockChangeCost {
		return fmt.Errorf("block has change_cost=%d, and max_block_change_cost=%d", t.changeCost, protocol.MaxBlockChangeCost)
	}
	if usedCost := t.readUsedCost(c); usedCost >= c.quota.burstCost {
		return fmt.Errorf("operator=%q has exhausted its %s quota: used_cost=%d burst_cost=%d",
			c.operator, c.quota.name, usedCost, c.quota.burstCost)
	}
	return nil
}

// payCharge runs after the inclusion of a transaction of sizeBytes.
func (t *transition) payCharge(c charge, sizeBytes int) {
	if c.quota == nil || t.isProtocol1() {
		return
	}
	cost := t.getTransactionCost(sizeBytes)
	if c.quota == changeQuota {
		t.changeCost += cost
	}
	t.writeRow(c.getKey(), &pb.QuotaUsage{Cost: t.readUsedCost(c) + cost, TimeUnixMs: t.timeUnixMs})
}

// getTransactionCost returns the cost of the latest attempt to append a transaction.
func (t *transition) getTransactionCost(sizeBytes int) uint64 {
	return baseCost + uint64(sizeBytes) + t.workCost
}

// addPassCost adds the cost of passes over the registry to that of the current transaction.
func (t *transition) addPassCost(passCount int) {
	if passCount == 0 {
		return
	}
	for _, table := range []protocol.LedgerTable{protocol.TableRegistry, protocol.TableStatuses} {
		for _, row := range t.listRows(table) {
			t.workCost += uint64(passCount * (passCostPerRow + len(row.Value)/passBytesPerCost))
		}
	}
}

// addActionCost adds the cost of executing a proposal's actions executionCount times.
func (t *transition) addActionCost(proposal *pb.GovernanceProposal, executionCount int) {
	passCount := 0
	for _, action := range proposal.Actions {
		if action.GetRemoveMember() != "" || action.GetReinstateNode() != "" {
			passCount += executionCount
		}
	}
	t.addPassCost(passCount)
	t.workCost += uint64(executionCount * actionCostPerByte * len(protocol.Marshal(proposal)))
}
