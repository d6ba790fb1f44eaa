package configfile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeTOML(f *testing.F) {
	for _, content := range []string{"", "format_version = 1\nseed = '00'", "\ufeffformat_version = 1\r\n[a]\r\nb = 1", "format_version = '1'", "format_version = 1\nseed = [1"} {
		f.Add([]byte(content))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		var document seedDocument
		if decodeTOML(content, seedFormatVersion, &document) == nil {
			require.Equal(t, seedFormatVersion, document.FormatVersion)
		}
	})
}

func TestNamesThatDifferOnlyInLetterCaseAreRefused(t *testing.T) {
	var document struct {
		Header
		Runtimes []struct {
			PrimarySize int `toml:"primary_size"`
		} `toml:"runtimes"`
	}
	const content = "format_version = 1\n[[runtimes]]\nPrimary_Size = 1\n"
	require.NoError(t, decodeTOML([]byte(content), 1, &document))
	require.ErrorContains(t, decodeTOML([]byte(content+"primary_size = 7\n"), 1, &document), `"runtimes.Primary_Size" and "runtimes.primary_size"`)
}
