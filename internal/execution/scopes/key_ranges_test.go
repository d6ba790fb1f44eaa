package scopes

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/execution/schema"
	"github.com/maren-ledger/maren/protocol"
)

// listKeys returns every key of up to maxLength characters of alphabet.
func listKeys(alphabet string, maxLength int) []string {
	keys := []string{""}
	for index := 0; len(keys[index]) < maxLength; index++ {
		for _, character := range alphabet {
			keys = append(keys, keys[index]+string(character))
		}
	}
	return keys
}

func TestKeyRangesHoldExactlyTheKeysThatLeadingSegmentsAdmit(t *testing.T) {
	roles := []string{"p:a", "p:ab", "p:a/b", "q:a:b", "q:b:", "whole"}
	for _, test := range []struct {
		key, readers string
		isOmitted    bool
	}{
		{key: "x", readers: "p:{x}"},
		{key: "x y", readers: "p:{x} q:{x}:{y}"},
		{key: "x y", readers: "p:{x}*"},
		{key: "x y z", readers: "q:{y}:{x} p:{x}"},
		{key: "x y z", readers: "p:{x}{y}"},
		{key: "x y", readers: "p:{x} whole"},
		{key: "x y", readers: "p:{y}", isOmitted: true},
		{key: "x y", readers: "p:{field}", isOmitted: true},
	} {
		table := schema.Table{Prefix: []byte("b"), Key: strings.Fields(test.key), Readers: strings.Fields(test.readers)}
		s, err := Compile(&schema.Schema{Tables: []schema.Table{table}})
		require.NoError(t, err)
		ranges := s.ListKeyRanges(roles)
		require.Equal(t, test.isOmitted, len(ranges) == 0, test)
		for index := 1; index < len(ranges); index++ {
			require.LessOrEqual(t, string(ranges[index-1].End), string(ranges[index].Start), test)
		}
		for _, key := range listKeys("ab/", 7) {
			isListed := slices.ContainsFunc(ranges, func(keys protocol.KeyRange) bool { return keys.Contains([]byte(key)) })
			if isListed != (!test.isOmitted && s.CanReadKey(roles, []byte(key))) {
				t.Fatalf("test=%v key=%q is_listed=%t", test, key, isListed)
			}
		}
	}
}
