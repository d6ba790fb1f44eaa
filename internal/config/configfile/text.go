package configfile

import (
	"bytes"
	"fmt"
	"os"

	"github.com/maren-ledger/maren/internal/jsonl"
)

// ReadText returns the content of a file in UTF-8, without a byte order mark. The error for a file in
// another encoding names that, and expectedFormat.
func ReadText(path, expectedFormat string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := jsonl.CheckEncoding(content, expectedFormat); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return bytes.TrimPrefix(content, []byte("\ufeff")), nil
}
