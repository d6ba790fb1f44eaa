package execution

import (
	"cmp"
	"context"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/sdk"
)

const (
	errQuotaExceeded sdk.Error = "quota_exceeded"

	// minorQuotaDivisor gives the share of state_quota_bytes for roles, and for the keys of accounts without one.
	minorQuotaDivisor = 64
	roleUsagePrefix   = string(protocol.UsageSpace) + "r"
	// sharedOwner owns the rows that the methods of all accounts without a role add, because anyone can create such accounts.
	sharedOwner = "\x00"
	// refusalMarker is the value in the row of an executed ID whose outcome is protocol.ErrorKeyQuotaExceeded.
	refusalMarker = "\x01"
)

// stateQuotas are the quotas of one round. They are separate, so that a runtime with too many rows can still store
// the key of a deletion or a role. Only the key window bounds the transient keys of accounts with a role.
type stateQuotas struct {
	rows, roles, permanentKeys quota
	// These hold the keys of accounts without a role.
	unprivilegedPermanentKeys, unprivilegedTransientKeys quota
	// hasRole describes the accounts of the round's transactions in the parent state.
	hasRole map[protocol.PublicKey]bool
}

func (q *stateQuotas) listQuotas() []*quota {
	return []*quota{&q.rows, &q.roles, &q.permanentKeys, &q.unprivilegedPermanentKeys, &q.unprivilegedTransientKeys}
}

func (r roundExecution) loadQuotas() (_ *stateQuotas, err error) {
	const prefix = string(protocol.UsageSpace)
	limitBytes := cmp.Or(r.descriptor.StateQuotaBytes, protocol.DefaultStateQuotaBytes)
	minorBytes := limitBytes / minorQuotaDivisor
	quotas := &stateQuotas{
		rows:                      quota{prefix: prefix + "a", limitBytes: limitBytes},
		roles:                     quota{prefix: roleUsagePrefix, limitBytes: minorBytes},
		permanentKeys:             quota{prefix: prefix + "k", limitBytes: limitBytes},
		unprivilegedPermanentKeys: quota{prefix: prefix + "n", limitBytes: minorBytes},
		// These counters lie in the generation, and are deleted with it. They count timed keys too.
		unprivilegedTransientKeys: quota{prefix: string(protocol.EncodeGenerationPrefix(r.keyGenerations.Newer)), limitBytes: minorBytes},
		hasRole:                   map[protocol.PublicKey]bool{},
	}
	for _, q := range quotas.listQuotas() {
		q.parent, q.growthBytes = r.state, map[string]int64{}
		if q.totalBytes, err = q.readCounter(""); err != nil {
			return nil, err
		}
	}
	for _, transaction := range r.transactions {
		if _, isKnown := quotas.hasRole[transaction.Account]; !isKnown {
			if quotas.hasRole[transaction.Account], err = HasAnyRole(r.state, transaction.Account); err != nil {
				return nil, err
			}
		}
	}
	return quotas, nil
}

// selectMethodQuota returns what the writes of a transaction's method count against.
func (q *stateQuotas) selectMethodQuota(transaction *protocol.Transaction) (_ *quota, owner string) {
	owner = sharedOwner
	if q.hasRole[transaction.Account] {
		owner = string(transaction.Account[:])
	}
	if _, isRoleMethod := roleMethods[transaction.Body.Method]; isRoleMethod {
		return &q.roles, owner
	}
	return &q.rows, owner
}

// selectKeyQuota returns what an account's idempotency key counts against, or nil.
func (q *stateQuotas) selectKeyQuota(account protocol.PublicKey, isTransient bool) *quota {
	switch hasRole := q.hasRole[account]; {
	case hasRole && isTransient:
		return nil
	case hasRole:
		return &q.permanentKeys
	case isTransient:
		return &q.unprivilegedTransientKeys
	}
	return &q.unprivilegedPermanentKeys
}

// executeWithinQuotas is executeTransactions from engine version 3 on.
func (r roundExecution) executeWithinQuotas(ctx context.Context) ([]*partition, []*pb.Write, error) {
	quotas, err := r.loadQuotas()
	if err != nil {
		return nil, nil, err
	}
	r.isOverQuota = map[protocol.Hash]bool{}
	for _, transaction := range r.transactions {
		q, owner := quotas.selectMethodQuota(transaction)
		if r.isOverQuota[transaction.ID], err = q.isExceeded(owner); err != nil {
			return nil, nil, err
		}
	}
	if r.isRefused, err = r.findRefusals(quotas); err != nil {
		return nil, nil, err
	}
	partitions, writes, err := r.executeTransactions(ctx)
	if err != nil {
		return nil, nil, err
	}
	quotas.addMethodGrowth(r.transactions, partitions)
	r.addKeyGrowth(quotas, writes)
	for _, q := range quotas.listQuotas() {
		counters, err := q.listWrites()
		if err != nil {
			return nil, nil, err
		}
		writes = append(writes, counters...)
	}
	slices.SortFunc(writes, compareWrites)
	return partitions, writes, nil
}

// findRefusals returns the transactions whose key has no room, and their successors, which would otherwise
// execute before a later attempt of the refused call.
func (r roundExecution) findRefusals(quotas *stateQuotas) (map[protocol.Hash]bool, error) {
	isRefused, err := r.findUnstorableKeys(quotas)
	if err != nil {
		return nil, err
	}
	var predecessorKeys [][]byte
	var successors []*protocol.Transaction
	for _, transaction := range r.transactions {
		if predecessor := transaction.Body.Predecessor; predecessor != nil {
			predecessorKeys = append(predecessorKeys, protocol.EncodeExecutedKey(predecessor.ExpiryUnixMs, protocol.Hash(predecessor.TransactionId)))
			successors = append(successors, transaction)
		}
	}
	// A predecessor that an earlier round has executed keeps that outcome, even if it is in this batch too.
	wasPredecessorRefused := map[int]bool{}
	if err := visitRows(r.state, predecessorKeys, func(index int, value []byte) {
		wasPredecessorRefused[index] = string(value) == refusalMarker
	}); err != nil {
		return nil, err
	}
	for index, successor := range successors {
		wasRefused, isExecuted := wasPredecessorRefused[index]
		if wasRefused || !isExecuted && isRefused[protocol.Hash(successor.Body.Predecessor.TransactionId)] {
			isRefused[successor.ID] = true
		}
	}
	return isRefused, nil
}

// findUnstorableKeys returns the transactions whose key is over its quota, and has no answer in the parent state.
func (r roundExecution) findUnstorableKeys(quotas *stateQuotas) (map[protocol.Hash]bool, error) {
	var candidates []*pb.ExecutionTransaction
	for _, transaction := range r.transactions {
		key := transaction.Body.IdempotencyKey
		if q := quotas.selectKeyQuota(transaction.Account, !isPermanent(r.getVersion(), key)); key != nil && q != nil {
			isExceeded, err := q.isExceeded(string(transaction.Account[:]))
			if err != nil {
				return nil, err
			}
			if isExceeded {
				candidates = append(candidates, &pb.ExecutionTransaction{Id: transaction.ID[:], Body: transaction.Body})
			}
		}
	}
	if err := r.lookUpKeys(&partition{}, candidates); err != nil {
		return nil, err
	}
	isUnstorable := map[protocol.Hash]bool{}
	for _, candidate := range candidates {
		isUnstorable[protocol.Hash(candidate.Id)] = len(candidate.Key.StoredRow) == 0 && !candidate.Key.WindowExpired
	}
	return isUnstorable, nil
}

// addMethodGrowth counts what the methods in the executed partitions of transactions have written.
func (q *stateQuotas) addMethodGrowth(transactions []*protocol.Transaction, partitions []*partition) {
	for _, p := range partitions {
		for position, addedBytes := range p.result.GrowthBytes {
			charged, owner := q.selectMethodQuota(transactions[p.indexes[position]])
			charged.growthBytes[owner] += addedBytes
		}
	}
}

// addKeyGrowth counts the rows of idempotency keys among the sorted writes. Such a row is written only once.
func (r roundExecution) addKeyGrowth(quotas *stateQuotas, writes []*pb.Write) {
	isCounted := make([]bool, len(writes))
	for _, transaction := range r.transactions {
		key := transaction.Body.IdempotencyKey
		charged := quotas.selectKeyQuota(transaction.Account, !isPermanent(r.getVersion(), key))
		if key == nil || charged == nil {
			continue
		}
		lookup, _ := r.planLookup(transaction.Account, key)
		index, found := slices.BinarySearchFunc(writes, &pb.Write{Key: selectRowKey(r.getVersion(), key, lookup)}, compareWrites)
		if found && !isCounted[index] {
			isCounted[index] = true
			charged.growthBytes[string(transaction.Account[:])] += measureWrite(writes[index])
		}
	}
}
