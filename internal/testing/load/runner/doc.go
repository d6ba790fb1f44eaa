// Package runner sends the requests of a trace and records their history.
//
// The timed phase is open loop: a request leaves at its scheduled time, whatever is outstanding.
// Each phase starts when every request of the previous one has ended. Timestamps are Unix times
// that advance with the monotonic clock, so a step of the wall clock cannot reorder them.
package runner
