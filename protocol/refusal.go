package protocol

import (
	"fmt"
	"strings"
	"time"
	"unicode"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// RefusalError reports why a request was not acted on.
type RefusalError struct {
	Code    pb.RefusalCode
	Message string
	// NextRound is the unverified hint of pb.Refusal.
	NextRound uint64
	// RetryAfter, unless it is 0, is how long a caller should wait after the code OVERLOADED.
	RetryAfter time.Duration
}

// Refusef returns a *RefusalError with a formatted message.
func Refusef(code pb.RefusalCode, format string, args ...any) error {
	return &RefusalError{Code: code, Message: strings.ToValidUTF8(fmt.Sprintf(format, args...), "?")}
}

func (e *RefusalError) Error() string {
	return strings.ToLower(strings.TrimPrefix(e.Code.String(), "REFUSAL_CODE_")) + ": " + e.Message
}

// IsRetryable reports whether a later attempt or another node may accept the same request.
func (e *RefusalError) IsRetryable() bool {
	return e.Code >= pb.RefusalCode_REFUSAL_CODE_UNKNOWN_RUNTIME
}

// CheckSize refuses a field that is larger than maxBytes.
func CheckSize(field string, sizeBytes, maxBytes int) error {
	if sizeBytes > maxBytes {
		return Refusef(pb.RefusalCode_REFUSAL_CODE_TOO_LARGE, "%s: size_bytes=%d exceeds max_bytes=%d", field, sizeBytes, maxBytes)
	}
	return nil
}

// CheckLength refuses a field that does not have exactly expectedBytes.
func CheckLength(field string, value []byte, expectedBytes int) error {
	if len(value) != expectedBytes {
		return Refusef(pb.RefusalCode_REFUSAL_CODE_MALFORMED, "%s: size_bytes=%d, expected %d", field, len(value), expectedBytes)
	}
	return nil
}

// SanitizeText keeps a node's message from flooding or controlling a terminal or a log.
func SanitizeText(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsPrint(character) {
			return character
		}
		return '?'
	}, fmt.Sprintf("%.512s", text))
}
