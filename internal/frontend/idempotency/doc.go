// Package idempotency executes each call at most once per caller-chosen key, across crashes.
//
// A runtime remembers some keys only for its key window, and none under engine version 1. This package
// keeps a durable record of each key, which covers both gaps. The signed bytes and the time of the first
// attempt are fsynced under the key before any node sees them, and every repetition sends those bytes.
// They are replaced only once they have expired, and without a key in the runtime only after a verified
// proof that they never executed. The outcome can be fetched again, so no caller waits for its write.
package idempotency
