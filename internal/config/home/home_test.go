package home

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestReopenedHomeDerivesTheSameKeys(t *testing.T) {
	path, keyring := t.TempDir(), GenerateKeyring()
	genesis := &pb.Genesis{FormatVersion: protocol.GenesisFormatVersion, ChainId: "test"}
	_, err := Open(path)
	require.ErrorContains(t, err, "maren devnet up")

	require.NoError(t, Create(path, genesis, keyring))
	require.ErrorContains(t, Create(path, genesis, GenerateKeyring()), "already exists")
	opened, err := Open(path)
	require.NoError(t, err)
	require.Equal(t, "test", opened.Genesis.ChainId)
	require.Equal(t, keyring.GetAccountKey("a").Public(), opened.GetAccountKey("a").Public())

	info, err := os.Stat(filepath.Join(path, seedFileName))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode().Perm())
}

func TestDerivedKeysAreDistinct(t *testing.T) {
	keys, names := map[protocol.PublicKey]bool{}, []string{"", "a", "development", "../development", "operator/a"}
	for _, keyring := range []Keyring{GenerateKeyring(), GenerateKeyring()} {
		keys[keyring.GetDefaultAccountKey().Public()] = true
		for _, name := range names {
			keys[keyring.GetAccountKey(name).Public()], keys[keyring.GetOperatorKey(name).Public()] = true, true
		}
	}
	require.Len(t, keys, 2*(1+2*len(names)))
}

func TestResolvePathPrefersFlagThenEnvironment(t *testing.T) {
	t.Setenv("HOME", "/user")
	for _, test := range []struct{ flag, variable, expected string }{
		{"/flag", "/variable", "/flag"}, {"", "/variable", "/variable"}, {"", "", "/user/.maren"},
	} {
		t.Setenv(EnvironmentVariable, test.variable)
		path, err := ResolvePath(test.flag)
		require.NoError(t, err)
		require.Equal(t, test.expected, path)
	}
}

func TestHomePathLeavesALinkedDirectoryAsTheKernelDoes(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(root+"/real/work", 0o700))
	require.NoError(t, os.Symlink("real/work", root+"/link"))
	t.Chdir(root + "/link")
	for path, expected := range map[string]string{"../home": "/real/home", root + "/link/../home": "/real/home", "..": "/real", "home": "/link/home"} {
		resolved, err := ResolvePath(path)
		require.NoError(t, err)
		require.Equal(t, root+expected, resolved)
	}
}
