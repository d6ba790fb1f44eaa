package execution

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/knownbug"
	"github.com/maren-ledger/maren/protocol"
)

// checkSingleOutcome takes the answer to a repetition of the transaction firstID, which executed in round.
func checkSingleOutcome(answer string, firstID []byte, round uint64) error {
	if answer == formatRepetition(firstID, round) {
		return nil
	}
	return fmt.Errorf("the repetition of a key has answer=%s", answer)
}

func TestOpenBugForbiddenKeyExecutesAfterAGrantUnderEngineVersion2(t *testing.T) {
	r := newBuiltinRuntime(t, "kv")
	r.engine.descriptor.EngineVersion = 2
	key := setKey("a", r.timeUnixMs)
	first := r.newTransaction("increment", incrementArgs, key, signAsMember)
	require.Equal(t, []string{"forbidden"}, r.executeRound(first))
	r.executeCall("grant_role", `{"role":"writer"}`, targetMember)
	answer := r.executeCall("increment", incrementArgs, key, signAsMember)
	knownbug.ExpectFailure(t, "K15", `answer={"value":1}`, checkSingleOutcome(answer, first.ID[:], 1))
}

func TestOpenBugKeyExecutesAgainAfterItsWindowUnderEngineVersion2(t *testing.T) {
	r := newBuiltinRuntime(t, "kv")
	r.engine.descriptor.EngineVersion = 2
	r.grantRoles("writer")
	first := r.newTransaction("increment", incrementArgs, setKey("a", r.timeUnixMs))
	require.Equal(t, []string{`{"value":1}`}, r.executeRound(first))
	require.NoError(t, checkSingleOutcome(r.executeCall("increment", incrementArgs, setKey("a", r.timeUnixMs)), first.ID[:], 2))
	r.passKeyWindow()
	// A client that knows of no earlier attempt states the present time.
	answer := r.executeCall("increment", incrementArgs, setKey("a", r.timeUnixMs))
	knownbug.ExpectFailure(t, "K15", `answer={"value":2}`, checkSingleOutcome(answer, first.ID[:], 2))
}

// The small quota replaces the default of 160 GB, which engine version 2 ignores too.
func TestOpenBugOneAccountFillsTheStateUnderEngineVersion2(t *testing.T) {
	const quotaBytes = 200_000
	fillState := func(engineVersion uint32) error {
		r := newBuiltinRuntime(t, "kv")
		r.engine.descriptor.EngineVersion = engineVersion
		r.setQuotaAndWriters(quotaBytes)
		for index := range 30 {
			r.executeCall("put", formatLargeRow(index))
		}
		if sizeBytes := r.measureRows(protocol.ApplicationSpace); sizeBytes > quotaBytes {
			return fmt.Errorf("size_bytes=%d exceeds quota_bytes=%d", sizeBytes, quotaBytes)
		}
		return nil
	}
	require.NoError(t, fillState(3))
	knownbug.ExpectFailure(t, "K15", "exceeds quota_bytes", fillState(2))
}
