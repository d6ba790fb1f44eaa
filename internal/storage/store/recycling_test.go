package store

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/protocol"
)

// applyTwice returns a version whose page is recyclable, which it is from its second write on.
func applyTwice(t *testing.T, s *Store, state model) *Version {
	return applyLog(t, commitLog(t, s, state.buildLog()), state.buildLog())
}

func TestReadResultsOutliveTheirRecycledPage(t *testing.T) {
	s, key := openStore(t, Options{}), []byte("key")
	tip := applyTwice(t, s, model{"key": "value 0", "other": ""})
	value, _, err := tip.Get(key)
	require.NoError(t, err)
	lookups, err := tip.GetCachedValues([][]byte{key})
	require.NoError(t, err)
	proof, _ := proveRange(t, tip, protocol.NewPointRange(key), 1)
	results := [][]byte{value, lookups[0].Value, proof.Rows[0].Key, proof.Rows[0].Value}
	require.NoError(t, tip.Scan(protocol.NewPointRange(key), func(key, value []byte) bool {
		results = append(results, key, value)
		return true
	}))

	// A pool may drop a page instead of reusing it, so the test itself overwrites the memory.
	rows, _ := tip.view.top.getLink(0)
	clear(rows.data)
	require.Equal(t, "[value 0 value 0 key value 0 key value 0]", fmt.Sprintf("%s", results))
}

func TestPageIsRecycledOnlyOnceNoVersionReachesIt(t *testing.T) {
	for _, hasFork := range []bool{false, true} {
		s, state := openStore(t, Options{}), model{"a": "0", "b": "0"}
		tip := applyTwice(t, s, state)
		var fork *Version
		if hasFork {
			fork = applyLog(t, tip, nil)
		}
		for round := range 5 {
			child := applyLog(t, tip, model{"a": fmt.Sprint(round + 1)}.buildLog())
			tip.Release()
			if tip = child; round == 1 {
				require.Len(t, s.recyclable, 1)
				require.Equal(t, hasFork, s.recyclable[0].replaced[0].sequence <= s.recyclable[0].lastSequence)
			}
		}
		if hasFork {
			requireState(t, state, fork)
		}
	}
}
