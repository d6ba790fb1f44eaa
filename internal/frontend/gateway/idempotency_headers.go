package gateway

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/frontend/idempotency"
)

const (
	idempotencyKeyHeader   = "Idempotency-Key"
	firstAttemptHeader     = "Idempotency-First-Attempt"
	keyTimeHeader          = "Idempotency-Key-Time"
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

// parseIdempotencyHeaders returns a call that has only its key and the times that the caller states. It refuses a misspelled
// header and a precondition, because the call would execute without the restriction that its caller expects.
func parseIdempotencyHeaders(header http.Header) (call client.Call, err error) {
	for name, values := range header {
		switch isKnown := name == idempotencyKeyHeader || name == keyTimeHeader || name == firstAttemptHeader; {
		case isKnown && len(values) > 1:
			return call, fmt.Errorf("%s is repeated", name)
		case !isKnown && (strings.HasPrefix(name, "Idempotency-") || strings.HasPrefix(name, "If-")):
			return call, fmt.Errorf("%.80s is not supported, only %s, %s and %s restrict a call", name, idempotencyKeyHeader, keyTimeHeader, firstAttemptHeader)
		}
	}
	call.IdempotencyKey = unquoteKey(header.Get(idempotencyKeyHeader))
	if sizeBytes := len(call.IdempotencyKey); sizeBytes == 0 || sizeBytes > maxIdempotencyKeyBytes {
		return call, fmt.Errorf("%s has size_bytes=%d, expected 1 to %d", idempotencyKeyHeader, sizeBytes, maxIdempotencyKeyBytes)
	}
	switch keyTimes, firstAttempts := header.Values(keyTimeHeader), header.Values(firstAttemptHeader); {
	case len(keyTimes) > 0 && len(firstAttempts) > 0:
		err = fmt.Errorf("%s excludes %s", keyTimeHeader, firstAttemptHeader)
	case len(keyTimes) > 0:
		call.KeyTime, err = idempotency.ParseFirstAttempt(keyTimeHeader, keyTimes[0])
	case len(firstAttempts) > 0:
		call.FirstAttempt, err = idempotency.ParseFirstAttempt(firstAttemptHeader, firstAttempts[0])
	}
	return call, err
}
