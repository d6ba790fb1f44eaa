package gateway

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/maren-ledger/maren/internal/config/configfile"
)

var tokenPattern = regexp.MustCompile(`^[!-~]{16,}$`)

// LoadToken reads the token file, which it first creates with a random token if there is none.
func LoadToken(path string) (string, error) {
	content, err := configfile.ReadText(path, "a token")
	if errors.Is(err, fs.ErrNotExist) {
		content = []byte(rand.Text() + "\n")
		if err = configfile.CreateDirectory(filepath.Dir(path)); err == nil {
			err = configfile.Write(path, content, configfile.SecretMode)
		}
	}
	if err != nil {
		return "", err
	}
	token := strings.TrimSpace(string(content))
	if !tokenPattern.MatchString(token) {
		return "", fmt.Errorf("token_file=%s must hold at least 16 printable ASCII characters without spaces", path)
	}
	return token, nil
}
