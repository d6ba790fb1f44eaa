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
