// Package idempotency executes each call at most once per caller-chosen key, across crashes.
//
// The network executes one signed transaction at most once. So the signed bytes are fsynced under the
// key before any node sees them, and every repetition sends those bytes. They are replaced only after
// a verified proof that they never executed. The outcome can be fetched again, so no caller waits for its write.
package idempotency
