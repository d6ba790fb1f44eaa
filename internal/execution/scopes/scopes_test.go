package scopes

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/execution/schema"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/sdk"
)

const emptyModule = "\x00asm\x01\x00\x00\x00"

// decideRead takes "scan PREFIX", "get KEY [VALUE]" or "event NAME [DATA]".
func decideRead(s *Scopes, roles []string, request string) bool {
	words := append(strings.Fields(request), "", "")
	switch words[0] {
	case "scan":
		return s.CanReadRange(roles, protocol.NewPrefixRange([]byte(words[1])))
	case "get":
		return s.CanReadRow(roles, []byte(words[1]), []byte(words[2]))
	}
	return s.CanReadEvent(roles, words[1], []byte(words[2]))
}

// requireIndexAgrees checks that a RoleIndex gives roles the row or event of request exactly if they may read it.
func requireIndexAgrees(t *testing.T, s *Scopes, roles []string, request string) {
	var index RoleIndex
	switch words := append(strings.Fields(request), "", ""); words[0] {
	case "scan":
		return
	case "get":
		s.IndexRow(&index, 7, []byte(words[1]), []byte(words[2]))
	default:
		s.IndexEvent(&index, 7, words[1], []byte(words[2]))
	}
	isSelected := s.CanReadEverything(roles) || len(index.AppendItems(nil, roles)) > 0
	require.Equal(t, decideRead(s, roles, request), isSelected, "roles=%q request=%q", roles, request)
}

// requireReaders checks which of the candidates, each as an account's only role, may make each request.
func requireReaders(t *testing.T, application, candidates string, readersByRequest map[string]string) {
	s, err := LoadBuiltin(application, 2)
	require.NoError(t, err)
	for request, expected := range readersByRequest {
		var actual []string
		for role := range strings.FieldsSeq("auditor admin " + candidates) {
			if decideRead(s, []string{role}, request) {
				actual = append(actual, role)
			}
			requireIndexAgrees(t, s, []string{role}, request)
		}
		require.ElementsMatch(t, strings.Fields("auditor admin "+expected), actual, request)
		require.False(t, decideRead(s, nil, request), request)
	}
}

func TestScopesOfClaims(t *testing.T) {
	requireReaders(t, "claims", "treasurer provider:p payer:p provider:q payer:q provider:pp provider: other", map[string]string{
		"scan":               "",
		"scan balance/":      "treasurer",
		"scan balance/p":     "treasurer",
		"get balance/p":      "treasurer provider:p payer:p",
		"get total":          "treasurer",
		"scan deposit/":      "treasurer",
		"scan claim/":        "",
		"scan claim/p":       "",
		"scan claim/p/":      "provider:p",
		"scan service/p/x/1": "provider:p",
		"get claim/p/1":      "provider:p",
		"get undeclared":     "",

		`get deposit/1 {"party":"p"}`:                                     "treasurer",
		`get claim/p/1 {"note":{"payer":"p"},"provider":"q","payer":"q"}`: "provider:p payer:q",
		`event claim_changed {"provider":"p","payer":"\u0071"}`:           "provider:p payer:q",
		`event claim_changed {"provider":"p"}`:                            "provider:p",
		`event deposited {"party":"q"}`:                                   "treasurer provider:q payer:q",
		`event undeclared {"party":"q"}`:                                  "",
	})
}

func TestScopesOfPharmacy(t *testing.T) {
	const all = "regulator site:a site:b"
	requireReaders(t, "pharmacy", all+" site other", map[string]string{
		"scan": "regulator", "scan lot/": all, "scan stock/": all, "scan fill/": "regulator", "scan fill/a/": "regulator site:a",
		"event received": all, "event transferred": all, "event discarded": all, "event recalled": all,
		"event expiry_corrected": all, `event dispensed {"site":"a"}`: "regulator site:a",
	})
}

func TestScopesOfCohorts(t *testing.T) {
	const (
		staff = "investigator registrar investigator:c registrar:c"
		all   = staff + " investigator:d registrar:d other"
	)
	requireReaders(t, "cohorts", all, map[string]string{
		"scan": "", "scan cohort/": all, "scan subject/": "investigator registrar", "scan subject/c/": staff,
		"event cohort_created": all, "event cohort_closed": all, `event subject_changed {"cohort":"c"}`: staff,
	})
}

func TestOnlyAPayerDependsOnTheValueOfAClaim(t *testing.T) {
	s, err := LoadBuiltin("claims", 2)
	require.NoError(t, err)
	require.True(t, s.DependsOnValue([]string{"payer:q"}, []byte("claim/p/1")))
	require.False(t, s.DependsOnValue([]string{"provider:q"}, []byte("claim/p/1")))
	require.False(t, s.DependsOnValue([]string{"payer:q"}, []byte("balance/p")))
}

func TestOldCodeAndKeyValueStoreAreUnrestricted(t *testing.T) {
	for name, version := range map[string]uint32{"claims": 1, "cohorts": 0, "kv": 2} {
		s, err := LoadBuiltin(name, version)
		require.NoError(t, err)
		require.True(t, s.IsUnrestricted())
	}
	s, err := LoadModule([]byte(emptyModule))
	require.NoError(t, err)
	require.True(t, s.IsUnrestricted())
	requireReaders(t, "kv", "other", map[string]string{"scan": "other", "get k": "other", "event e": "other"})
}

func TestNewOrMalformedModuleAdmitsOnlyAuditorAndAdmin(t *testing.T) {
	for encoded, isValid := range map[string]bool{
		string(sdk.EncodeSchema([]sdk.Declaration{sdk.NewTable[bool]("t/"), sdk.NewEvent[bool]("e")})): true,
		`{"version":1,"full_readers":["*","{"]}`:                                                       false,
		`{"version":2,"full_readers":["*"]}`:                                                           false,
	} {
		s, err := LoadModule(schema.AppendSection([]byte(emptyModule), []byte(encoded)))
		require.Equal(t, isValid, err == nil, encoded)
		for _, request := range []string{"scan t/", "get t/k true", "event e true"} {
			require.False(t, decideRead(s, []string{"other"}, request))
			require.True(t, decideRead(s, []string{"other", "auditor"}, request))
		}
	}
}

func TestReadableRangeHoldsOnlyReadableKeys(t *testing.T) {
	s, err := LoadBuiltin("claims", 2)
	require.NoError(t, err)
	roles := []string{"provider:p"}
	keys := [][]byte{nil}
	for _, start := range []string{"claim/", "claim/p", "claim/p/", "balance/p", "service/p"} {
		for _, end := range []string{"", "\x00", "\x00\x00", ".", "/", "0", "0\x00", "p", "\xff"} {
			keys = append(keys, []byte(start+end))
		}
	}
	for _, start := range keys {
		for _, end := range keys {
			scanned := protocol.KeyRange{Start: start, End: end}
			if !s.CanReadRange(roles, scanned) {
				continue
			}
			for _, key := range keys {
				require.True(t, !scanned.Contains(key) || s.CanReadKey(roles, key), "range=%q key=%q", scanned, key)
			}
		}
	}
	require.True(t, s.CanReadRange(roles, protocol.KeyRange{Start: []byte("claim/p/\xff7\x00"), End: []byte("claim/p0")}))
	require.True(t, s.CanReadRange(roles, protocol.NewPointRange([]byte("balance/p"))))
}

func BenchmarkReadClaimAsPayer(b *testing.B) {
	s, err := LoadBuiltin("claims", 2)
	require.NoError(b, err)
	roles := []string{"provider:q", "payer:q"}
	key, value := []byte("claim/p/1"), []byte(`{"payer":"q","patient":"p000001","day":20000}`)
	for b.Loop() {
		s.CanReadRow(roles, key, value)
	}
}
