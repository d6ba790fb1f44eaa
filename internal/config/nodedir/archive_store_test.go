package nodedir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestArchiveStoreSettingsAreCheckedWithoutShowingASecret(t *testing.T) {
	directory := &Directory{Path: t.TempDir()}
	readSection := func(section string) (Config, error) {
		content := "format_version = 1\nname = 'node'\n[compute.archive_store]\n" + section
		require.NoError(t, os.WriteFile(filepath.Join(directory.Path, configFileName), []byte(content), 0o600))
		return ReadConfig(directory.Path)
	}
	const valid = "endpoint = 'https://localhost:9000'\nbucket = 'history'\n"
	config, err := readSection(valid)
	require.NoError(t, err)
	require.EqualValues(t, 64<<30, config.Compute.ArchiveStore.GetLocalHistoryBytes())
	for section, expectedSetting := range map[string]string{
		"bucket = 'history'": "endpoint", "endpoint = 'https://localhost'": "bucket",
		"endpoint = 'https://user:hunter2@localhost'\nbucket = 'history'": "endpoint",
		"endpoint = 'https://localhost/history'\nbucket = 'history'":      "endpoint",
		valid + "cache_mib = 0": "cache_mib", valid + "local_history_mib = -1": "local_history_mib",
		valid + "secret_access_key = 'hunter2'": "secret_access_key",
	} {
		_, err := readSection(section)
		require.ErrorContains(t, err, expectedSetting, section)
		require.NotContains(t, err.Error(), "hunter2")
	}

	path := filepath.Join(directory.Path, keysDirectoryName, archiveCredentialsFileName)
	require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	for _, secret := range []string{"'hunter2'", "hunter2", "'hunter2", "['hunter2']"} {
		require.NoError(t, os.WriteFile(path, []byte("format_version = 1\nsecret_access_key = "+secret), 0o600))
		_, err := directory.ReadArchiveCredentials()
		require.ErrorContains(t, err, archiveCredentialsFileName)
		require.NotContains(t, err.Error(), "hunter2")
	}
}
