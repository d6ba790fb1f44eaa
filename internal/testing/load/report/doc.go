// Package report computes the throughput and latency of a load run's timed phase.
//
// Latency runs from a request's scheduled time, not from its sending, so a slow load generator
// cannot hide a slow network. A request that is not finalized has infinite latency.
// Percentiles are by nearest rank and rounded up to three significant digits. They come from
// histograms, so merging the reports of shards gives the report of the whole history.
package report
