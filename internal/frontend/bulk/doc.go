// Package bulk submits a JSON Lines file of calls so that each executes once and in line order, however
// often the submission is interrupted and repeated.
//
// Submissions that belong together form a run. A line's idempotency key is its run, its content and the
// number of equal lines before it, not its position. Adding, removing or reordering other lines therefore
// repeats nothing within a run. Content cannot show whether a file continues a run or starts a new one,
// so Open refuses a file for which that matters until the caller has chosen. It decides from an index of
// every line that the home has accepted, which it locks from the comparison until it has added the file.
package bulk
