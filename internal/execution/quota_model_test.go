package execution

import (
	"cmp"
	"maps"
	"strings"

	"github.com/maren-ledger/maren/protocol"
)

// modelQuotas applies the documented quotas for a serialModel.
type modelQuotas struct {
	limitBytes int64
	// counters holds the bytes of each owner by quota. The empty owner has the total.
	counters map[string]map[string]int64
	growth   map[modelCounter]int64
	// parentRows and parentKeys describe the state before the round.
	parentRows map[string][]byte
	parentKeys map[string]modelKey
}

type modelCounter struct{ quota, owner string }

func (q *modelQuotas) beginRound(m *serialModel) {
	q.limitBytes = cmp.Or(m.descriptor.StateQuotaBytes, 160e9)
	q.growth = map[modelCounter]int64{}
	q.parentRows = maps.Clone(m.rows)
	if m.previousUnixMs == 0 {
		clear(q.parentRows) // Round 1 grants the admin's role.
	}
	q.parentKeys = maps.Clone(m.permanentKeys)
	maps.Copy(q.parentKeys, m.newerKeys)
	maps.Copy(q.parentKeys, m.olderKeys)
	maps.Copy(q.parentKeys, m.timedKeys)
}

func (q *modelQuotas) endRound() {
	if q.counters == nil {
		q.counters = map[string]map[string]int64{}
	}
	for counter, addedBytes := range q.growth {
		if q.counters[counter.quota] == nil {
			q.counters[counter.quota] = map[string]int64{}
		}
		owners := q.counters[counter.quota]
		counterBytes := int64(2 + len(counter.owner) + 8 + 16)
		if strings.HasPrefix(counter.quota, "transient") {
			counterBytes += 3
		}
		previousBytes := owners[counter.owner]
		owners[counter.owner] = max(0, previousBytes+addedBytes)
		owners[""] += addedBytes + counterBytes*(min(1, owners[counter.owner])-min(1, previousBytes))
	}
	for _, owners := range q.counters {
		owners[""] = max(0, owners[""])
	}
}

func (q *modelQuotas) hasRole(account protocol.PublicKey) bool {
	_, isWriter := q.parentRows["r"+string(account[:])+"w"]
	_, isAdmin := q.parentRows["r"+string(account[:])+"admin"]
	return isWriter || isAdmin
}

func (q *modelQuotas) isExceeded(counter modelCounter) bool {
	limitBytes := q.limitBytes
	if counter.quota == "roles" || strings.HasSuffix(counter.quota, "without a role") {
		limitBytes /= 64
	}
	owners := q.counters[counter.quota]
	return counter.quota != "transient keys" && min(owners[counter.owner], owners[""])+owners[""] >= limitBytes
}

func (q *modelQuotas) selectKeyCounter(transaction *protocol.Transaction) modelCounter {
	counter := modelCounter{"permanent keys", string(transaction.Account[:])}
	if transaction.Body.IdempotencyKey.IsTransient {
		counter.quota = "transient keys"
	}
	if !q.hasRole(transaction.Account) {
		counter.quota += " without a role"
	}
	return counter
}

func (q *modelQuotas) isRefused(m *serialModel, transaction *protocol.Transaction) bool {
	body := transaction.Body
	if predecessor := body.Predecessor; predecessor != nil &&
		len(m.rows[string(protocol.EncodeExecutedKey(predecessor.ExpiryUnixMs, protocol.Hash(predecessor.TransactionId)))]) > 0 {
		return true
	}
	if body.IdempotencyKey == nil || !q.isExceeded(q.selectKeyCounter(transaction)) {
		return false
	}
	_, wasStored := q.parentKeys[string(body.Account)+string(body.IdempotencyKey.KeyHash)]
	return !wasStored && !m.mayHaveDeleted(body.IdempotencyKey)
}

// chargeWrites reports whether the writes of a successful method are within the quota.
func (q *modelQuotas) chargeWrites(transaction *protocol.Transaction, h *modelHost) bool {
	counter := modelCounter{"rows", "\x00"}
	if strings.HasSuffix(transaction.Body.Method, "_role") {
		counter.quota = "roles"
	}
	if q.hasRole(transaction.Account) {
		counter.owner = h.account
	}
	var growthBytes, unreadBytes int
	for key, write := range h.writes {
		if !write.Deleted {
			growthBytes += len(key) + len(write.Value) + 16
		}
		if previous, found := h.rows[key]; found {
			growthBytes -= len(key) + len(previous) + 16
			if !h.isRead[key] {
				unreadBytes += len(key) + len(previous) + 16
			}
		}
	}
	if q.isExceeded(counter) && growthBytes+unreadBytes > 0 {
		return false
	}
	q.growth[counter] += int64(growthBytes)
	return true
}
