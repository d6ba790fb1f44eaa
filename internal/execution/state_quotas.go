package execution

import (
	"cmp"
	"context"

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
	// charges is parallel to the round's transactions.
	charges []charge
}

// quotaAccount is an account of the round's transactions.
type quotaAccount struct {
	// hasRole is as of the parent state.
	hasRole bool
	// The rows of its methods, and those of its role methods, count against these.
	rows, roles *quotaShare
	// Each of these is nil until it is needed.
	permanentKeys, transientKeys *quotaShare
}

// charge holds what a transaction's method and its idempotency key count against. key may be nil.
type charge struct{ method, key *quotaShare }

func (q *stateQuotas) listQuotas() []*quota {
	return []*quota{&q.rows, &q.roles, &q.permanentKeys, &q.unprivilegedPermanentKeys, &q.unprivilegedTransientKeys}
}

func (r roundExecution) loadQuotas() (_ *stateQuotas, err error) {
	const prefix = string(protocol.UsageSpace)
	limitBytes := cmp.Or(r.descriptor.StateQuotaBytes, protocol.DefaultStateQuotaBytes)
	minorBytes := limitBytes / minorQuotaDivisor
	quotas := &stateQuotas{
		rows:                      quota{prefix: rowUsageKey, limitBytes: limitBytes},
		roles:                     quota{prefix: roleUsagePrefix, limitBytes: minorBytes},
		permanentKeys:             quota{prefix: prefix + "k", limitBytes: limitBytes},
		unprivilegedPermanentKeys: quota{prefix: prefix + "n", limitBytes: minorBytes},
		// These counters lie in the generation, and are deleted with it. They count timed keys too.
		unprivilegedTransientKeys: quota{prefix: string(protocol.EncodeGenerationPrefix(r.keyGenerations.Newer)), limitBytes: minorBytes},
		charges:                   make([]charge, len(r.transactions)),
	}
	for _, q := range quotas.listQuotas() {
		q.parent, q.shares = r.state, map[string]*quotaShare{}
		if q.totalBytes, err = q.readCounter(""); err != nil {
			return nil, err
		}
	}
	accounts := map[protocol.PublicKey]*quotaAccount{}
	for index, transaction := range r.transactions {
		account := accounts[transaction.Account]
		if account == nil {
			account = &quotaAccount{}
			accounts[transaction.Account] = account
			if account.hasRole, err = HasAnyRole(r.state, transaction.Account); err != nil {
				return nil, err
			}
		}
		charged := &quotas.charges[index]
		if charged.method, err = quotas.selectMethodShare(account, transaction); err != nil {
			return nil, err
		}
		if key := transaction.Body.IdempotencyKey; key != nil {
			if charged.key, err = quotas.selectKeyShare(account, transaction, isPermanent(r.getVersion(), key)); err != nil {
				return nil, err
			}
		}
	}
	return quotas, nil
}

// selectMethodShare returns what the writes of a transaction's method count against.
func (q *stateQuotas) selectMethodShare(account *quotaAccount, transaction *protocol.Transaction) (*quotaShare, error) {
	owner := []byte(sharedOwner)
	if account.hasRole {
		owner = transaction.Account[:]
	}
	if _, isRoleMethod := roleMethods[transaction.Body.Method]; isRoleMethod {
		return q.roles.loadShare(&account.roles, owner)
	}
	return q.rows.loadShare(&account.rows, owner)
}

// selectKeyShare returns what a transaction's idempotency key counts against, or nil.
func (q *stateQuotas) selectKeyShare(account *quotaAccount, transaction *protocol.Transaction, isPermanent bool) (*quotaShare, error) {
	owner := transaction.Account[:]
	switch {
	case account.hasRole && isPermanent:
		return q.permanentKeys.loadShare(&account.permanentKeys, owner)
	case account.hasRole:
		return nil, nil
	case isPermanent:
		return q.unprivilegedPermanentKeys.loadShare(&account.permanentKeys, owner)
	}
	return q.unprivilegedTransientKeys.loadShare(&account.transientKeys, owner)
}

// executeWithinQuotas is executeTransactions from engine version 3 on.
func (r roundExecution) executeWithinQuotas(ctx context.Context) ([]*partition, []*pb.Write, error) {
	quotas, err := r.loadQuotas()
	if err != nil {
		return nil, nil, err
	}
	r.isOverQuota = map[protocol.Hash]bool{}
	for index, charged := range quotas.charges {
		if charged.method.isExceeded {
			r.isOverQuota[r.transactions[index].ID] = true
		}
	}
	if r.isRefused, err = r.findRefusals(quotas); err != nil {
		return nil, nil, err
	}
	partitions, writes, err := r.executeTransactions(ctx)
	if err != nil {
		return nil, nil, err
	}
	quotas.addGrowth(partitions)
	var counters []*pb.Write
	for _, q := range quotas.listQuotas() {
		if counters, err = q.appendWrites(counters); err != nil {
			return nil, nil, err
		}
	}
	return partitions, insertWrites(writes, counters), nil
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
	for index, charged := range quotas.charges {
		if transaction := r.transactions[index]; charged.key != nil && charged.key.isExceeded {
			candidates = append(candidates, &pb.ExecutionTransaction{Id: transaction.ID[:], Body: transaction.Body})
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

// addGrowth counts what the transactions of the executed partitions have written.
func (q *stateQuotas) addGrowth(partitions []*partition) {
	for _, p := range partitions {
		for position, index := range p.indexes {
			charged := q.charges[index]
			charged.method.growthBytes += p.result.GrowthBytes[position]
			if charged.key != nil {
				charged.key.growthBytes += p.keyBytes[position]
			}
		}
	}
}

// measureKeyRows returns, for each transaction, the size of its idempotency key's row among the sorted writes. Such a
// row is written only once, and counts for the first transaction with that key.
func measureKeyRows(batch *pb.ExecutionBatch, writes []*pb.Write) []int64 {
	sizes := make([]int64, len(batch.Transactions))
	isCounted := make([]bool, len(writes))
	for position, transaction := range batch.Transactions {
		if transaction.Key == nil {
			continue
		}
		index, found := searchWrites(writes, selectRowKey(batch.EngineVersion, transaction.Body.IdempotencyKey, transaction.Key))
		if found && !isCounted[index] {
			isCounted[index] = true
			sizes[position] = measureWrite(writes[index])
		}
	}
	return sizes
}
