package execution

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"strings"

	"github.com/maren-ledger/maren/internal/execution/wasm"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/sdk"
)

// serialModel executes scriptApplication by the documented rules, one transaction after another on maps.
// It shares no code with the engine.
type serialModel struct {
	descriptor *pb.RuntimeDescriptor
	// rows holds the application's rows, the roles and the executed IDs.
	rows map[string][]byte

	newerKeys, olderKeys                  map[string]modelKey
	newerStartUnixMs, prunedThroughUnixMs int64

	// permanentKeys is nil before engine version 3.
	permanentKeys             map[string]modelKey
	impermanenceUnixMs        int64
	previousUnixMs, nowUnixMs int64

	// timedKeys is nil before engine version 4. The model never deletes one.
	timedKeys                        map[string]modelKey
	timedStartUnixMs, version4UnixMs int64

	quotas modelQuotas

	// These count the current round's usage.
	dataBytes, fuel int64
}

type modelKey struct {
	callHash []byte
	first    *pb.Repetition
}

// executeRound returns outcomes whose salts are zero.
func (m *serialModel) executeRound(input *pb.RoundInput, batch []*protocol.Transaction) (outcomes []*pb.Outcome, isFull bool) {
	now := input.TimeUnixMs
	m.previousUnixMs, m.nowUnixMs = m.nowUnixMs, now
	lowestKept := string(protocol.EncodeExecutedKey(protocol.ComputePruningTime(now), protocol.Hash{}))
	maps.DeleteFunc(m.rows, func(key string, _ []byte) bool { return key[0] == 'x' && key < lowestKept })
	if m.descriptor.EngineVersion > 1 && now >= m.newerStartUnixMs+m.getKeyWindowMs()+600_000 {
		if m.newerKeys != nil {
			m.prunedThroughUnixMs = m.newerStartUnixMs + 600_000
		} else if m.descriptor.EngineVersion > 2 {
			m.prunedThroughUnixMs = m.previousUnixMs
		}
		m.olderKeys, m.newerKeys = m.newerKeys, map[string]modelKey{}
		m.newerStartUnixMs = now
		delete(m.quotas.counters, "transient keys without a role")
	}
	m.dataBytes, m.fuel = 0, 0
	if m.descriptor.EngineVersion > 2 && m.permanentKeys == nil {
		m.permanentKeys = map[string]modelKey{}
		if input.Round > 1 {
			m.impermanenceUnixMs = now
		}
	}
	if m.descriptor.EngineVersion > 3 {
		if m.timedKeys == nil && input.Round > 1 {
			m.version4UnixMs = now
		}
		if m.timedKeys == nil {
			m.timedKeys = map[string]modelKey{}
		}
		m.timedStartUnixMs = max(m.timedStartUnixMs, now-max(m.getKeyWindowMs(), 600_000))
	}
	if m.permanentKeys != nil {
		m.quotas.beginRound(m)
		defer m.quotas.endRound()
	}
	for _, transaction := range batch {
		expiry := transaction.Body.ExpiryUnixMs
		if isFull || expiry < now || expiry > now+600_000 || m.isExecuted(expiry, transaction.ID[:]) {
			continue
		}
		if predecessor := transaction.Body.Predecessor; predecessor == nil || m.isExecuted(predecessor.ExpiryUnixMs, predecessor.TransactionId) {
			outcomes = append(outcomes, m.executeTransaction(input.Round, transaction))
			isFull = m.dataBytes >= protocol.MaxRoundDataBytes || m.fuel >= protocol.MaxRoundFuel
		}
	}
	return outcomes, isFull
}

func (m *serialModel) getKeyWindowMs() int64 { return cmp.Or(m.descriptor.KeyWindowMs, 3_600_000) }

func (m *serialModel) isTimed(key *pb.IdempotencyKey) bool { return m.timedKeys != nil && key.IsTimed }

func (m *serialModel) isExecuted(expiryUnixMs int64, transactionID []byte) bool {
	_, found := m.rows[string(protocol.EncodeExecutedKey(expiryUnixMs, protocol.Hash(transactionID)))]
	return found
}

func (m *serialModel) applyWrite(key string, write *pb.Write) {
	m.dataBytes += int64(len(key) + len(write.Value) + 16)
	if write.Deleted {
		delete(m.rows, key)
	} else {
		m.rows[key] = write.Value
	}
}

func (m *serialModel) executeTransaction(round uint64, transaction *protocol.Transaction) *pb.Outcome {
	previousBytes, previousFuel := m.dataBytes, m.fuel
	outcome, executedRow := m.checkKey(transaction), &pb.Write{}
	if m.permanentKeys != nil && m.quotas.isRefused(m, transaction) {
		outcome, executedRow.Value = &pb.Outcome{Error: "key_quota_exceeded"}, []byte{1}
	}
	if outcome == nil {
		_, hasRole := m.rows["r"+string(transaction.Body.Account)+"w"]
		outcome = m.callApplication(transaction)
		if hasRole || transaction.Account == admin || outcome.Error == "" || m.permanentKeys != nil {
			m.storeKey(round, transaction)
		}
	}
	outcome.TransactionId = transaction.ID[:]
	outcome.Account = transaction.Body.Account
	m.applyWrite(string(protocol.EncodeExecutedKey(transaction.Body.ExpiryUnixMs, transaction.ID)), executedRow)
	if m.descriptor.EngineVersion > 1 {
		outcome.Salt = make([]byte, saltSize)
		outcome.Cost = uint32(math.Ceil(protocol.RoundCost * min(1, max(
			1/float64(m.descriptor.MaxBatchTransactions),
			float64(transaction.BatchBytes())/float64(m.descriptor.MaxBatchBytes),
			float64(m.dataBytes-previousBytes+int64(len(protocol.Marshal(outcome))))/protocol.MaxRoundDataBytes,
			float64(m.fuel-previousFuel)/protocol.MaxRoundFuel,
		))))
	}
	m.dataBytes += int64(len(protocol.Marshal(outcome)) + 16)
	return outcome
}

// checkKey returns nil if the transaction reaches the application.
func (m *serialModel) checkKey(transaction *protocol.Transaction) *pb.Outcome {
	key := transaction.Body.IdempotencyKey
	if key == nil {
		return nil
	}
	if m.isTimed(key) && key.FirstAttemptUnixMs < m.timedStartUnixMs {
		return &pb.Outcome{Error: "key_window_expired"}
	}
	name := string(transaction.Body.Account) + string(key.KeyHash)
	for _, generation := range []map[string]modelKey{m.newerKeys, m.olderKeys, m.permanentKeys, m.timedKeys} {
		if stored, found := generation[name]; found && bytes.Equal(stored.callHash, key.CallHash) {
			return &pb.Outcome{Repetition: stored.first}
		} else if found {
			return &pb.Outcome{Error: "key_conflict"}
		}
	}
	if m.mayHaveDeleted(key) {
		return &pb.Outcome{Error: "key_window_expired"}
	}
	return nil
}

func (m *serialModel) mayHaveDeleted(key *pb.IdempotencyKey) bool {
	if m.isTimed(key) && (key.FirstAttemptUnixMs < m.timedStartUnixMs || key.FirstAttemptUnixMs > m.version4UnixMs+600_000) {
		return key.FirstAttemptUnixMs < m.timedStartUnixMs
	}
	isKept := m.permanentKeys != nil && !key.IsTransient && key.FirstAttemptUnixMs > m.impermanenceUnixMs+600_000
	return key.FirstAttemptUnixMs <= m.prunedThroughUnixMs && !isKept
}

func (m *serialModel) storeKey(round uint64, transaction *protocol.Transaction) {
	keyRowBytes := int64(69 + 72 + 16)
	if key := transaction.Body.IdempotencyKey; key != nil {
		name := string(transaction.Body.Account) + string(key.KeyHash)
		generation := m.newerKeys
		if m.isTimed(key) {
			generation, keyRowBytes = m.timedKeys, 27+56+16
		} else if m.permanentKeys != nil && !key.IsTransient {
			generation = m.permanentKeys
			if m.timedKeys != nil {
				keyRowBytes = 21 + 56 + 16
			}
		}
		if m.permanentKeys != nil {
			m.quotas.growth[m.quotas.selectKeyCounter(transaction)] += keyRowBytes
		}
		generation[name] = modelKey{key.CallHash, &pb.Repetition{TransactionId: transaction.ID[:], Round: round}}
		m.dataBytes += keyRowBytes
	}
}

func (m *serialModel) callApplication(transaction *protocol.Transaction) *pb.Outcome {
	body := transaction.Body
	h := &modelHost{rows: m.rows, writes: map[string]*pb.Write{}, account: string(body.Account), isRead: map[string]bool{}}
	var result wasm.Result
	var roleEvent *pb.Event
	if isGrant := body.Method == "grant_role"; isGrant || body.Method == "revoke_role" {
		key := "r" + string(body.Target) + "w"
		_, hadRole := h.readRow(key)
		h.isRead[key] = true
		result.JSON = fmt.Appendf(nil, `{"changed":%t}`, hadRole != isGrant)
		if hadRole != isGrant {
			h.writes[key] = &pb.Write{Deleted: !isGrant}
		}
		if hadRole != isGrant && m.timedKeys != nil {
			name := map[bool]string{true: "maren.role_granted", false: "maren.role_revoked"}[isGrant]
			roleEvent = &pb.Event{Name: name, Data: fmt.Appendf(nil, `{"grantor":"%x","target":"%x","role":"w"}`, body.Account, body.Target)}
		}
	} else {
		result, _ = scriptApplication{}.Execute(0, &sdk.Transaction{ID: transaction.ID, Host: h}, body.Method, body.Args)
	}
	m.fuel += result.Fuel
	if result.Code == "" && h.effectBytes+len(result.JSON) > protocol.MaxEffectBytes {
		result.Code = "limit_exceeded"
	}
	if result.Code == "" && m.permanentKeys != nil && !m.quotas.chargeWrites(transaction, h) {
		result.Code = "quota_exceeded"
	}
	if result.Code != "" {
		return &pb.Outcome{Error: string(result.Code)}
	}
	for key, write := range h.writes {
		m.applyWrite(key, write)
	}
	return &pb.Outcome{Result: result.JSON, Events: h.events, RoleEvent: roleEvent}
}

// modelHost is the state of one transaction: its writes over a map.
type modelHost struct {
	rows        map[string][]byte
	writes      map[string]*pb.Write
	account     string
	events      []*pb.Event
	effectBytes int
	// isRead holds the keys that the transaction read before it wrote them.
	isRead map[string]bool
}

func (h *modelHost) readRow(key string) ([]byte, bool) {
	if write := h.writes[key]; write != nil {
		return write.Value, !write.Deleted
	}
	value, found := h.rows[key]
	return value, found
}

func (h *modelHost) chargeBytes(sizeBytes int) {
	if h.effectBytes += sizeBytes + 16; h.effectBytes > protocol.MaxEffectBytes {
		panic(wasm.Abort("limit_exceeded"))
	}
}

func (h *modelHost) Get(key []byte) ([]byte, bool) {
	h.markRead("a" + string(key))
	return h.readRow("a" + string(key))
}

func (h *modelHost) markRead(key string) { h.isRead[key] = h.isRead[key] || h.writes[key] == nil }

func (h *modelHost) Seek(start []byte, prefixLength int) (key, value []byte, found bool) {
	lowest, prefix, first := "", "a"+string(start[:prefixLength]), "a"+string(start)
	considerKey := func(candidate string) {
		if candidate >= first && (!found || candidate < lowest) && strings.HasPrefix(candidate, prefix) {
			if candidateValue, exists := h.readRow(candidate); exists {
				lowest, key, value, found = candidate, []byte(candidate[1:]), candidateValue, true
			}
		}
	}
	for candidate := range h.rows {
		considerKey(candidate)
	}
	for candidate := range h.writes {
		considerKey(candidate)
	}
	h.markRead(lowest)
	return key, value, found
}

func (h *modelHost) Set(key, value []byte) {
	if len(value) > protocol.MaxValueBytes {
		panic(wasm.Abort("limit_exceeded"))
	}
	h.chargeBytes(len(key) + len(value))
	h.writes["a"+string(key)] = &pb.Write{Value: value}
}

func (h *modelHost) Delete(key []byte) {
	h.chargeBytes(len(key))
	h.writes["a"+string(key)] = &pb.Write{Deleted: true}
}

func (h *modelHost) HasRole(role []byte) bool {
	_, found := h.readRow("r" + h.account + string(role))
	return found
}

func (h *modelHost) Emit(name string, data []byte) {
	h.chargeBytes(len(name) + len(data))
	h.events = append(h.events, &pb.Event{Name: name, Data: data})
}
