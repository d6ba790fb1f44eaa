// Package bulk submits a JSON Lines file of calls so that each executes once, however often the
// submission is interrupted and repeated.
//
// A line's idempotency key is its content together with the number of equal lines before it, not its
// position. Adding, removing or reordering other lines therefore repeats nothing.
package bulk
