package execution

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func (r *testRuntime) newEntryRead(signer protocol.PublicKey, key string) *protocol.Transaction {
	args, err := json.Marshal(protocol.EntryArgs{Key: []byte(key)})
	require.NoError(r.t, err)
	return r.newTransaction(protocol.GetEntryMethod, string(args), func(body *pb.TransactionBody) { body.Account = signer[:] })
}

// executeEntryReads returns for each outcome its entry as KEY=VALUE or "KEY is absent", or else its result or error code.
func (r *testRuntime) executeEntryReads(transactions ...*protocol.Transaction) []string {
	answers := r.executeRound(transactions...)
	for index, outcome := range r.outcomes {
		if entry := outcome.Entry; entry.GetFound() {
			answers[index] = fmt.Sprintf("%s=%s", entry.Key, entry.Value)
		} else if entry != nil {
			answers[index] = fmt.Sprintf("%s is absent", entry.Key)
		}
	}
	return answers
}

func (r *testRuntime) writeRows(rows ...*pb.Write) {
	r.state = r.state.Apply(&pb.WriteLog{Writes: rows})
}

func newBuiltinRuntimeOfEngine(t *testing.T, name string, engineVersion uint32) *testRuntime {
	descriptor := newDescriptor()
	descriptor.Code, descriptor.EngineVersion = &pb.RuntimeDescriptor_Builtin{Builtin: name}, engineVersion
	engine, err := Load(testChain, descriptor)
	require.NoError(t, err)
	return newTestRuntime(t, engine)
}

func TestEngineReadsAnEntryAtItsPosition(t *testing.T) {
	for _, r := range []*testRuntime{newBuiltinRuntime(t, "kv"), newWasmRuntime(t, "kv")} {
		r.grantRoles("writer")
		require.Equal(t, []string{"k is absent", rowWasAbsent, "k=1", "forbidden", roleChanged, "k=1", roleChanged, "forbidden"}, r.executeEntryReads(
			r.newEntryRead(admin, "k"),
			r.newTransaction("put", `{"key":"k","value":1}`),
			r.newEntryRead(admin, "k"),
			r.newEntryRead(member, "k"),
			r.newRoleChange("grant_role", "writer", admin, member),
			r.newEntryRead(member, "k"),
			r.newRoleChange("revoke_role", "writer", admin, member),
			r.newEntryRead(member, "k"),
		))
		require.Equal(t, []string{" is absent", "limit_exceeded"}, r.executeEntryReads(
			r.newEntryRead(admin, ""), r.newEntryRead(admin, string(make([]byte, protocol.MaxKeyBytes)))))

		r.writeRows(&pb.Write{Key: []byte("alarge"), Value: make([]byte, protocol.MaxValueBytes)})
		r.executeRound(r.newEntryRead(admin, "large"))
		require.Len(t, r.outcomes[0].Entry.Value, protocol.MaxValueBytes)
	}
}

func TestScopedAccountGetsOnlyEntriesOfItsScopes(t *testing.T) {
	const ownClaim = `{"payer":"fund"}`
	provider, payer := protocol.PublicKey{3}, protocol.PublicKey{4}
	for _, r := range []*testRuntime{newBuiltinRuntime(t, "claims"), newWasmRuntime(t, "claims")} {
		r.executeRound(r.newRoleChange("grant_role", "provider:north", admin, provider), r.newRoleChange("grant_role", "payer:fund", admin, payer))
		r.writeRows(
			&pb.Write{Key: []byte("aclaim/north/c1"), Value: []byte(ownClaim)},
			&pb.Write{Key: []byte("aclaim/south/c1"), Value: fmt.Appendf(nil, `{"payer":"rival","note":"%0900000d"}`, 0)},
		)
		require.Equal(t, []string{"claim/north/c1=" + ownClaim, "claim/north/c2 is absent", "forbidden", "forbidden", "forbidden"}, r.executeEntryReads(
			r.newEntryRead(provider, "claim/north/c1"), r.newEntryRead(provider, "claim/north/c2"),
			r.newEntryRead(provider, "claim/south/c1"), r.newEntryRead(provider, "claim/south/c2"), r.newEntryRead(provider, "undeclared"),
		))
		require.Equal(t, []string{"claim/north/c1=" + ownClaim, "forbidden", "forbidden"}, r.executeEntryReads(
			r.newEntryRead(payer, "claim/north/c1"), r.newEntryRead(payer, "claim/south/c1"), r.newEntryRead(payer, "claim/south/c2"),
		))
		hidden, absent := r.outcomes[1], r.outcomes[2]
		require.Equal(t, absent.Cost, hidden.Cost)
		require.GreaterOrEqual(t, hidden.Cost, computeCost(rowReadFuel, protocol.MaxRoundFuel))
	}
}

func TestEntryReadPaysForRolesAndBoundsThem(t *testing.T) {
	r := newBuiltinRuntime(t, "kv")
	r.executeRound()
	var roles []*pb.Write
	for index := range protocol.MaxEntryReaderRoles {
		roles = append(roles, &pb.Write{Key: protocol.EncodeRoleKey(member, fmt.Sprintf("site:%05d", index))})
	}
	r.writeRows(roles...)
	require.Equal(t, []string{"k is absent", roleChanged, "limit_exceeded", roleChanged, "k is absent"}, r.executeEntryReads(
		r.newEntryRead(member, "k"),
		r.newRoleChange("grant_role", "writer", admin, member),
		r.newEntryRead(member, "k"),
		r.newRoleChange("grant_role", "auditor", admin, member),
		r.newEntryRead(member, "k"),
	))
	require.GreaterOrEqual(t, r.outcomes[0].Cost, computeCost(roleScanFuel*protocol.MaxEntryReaderRoles, protocol.MaxRoundFuel))
}

func TestEarlierEnginesLeaveTheEntryMethodToTheApplication(t *testing.T) {
	r := newBuiltinRuntimeOfEngine(t, "kv", protocol.MinAuditEngineVersion-1)
	require.Equal(t, []string{"unknown_method"}, r.executeEntryReads(r.newEntryRead(admin, "k")))
}

func TestEntryReadsSeeEarlierWritesAndRolesOfOtherPartitions(t *testing.T) {
	const keyCount, roundCount, batchSize = 200, 30, 100
	r, random := newBuiltinRuntime(t, "kv"), rand.New(rand.NewPCG(1, 1))
	r.engine.minPartitionSize = 2
	r.grantRoles("writer")
	values, isReader := map[string]int{}, map[protocol.PublicKey]bool{}
	for range roundCount {
		var transactions []*protocol.Transaction
		expected := map[int]string{}
		for index := range batchSize {
			key, reader := fmt.Sprint("k", random.IntN(keyCount)), protocol.PublicKey{byte(2 + random.IntN(100)), 1}
			switch kind := random.IntN(10); {
			case kind == 0:
				method := map[bool]string{false: "grant_role", true: "revoke_role"}[isReader[reader]]
				transactions, isReader[reader] = append(transactions, r.newRoleChange(method, "reader", admin, reader)), !isReader[reader]
			case kind < 5:
				values[key]++
				transactions = append(transactions, r.newTransaction("put", fmt.Sprintf(`{"key":%q,"value":%d}`, key, values[key])))
			default:
				transactions, expected[index] = append(transactions, r.newEntryRead(reader, key)), fmt.Sprint(key, "=", values[key])
				if !isReader[reader] {
					expected[index] = "forbidden"
				} else if values[key] == 0 {
					expected[index] = key + " is absent"
				}
			}
		}
		answers := r.executeEntryReads(transactions...)
		for index, answer := range expected {
			require.Equal(t, answer, answers[index], "round=%d index=%d", r.parent.Input.Round, index)
		}
	}
}
