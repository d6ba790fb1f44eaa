package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/frontend/gateway"
	"github.com/maren-ledger/maren/internal/frontend/httpserver"
	"github.com/maren-ledger/maren/internal/frontend/idempotency"
	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/internal/timeline"
)

func TestEveryReaderOfTextNamesUTF16(t *testing.T) {
	h := startMockHome(t, mocknet.Options{})
	tools := TestTools{IsDevnetStopped: func(string) bool { return false }}
	for _, content := range []string{"\xff\xfe{\x00}\x00\r\x00\n\x00", "\xfe\xff\x00{\x00}\x00\r\x00\n"} {
		path := filepath.Join(t.TempDir(), "file")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		failures := map[string]error{"request body": idempotency.DecodeObject([]byte(content), &idempotency.CallFields{})}
		_, failures["genesis"] = configfile.ReadGenesis(path)
		_, failures["key"] = configfile.ReadSeed(path)
		_, failures["document"] = governance.ReadDocument(path, "chain")
		_, failures["token"] = gateway.LoadToken(path)
		_, failures["certificate"] = httpserver.LoadCertificate(path, path, nil)
		_, failures["timeline"] = timeline.LoadSnapshot(t.Context(), path)
		for reader, err := range failures {
			assert.ErrorContains(t, err, "encoded in UTF-16", reader)
		}
		var output bytes.Buffer
		assert.NotZero(t, Execute(t.Context(), tools, []string{"tx", "kv", "put", "-", "--home", h.path}, strings.NewReader(content), &output, &output))
		assert.Contains(t, output.String(), "encoded in UTF-16")
	}
}
