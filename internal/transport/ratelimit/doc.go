// Package ratelimit keeps one caller from using up what a listener has for all of them.
//
// Callers are grouped by source: an IPv4 address or an IPv6 /64 prefix. A Budget divides connections
// and memory among sources, and a RateLimiter bounds the work that each causes. Callers of one source
// share its limits, since nothing that an anonymous caller sends distinguishes them.
package ratelimit
