package trace_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/load/trace"
)

const (
	headerLine   = `{"trace":1,"runtimes":[{"name":"kv","application":"kv"}],"accounts":[{"name":"a","roles":{"kv":["admin"]}}]}` + "\n"
	requestLines = `{"setup":1,"runtime":"kv","account":"a","method":"put","args":{"key": 1.0,"key":1e3}}
{"at_us":1500,"runtime":"kv","account":"a","method":"grant_role","target":"a","args":{"role":"writer"}}
{"at_us":2100,"runtime":"kv","account":"a","read":{"prefix":"","limit":20,"after":"k"}}
{"audit":1,"runtime":"kv","account":"a","read":{"key":"k"}}
`
)

func reencodeRequests(t *testing.T, content string) (string, error) {
	path := filepath.Join(t.TempDir(), "trace")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	reader, err := trace.Open(path)
	if err != nil {
		return "", err
	}
	defer reader.Close()
	var encoded []byte
	for request, err := range reader.ReadRequests(trace.Shard{}) {
		if err != nil {
			return "", err
		}
		encoded = request.AppendLine(encoded)
	}
	return string(encoded), nil
}

func TestRequestsKeepTheirBytesInAnyLineFormat(t *testing.T) {
	clean := headerLine + requestLines
	for _, content := range []string{clean, strings.TrimSpace(clean), "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n \r\n")} {
		encoded, err := reencodeRequests(t, content)
		require.NoError(t, err)
		require.Equal(t, requestLines, encoded)
	}
}

func TestMalformedTraceNamesLineAndCause(t *testing.T) {
	for expected, edit := range map[string][2]string{
		"line 1: header: trace=2":                 {`"trace":1`, `"trace":2`},
		`unlisted runtime="other"`:                {`{"kv":`, `{"other":`},
		`line 2: runtime="other"`:                 {`"runtime":"kv"`, `"runtime":"other"`},
		`line 2: account="b"`:                     {`"account":"a"`, `"account":"b"`},
		"line 2: expected exactly one":            {`"setup":1`, `"setup":1,"audit":1`},
		`line 3: target="b"`:                      {`"target":"a"`, `"target":"b"`},
		`line 3: args="[]"`:                       {`{"role":"writer"}`, `[]`},
		"line 3: at_us=-1":                        {"1500", "-1"},
		"line 4: at_us=7 follows at_us=1500":      {"2100", "7"},
		"line 4: read: limit=1001":                {`"limit":20`, `"limit":1001`},
		"line 5: phase=setup follows phase=timed": {"audit", "setup"},
	} {
		_, err := reencodeRequests(t, strings.Replace(headerLine+requestLines, edit[0], edit[1], 1))
		require.ErrorContains(t, err, expected)
	}
}

func TestExpandArgsReplacesOnlyExactTexts(t *testing.T) {
	const others = `, "b":{"$text":["",1.0]},"c":{"$text":["",5],"x":1},"d":1e3}`
	expanded, err := trace.ExpandArgs([]byte(`{"a": {"$text":["",5]}` + others))
	require.NoError(t, err)
	require.Equal(t, `{"a": "f5wrp"`+others, string(expanded))
	_, err = trace.ExpandArgs([]byte(`{"a":{"$text":["",2000000000]}}`))
	require.ErrorContains(t, err, "exceeds max_bytes")
}

func TestShardRejectsIndexOutsideCount(t *testing.T) {
	var shard trace.Shard
	for _, text := range []string{"4/4", "-1/4", "0/0", "1", "1/2/3"} {
		require.ErrorContains(t, shard.Set(text), "INDEX/COUNT")
	}
	require.NoError(t, shard.Set("3/4"))
	require.Equal(t, trace.Shard{Index: 3, Count: 4}, shard)
}

func FuzzReadRequests(f *testing.F) {
	f.Add(requestLines)
	f.Fuzz(func(t *testing.T, lines string) {
		if first, err := reencodeRequests(t, headerLine+lines); err == nil {
			second, err := reencodeRequests(t, headerLine+first)
			require.NoError(t, err)
			require.Equal(t, first, second)
		}
	})
}
