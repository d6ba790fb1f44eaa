package httpserver

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"
)

// Error is the body of every response with a status of 400 or above.
type Error struct {
	Status  int    `json:"-"`
	Code    string `json:"code"`
	Message string `json:"message"`
	// Retryable means that sending the same request again is safe and may succeed.
	Retryable     bool   `json:"retryable"`
	TransactionID string `json:"transaction_id,omitempty"`
	// RetryAfter is the least delay in the header of a retryable error, which also has jitter unless this is 0.
	RetryAfter time.Duration `json:"-"`
}

// Errorf returns an Error, which is retryable if its status is 429 or above 500.
func Errorf(status int, code, format string, args ...any) *Error {
	retryable := status == http.StatusTooManyRequests || status > http.StatusInternalServerError
	return &Error{Status: status, Code: code, Message: fmt.Sprintf(format, args...), Retryable: retryable}
}

// Malformedf returns the Error for a request that cannot be decoded.
func Malformedf(format string, args ...any) *Error {
	return Errorf(http.StatusBadRequest, "malformed", format, args...)
}

// Overloadedf returns the Error for a request that exceeds a rate or memory limit.
func Overloadedf(format string, args ...any) *Error {
	return Errorf(http.StatusTooManyRequests, "overloaded", format, args...)
}

func (e *Error) Error() string { return e.Code + ": " + e.Message }

// drawRetrySeconds returns up to three times RetryAfter, so that refused callers do not return together.
func (e *Error) drawRetrySeconds() int {
	seconds := int(math.Ceil(e.RetryAfter.Seconds()))
	return max(1, seconds+rand.N(2*seconds+1))
}

// HandlerFunc is an http.Handler that sends its error to the client. It must not return an error
// after it has written to the response.
type HandlerFunc func(http.ResponseWriter, *http.Request) error

func (f HandlerFunc) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	err := f(writer, request)
	if err == nil {
		return
	}
	typed, isTyped := errors.AsType[*Error](err)
	if !isTyped {
		typed = Errorf(http.StatusInternalServerError, "internal", "%v", err)
	}
	if typed.Retryable {
		writer.Header().Set("Retry-After", strconv.Itoa(typed.drawRetrySeconds()))
	}
	if typed.Status == http.StatusRequestEntityTooLarge {
		defer discardBody(writer, request)
	}
	// An Error can always be encoded.
	_ = WriteJSON(writer, typed.Status, typed)
}

// RefuseUnknownRoute answers the requests that match no other pattern.
func RefuseUnknownRoute(_ http.ResponseWriter, request *http.Request) error {
	return Errorf(http.StatusNotFound, "unknown_route", "no route for method=%.16q path=%.200q", request.Method, request.URL.Path)
}
