// Package ratelimit keeps one caller from using up what a listener has for all of them.
//
// Callers are grouped by Source: a node by its operator, and any other by its IPv4 address or IPv6 /64
// prefix. A Budget divides connections and memory among sources. A Bucket bounds a rate, and an
// Allowance the CPU time of an authenticated operator or account.
package ratelimit
