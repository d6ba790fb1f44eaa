package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/maren-ledger/maren/internal/frontend/idempotency"
)

const (
	idempotencyKeyHeader   = "Idempotency-Key"
	firstAttemptHeader     = "Idempotency-First-Attempt"
	maxIdempotencyKeyBytes = 255
)

var (
	keyEscaper   = strings.NewReplacer(`\`, `\\`, `"`, `\"`)
	keyUnescaper = strings.NewReplacer(`\\`, `\`, `\"`, `"`)
)

// quoteKey returns key as a string of RFC 8941, the form that HTTP libraries give an idempotency key.
func quoteKey(key string) string { return `"` + keyEscaper.Replace(key) + `"` }

// unquoteKey reverses quoteKey, and returns any other value unchanged.
func unquoteKey(value string) string {
	if len(value) < 2 || value[0] != '"' {
		return value
	}
	if key := keyUnescaper.Replace(value[1 : len(value)-1]); quoteKey(key) == value {
		return key
	}
	return value
}

// parseIdempotencyHeaders returns a zero firstAttempt if the caller states none. It refuses a misspelled header and a
// precondition, because the call would execute without the restriction that its caller expects.
func parseIdempotencyHeaders(header http.Header) (key string, firstAttempt time.Time, err error) {
	for name, values := range header {
		switch isKnown := name == idempotencyKeyHeader || name == firstAttemptHeader; {
		case isKnown && len(values) > 1:
			return "", firstAttempt, fmt.Errorf("%s is repeated", name)
		case !isKnown && (strings.HasPrefix(name, "Idempotency-") || strings.HasPrefix(name, "If-")):
			return "", firstAttempt, fmt.Errorf("%.80s is not supported, only %s and %s restrict a call", name, idempotencyKeyHeader, firstAttemptHeader)
		}
	}
	key = unquoteKey(header.Get(idempotencyKeyHeader))
	if key == "" || len(key) > maxIdempotencyKeyBytes {
		return "", firstAttempt, fmt.Errorf("%s has size_bytes=%d, expected 1 to %d", idempotencyKeyHeader, len(key), maxIdempotencyKeyBytes)
	}
	if values := header.Values(firstAttemptHeader); len(values) > 0 {
		firstAttempt, err = idempotency.ParseFirstAttempt(firstAttemptHeader, values[0])
	}
	return key, firstAttempt, err
}
